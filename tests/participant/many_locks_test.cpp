// Holders with more locks than the table indexes.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "participant/lock_table.h"

namespace firmdb::participant {
namespace {

AttemptHeader make_holder(std::uint64_t number) {
  return {{{ShardId{0}, state::Term{1}, number}}, {0, number}};
}

bool do_overlap(const program::KeyRange& left, const program::KeyRange& right) {
  return left.contains(right.begin) || right.contains(left.begin);
}

TEST(ManyLocks, SearchExaminesALargeHolderOnce) {
  LockTable table;
  std::size_t max_examined_count = 0;
  for (int index = 0; index < 200'000; ++index) {
    const std::string prefix = std::to_string(1'000'000 + index);
    Blockers conflicts;
    max_examined_count =
        std::max(max_examined_count,
                 table.find_conflicts({0, 1}, "1", prefix + "b", LockMode::kShared, conflicts));
    table.add_lock(make_holder(1), {prefix + "a", index % 2 == 0 ? prefix + "b" : ""},
                   LockMode::kShared);
  }
  EXPECT_EQ(max_examined_count, 1);
}

TEST(ManyLocks, ConflictsMatchAComparisonWithEveryLock) {
  std::mt19937_64 random(1);
  const auto draw_lock = [&] {
    const std::uint64_t first = 1000 + (random() % 2000);
    const std::string end = random() % 30 == 0 ? std::to_string(first + 1 + (random() % 60)) : "";
    return LockTable::Lock{{std::to_string(first), end},
                           random() % 2 == 0 ? LockMode::kShared : LockMode::kExclusive};
  };
  LockTable table;
  std::multimap<std::uint64_t, LockTable::Lock> locks;
  for (int step = 0; step < 20'000; ++step) {
    const std::uint64_t number = 1 + (random() % 4);
    const LockTable::Lock lock = draw_lock();
    std::set<std::uint64_t> expected;
    for (const auto& [holder, other] : locks) {
      if (holder != number && do_overlap(lock.range, other.range) &&
          std::max(lock.mode, other.mode) == LockMode::kExclusive) {
        expected.insert(holder);
      }
    }
    Blockers conflicts;
    table.find_conflicts({0, number}, lock.range.begin, lock.range.end, lock.mode, conflicts);
    ASSERT_EQ(conflicts.size(), expected.size()) << step;
    for (const AttemptHeader* holder : conflicts) {
      ASSERT_EQ(expected.erase(holder->transaction.sequence), 1) << step;
    }
    table.add_lock(make_holder(number), lock.range, lock.mode);
    locks.emplace(number, lock);
    if (random() % 200 == 0) {
      table.release_locks(make_holder(number).id);
      locks.erase(number);
    }
  }
}

}  // namespace
}  // namespace firmdb::participant
