// A participant's acknowledgements of commits that return columns.
#include <gmock/gmock.h>

#include "tests/participant/voter_fixture.h"

namespace firmdb::participant {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

struct ReturnedValuesTest : VoterTest {
  /// Block 2 returns "a" and "b", but its write of "a" follows an undecided one.
  ReturnedValuesTest() {
    vote_on_block(1, {{1, {{"a", kAdd64, 1}}}});
    vote_on_block(2, {{2, {{"a", kAdd64, 2, true}}}, {3, {{"b", kAdd64, 5, true}}}});
    commit_slots(2, 0b11, 300);
  }
};

TEST_F(ReturnedValuesTest, CommitIsAcknowledgedOnlyWithItsValues) {
  EXPECT_EQ(apply_log(), Lines{"to 1: Returned b2{1} 15"});
  EXPECT_EQ(commit_slots(2, 0b11, 300), Lines{"to 1: Returned b2{1} 15"});
  advance_time(20ms);
  EXPECT_THAT(run_poll(), Not(Contains(HasSubstr("Resolved"))));
  commit_slots(1, 0b1, 200);
  EXPECT_THAT(apply_log(), Contains("to 1: Returned b2{0} 13"));
}

TEST_F(ReturnedValuesTest, NextLeaderRepeatsTheValuesUntilTheBlockIsClosed) {
  commit_slots(1, 0b1, 200);
  replace_leader(true);
  EXPECT_THAT(commit_slots(2, 0b11, 300), Contains("to 1: Returned b2{0,1} 15 13"));
  log_watermark({make_block_id(3)});
  EXPECT_EQ(state.votes.get_returned_values().size(), 0);
}

}  // namespace
}  // namespace firmdb::participant
