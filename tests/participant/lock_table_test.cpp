#include "participant/lock_table.h"

#include <gtest/gtest.h>

namespace firmdb::participant {
namespace {

using enum site::LockMode;

struct Locks : testing::Test {
  LockTable table;
  AttemptHeader holder{{{ShardId{0}, state::Term{1}, 1}}, {0, 1}};

  [[nodiscard]] bool has_conflict(ByteView begin, ByteView end, LockMode mode) const {
    Blockers conflicts;
    table.find_conflicts({}, begin, end, mode, conflicts);
    return !conflicts.empty();
  }
};

TEST_F(Locks, ASharedRangeExcludesWritesInsideItOnly) {
  table.add_lock(holder, {"b", "d"}, kShared);
  EXPECT_TRUE(has_conflict("b", "", kExclusive));
  EXPECT_TRUE(has_conflict("a", "c", kExclusive));
  EXPECT_FALSE(has_conflict("c", "", kShared));
  EXPECT_FALSE(has_conflict("d", "", kExclusive));
  EXPECT_FALSE(has_conflict("a", "b", kExclusive));
}

TEST_F(Locks, ReleaseRemovesAnUpgradedLock) {
  EXPECT_TRUE(table.add_lock(holder, {"b"}, kShared));
  EXPECT_FALSE(table.add_lock(holder, {"b"}, kExclusive));
  EXPECT_TRUE(has_conflict("a", "c", kShared));
  EXPECT_TRUE(table.release_locks(holder.id));
  EXPECT_FALSE(has_conflict("b", "", kExclusive));
}

}  // namespace
}  // namespace firmdb::participant
