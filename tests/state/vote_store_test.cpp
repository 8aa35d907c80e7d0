#include <gtest/gtest.h>

#include "tests/state/state_fixture.h"

namespace firmdb::state {
namespace {

using enum program::AssignmentKind;

struct VoteStoreTest : testing::Test, StateFixture {
  VoteStoreTest() {
    put_row("a", 10);
    log_vote(make_vote(1, 10, {{1, {{"a", kAdd64, 5}}}, {2, {{"a", kSet, 100}}}}));
  }

  const VotedBlock* find_block() { return state.votes.get_map().find(make_block_id(1)); }
  void log_watermark() { apply_record(WatermarkRecord{{{make_block_id(2)}}}); }
};

TEST_F(VoteStoreTest, ChangesRowsOnlyInTheOrderOfApplyRecords) {
  log_commit(1, 0b11, 20);
  EXPECT_EQ(get_value("a"), 10);
  log_writes(1, {1, 0});
  EXPECT_EQ(get_value("a"), 105);
  EXPECT_EQ(state.changes.get_end_sequence(), 2);
  EXPECT_TRUE(find_block()->votes.empty());
}

TEST_F(VoteStoreTest, IgnoresALaterConflictingResolution) {
  log_commit(1, 0b01, 20);
  log_abort(1, 0b11);
  log_commit(1, 0b11, 30);
  log_writes(1, {0});
  EXPECT_EQ(get_value("a"), 15);
  EXPECT_EQ(state.rows.find_row("a")->timestamp, Timestamp{20});
  EXPECT_TRUE(find_block()->votes.empty());
}

TEST_F(VoteStoreTest, WatermarkKeepsAClosedBlockUntilItsWritesAreApplied) {
  log_commit(1, 0b11, 20);
  log_watermark();
  ASSERT_NE(find_block(), nullptr);
  log_writes(1, {0, 1});
  EXPECT_EQ(find_block()->resolved, 0b11);
  log_watermark();
  EXPECT_EQ(find_block(), nullptr);
}

TEST_F(VoteStoreTest, WatermarkKeepsTheTombstonesOfOpenBlocks) {
  log_abort(1, 0b11);
  log_abort(2, 0b1);
  apply_record(WatermarkRecord{{{make_block_id(2), {make_block_id(1)}}}});
  EXPECT_EQ(state.votes.get_map().size(), 2);
}

}  // namespace
}  // namespace firmdb::state
