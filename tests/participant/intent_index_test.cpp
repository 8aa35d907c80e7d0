#include "tests/participant/index_fixture.h"

namespace firmdb::participant {
namespace {

using enum program::AssignmentKind;

struct Intents : testing::Test, IndexFixture {
  Intents() { put_row("a", 10); }

  std::optional<std::int64_t> get_applied_value() {
    apply_log();
    return get_value("a");
  }
};

TEST_F(Intents, ApplyInCommitTimestampOrderNotInVoteOrder) {
  add_vote(1, 10, {{1, {{"a", kAdd64, 5}}}});
  add_vote(2, 20, {{2, {{"a", kSet, 100}}}});
  commit_slots(1, 30);
  EXPECT_EQ(get_applied_value(), 10) << "attempt 2 may still commit before timestamp 30";
  commit_slots(2, 25);
  EXPECT_EQ(get_applied_value(), 105);
  EXPECT_EQ(index->get_blocks().size(), 0);
  EXPECT_EQ(state.changes.get_end_sequence(), 2);
}

TEST_F(Intents, AbortReleasesTheCommittedIntentsBehindIt) {
  add_vote(1, 10, {{1, {{"a", kSet, 0}}}});
  add_vote(2, 20, {{2, {{"a", kMax, 12}}}});
  commit_slots(2, 20);
  abort_slots(1);
  EXPECT_EQ(get_applied_value(), 12);
}

TEST_F(Intents, ALaterConflictingResolutionIsIgnored) {
  add_vote(1, 10, {{1, {{"a", kAdd64, 1}}}});
  add_vote(2, 20, {{2, {{"a", kAdd64, 2}}}});
  commit_slots(2, 20);
  abort_slots(2);
  commit_slots(1, 10);
  commit_slots(1, 10);
  EXPECT_EQ(get_applied_value(), 13);
}

TEST_F(Intents, WideAttemptAppliesInSeveralRecordsAndDelaysNoOtherRow) {
  state::TestSlot wide{1};
  for (int number = 1000; number < 2200; ++number) {
    wide.writes.push_back({std::to_string(number), kSet, 7});
    put_row(wide.writes.back().key, 0);
  }
  add_vote(1, 10, {wide});
  add_vote(2, 20, {{2, {{"2199", kAdd64, 1}, {"a", kAdd64, 1}}}});
  commit_slots(1, 10);
  commit_slots(2, 20);
  EXPECT_EQ(get_applied_value(), 11);
  EXPECT_EQ(state.changes.get_end_sequence(), 512 + 1);
  apply_log();
  EXPECT_EQ(state.changes.get_end_sequence(), 1024 + 1);
  restart_leader();
  apply_log();
  EXPECT_EQ(state.changes.get_end_sequence(), 1200 + 2);
  EXPECT_EQ(get_value("2199"), 8);
}

TEST_F(Intents, UnloggedVotesAreDiscarded) {
  add_vote(1, 10, {{1, {{"a", kSet, 0}}}});
  EXPECT_EQ(list_intents(*state.rows.find_row("a")).size(), 1);
  restart_leader();
  EXPECT_TRUE(list_intents(*state.rows.find_row("a")).empty());
}

}  // namespace
}  // namespace firmdb::participant
