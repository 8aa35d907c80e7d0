// Repeated and late messages, and a change of the participant's leader.
#include <gmock/gmock.h>

#include "tests/participant/voter_fixture.h"

namespace firmdb::participant {
namespace {

struct VoterDuplicateTest : VoterTest {
  const std::vector<state::TestSlot> slots{{1, {{"a", kAdd64, 1}}}, {2, {{"a", kAdd64, 2}}}};

  std::size_t count_blocks() { return state.votes.get_map().size(); }
};

TEST_F(VoterDuplicateTest, APrepareRepeatsOnlyLoggedVotesWithoutAnOutcome) {
  prepare_block(1, slots);
  EXPECT_EQ(prepare_block(1, slots), Lines{});
  apply_log();
  EXPECT_EQ(prepare_block(1, slots), Lines{"to 1: Yes b1{0,1}@102"});
  abort_slots(1, 0b01);
  apply_log();
  EXPECT_EQ(prepare_block(1, slots), Lines{"to 1: Yes b1{1}@102"});
}

TEST_F(VoterDuplicateTest, AnAbortThatOvertakesThePreparePreventsItsVote) {
  EXPECT_EQ(abort_slots(1, 0b01), Lines{"log: Resolve b1{0} abort"});
  EXPECT_EQ(prepare_block(1, slots), Lines{"log: Vote b1{1}@102"});
}

TEST_F(VoterDuplicateTest, APrepareIsIgnoredBeforeAndAfterItsBlockIsClosed) {
  vote_on_block(1, slots);
  commit_slots(1, 0b11, 150);
  apply_log();
  log_watermark({make_block_id(2), {make_block_id(1)}});
  EXPECT_EQ(count_blocks(), 1);
  EXPECT_EQ(prepare_block(1, slots), Lines{});
  log_watermark({make_block_id(2)});
  EXPECT_EQ(count_blocks(), 0);
  EXPECT_EQ(prepare_block(1, slots), Lines{});
  EXPECT_EQ(get_value("a"), 13);
}

TEST_F(VoterDuplicateTest, ALaterTermOfHomeClosesABlockThatNeverArrived) {
  abort_slots(1, 0b1);
  log_watermark({{ShardId{1}, state::Term{2}, 1}});
  EXPECT_EQ(prepare_block(7, slots), Lines{});
}

TEST_F(VoterDuplicateTest, ARepeatedOutcomeIsAcknowledgedButNotLoggedAgain) {
  vote_on_block(1, slots);
  commit_slots(1, 0b11, 150);
  EXPECT_EQ(commit_slots(1, 0b11, 150), Lines{});
  EXPECT_EQ(wait_for_output(100ms), Lines{});
  apply_log();
  EXPECT_EQ(wait_for_output(100ms), Lines{"to 1: Resolved b1{0,1}"});
  EXPECT_EQ(commit_slots(1, 0b10, 150), Lines{});
  EXPECT_EQ(wait_for_output(100ms), Lines{"to 1: Resolved b1{1}"});
}

TEST_F(VoterDuplicateTest, ScheduledWritesApplyOnceIfTheNextLeaderHasTheirEntry) {
  vote_on_block(1, slots);
  EXPECT_EQ(commit_slots(1, 0b01, 102),
            (Lines{"log: Resolve b1{0} commit@102", "log: ApplyRecord"}));
  EXPECT_EQ(replace_leader(true), Lines{"to 1: Inquire b1{1}"});
  commit_slots(1, 0b11, 102);
  apply_log();
  EXPECT_EQ(get_value("a"), 13);
}

TEST_F(VoterDuplicateTest, ScheduledWritesApplyOnceIfTheNextLeaderLacksTheirEntry) {
  vote_on_block(1, slots);
  commit_slots(1, 0b11, 102);
  EXPECT_EQ(replace_leader(false), Lines{"to 1: Inquire b1{0,1}"});
  EXPECT_EQ(get_value("a"), 10);
  commit_slots(1, 0b11, 102);
  apply_log();
  EXPECT_EQ(get_value("a"), 13);
}

TEST_F(VoterDuplicateTest, TheNextLeaderAppliesALoggedCommitWhoseWritesWereNotScheduled) {
  vote_on_block(1, slots);
  log_commit(1, 0b11, static_cast<std::uint64_t>(make_timestamp(150)));
  EXPECT_EQ(replace_leader(true), Lines{"log: ApplyRecord"});
  apply_log();
  EXPECT_EQ(get_value("a"), 13);
}

TEST_F(VoterDuplicateTest, TheNextLeaderKeepsAPromise) {
  vote_on_block(1, {{1, {{"a", std::nullopt}}, make_guard(10)}});
  replace_leader(true);
  EXPECT_EQ(prepare_block(2, {{2, {{"a", kAdd64, -1}}}}), Lines{});
  abort_slots(1, 0b1);
  EXPECT_THAT(apply_log(), testing::ElementsAre(testing::StartsWith("log: Vote b2{0}")));
}

}  // namespace
}  // namespace firmdb::participant
