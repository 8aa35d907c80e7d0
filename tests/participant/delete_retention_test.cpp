// A validation must find each delete in its range whose row was freed, and no other.
#include "participant/delete_retention.h"

#include <gtest/gtest.h>

namespace firmdb::participant {
namespace {

class DeleteRetentionTest : public testing::Test {
 public:
  /// Applies and records a delete of `key`, and frees its row.
  void free_deleted_row(ByteView key, Timestamp timestamp) {
    rows.add_version(rows.find_or_insert_row(key), {.timestamp = timestamp});
    retention.record_delete(key, timestamp);
    while (rows.find_row(key) != nullptr) {
      rows.collect_garbage(timestamp);
    }
  }

  [[nodiscard]] bool has_conflict(const program::KeyRange& range, Timestamp read_at) const {
    std::size_t cost = 0;
    return retention.may_have_freed_delete(range, read_at, cost);
  }

  /// A delete that `rows` does not know, so it shows whether `retention` has evicted it.
  void record_marker() { retention.record_delete("m", Timestamp{20}); }
  [[nodiscard]] bool has_marker() const { return has_conflict({"m"}, Timestamp{19}); }

  state::RowStore rows;
  LockTable locks;
  DeleteRetention retention{rows, Timestamp{10}};
};

TEST_F(DeleteRetentionTest, FindsOnlyLaterDeletesInTheRange) {
  free_deleted_row("c", Timestamp{20});
  free_deleted_row("x", Timestamp{30});
  EXPECT_TRUE(has_conflict({"c"}, Timestamp{19}));
  EXPECT_TRUE(has_conflict({"a", "d"}, Timestamp{19}));
  EXPECT_FALSE(has_conflict({"a", "d"}, Timestamp{20}));
  EXPECT_FALSE(has_conflict({"a", "c"}, Timestamp{19}));
  EXPECT_FALSE(has_conflict({"b"}, Timestamp{19}));
}

TEST_F(DeleteRetentionTest, NewerDeleteOfAKeyDoesNotHideAFreedOne) {
  free_deleted_row("c", Timestamp{20});
  retention.record_delete("c", Timestamp{30});
  EXPECT_TRUE(has_conflict({"c"}, Timestamp{19}));
}

TEST_F(DeleteRetentionTest, ReadBeforeTheTermConflictsOnlyWithItsFreedDeletes) {
  free_deleted_row("c", Timestamp{20});
  EXPECT_TRUE(has_conflict({"c"}, Timestamp{9}));
  EXPECT_FALSE(has_conflict({"b"}, Timestamp{9}));
}

TEST_F(DeleteRetentionTest, EvictedDeleteStillConflicts) {
  locks.add_lock({}, {"b"}, LockMode::kShared, Timestamp{15});
  free_deleted_row("c", Timestamp{20});
  record_marker();
  retention.poll(locks, {});
  EXPECT_TRUE(has_marker());
  EXPECT_FALSE(has_conflict({"b"}, Timestamp{19}));
  locks.release_locks({});
  retention.poll(locks, MonotonicTime() + std::chrono::seconds(2));
  EXPECT_FALSE(has_marker());
  EXPECT_FALSE(has_conflict({"b"}, Timestamp{19}));
  EXPECT_TRUE(has_conflict({"c"}, Timestamp{19}));
}

TEST_F(DeleteRetentionTest, LongKeysAreBoundedByTheirSize) {
  free_deleted_row("c", Timestamp{20});
  record_marker();
  const std::string long_key(16'384, 'x');
  for (int count = 0; count < 1000; ++count) {
    retention.record_delete(long_key, Timestamp{30});
  }
  EXPECT_TRUE(has_marker());
  for (int count = 0; count < 100; ++count) {
    retention.record_delete(long_key, Timestamp{30});
  }
  EXPECT_FALSE(has_marker());
  EXPECT_TRUE(has_conflict({"c"}, Timestamp{19}));
}

TEST_F(DeleteRetentionTest, DeleteBeyondTheLimitStillConflicts) {
  free_deleted_row("c", Timestamp{20});
  record_marker();
  for (std::size_t count = 0; count < DeleteRetention::kMaxDeleteCount; ++count) {
    retention.record_delete("x", Timestamp{30});
  }
  EXPECT_FALSE(has_marker());
  EXPECT_FALSE(has_conflict({"b"}, Timestamp{19}));
  EXPECT_TRUE(has_conflict({"c"}, Timestamp{19}));
}

}  // namespace
}  // namespace firmdb::participant
