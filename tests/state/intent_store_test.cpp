#include <gtest/gtest.h>

#include "tests/state/state_fixture.h"

namespace firmdb::state {
namespace {

using enum program::AssignmentKind;

struct Intents : testing::Test, StateFixture {
  Intents() { put_row("a", 10); }
};

TEST_F(Intents, ApplyInCommitTimestampOrderNotInVoteOrder) {
  log_vote(make_vote(1, 10, {{"a", kAdd64, 5}}));
  log_vote(make_vote(2, 20, {{"a", kSet, 100}}));
  commit_attempt(1, 30);
  EXPECT_EQ(get_value("a"), 10) << "attempt 2 may still commit before timestamp 30";
  commit_attempt(2, 25);
  EXPECT_EQ(get_value("a"), 105);
  EXPECT_EQ(state.intents.get_map().size(), 0);
  EXPECT_EQ(state.changes.get_end_sequence(), 2);
}

TEST_F(Intents, AbortReleasesTheCommittedIntentsBehindIt) {
  log_vote(make_vote(1, 10, {{"a", kSet, 0}}));
  log_vote(make_vote(2, 20, {{"a", kMax, 12}}));
  commit_attempt(2, 20);
  abort_attempt(1);
  EXPECT_EQ(get_value("a"), 12);
}

TEST_F(Intents, ALaterConflictingResolutionIsIgnored) {
  log_vote(make_vote(1, 10, {{"a", kAdd64, 1}}));
  log_vote(make_vote(2, 20, {{"a", kAdd64, 2}}));
  commit_attempt(2, 20);
  abort_attempt(2);
  commit_attempt(1, 10);
  commit_attempt(1, 10);
  EXPECT_EQ(get_value("a"), 13);
}

TEST_F(Intents, UnloggedVotesAndReadingsAreDiscarded) {
  state.intents.expect_vote_record(*state.intents.add_attempt(make_vote(1, 10, {{"a", kSet, 0}})));
  state.rows.add_unlogged_reading(state.rows.find_or_insert_row("b"),
                                  {"b", encode_bytes(Row{std::int64_t{7}}), Timestamp{11}});
  EXPECT_EQ(get_value("b"), 7);
  state.discard_unlogged_changes();
  EXPECT_EQ(get_value("b"), std::nullopt);
  EXPECT_TRUE(state.rows.find_row("a")->intents.empty());
}

}  // namespace
}  // namespace firmdb::state
