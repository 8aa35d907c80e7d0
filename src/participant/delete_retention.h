// A leader's record of recent deletes, for validating reads after the deleted rows were freed. It
// keeps the deletes since the oldest lock was taken. Reads never visit it.
#pragma once

#include <deque>
#include <map>

#include "participant/lock_table.h"

namespace firmdb::participant {

class DeleteRetention {
 public:
  static constexpr std::size_t kMaxDeleteCount = std::size_t{1} << 17U;

  /// `rows` must outlive it. Every delete above `clock` must be passed to record_delete().
  DeleteRetention(const state::RowStore& rows, Timestamp clock)
      : rows_(rows), newest_unrecorded_(clock) {}
  DeleteRetention(const DeleteRetention&) = delete;
  DeleteRetention& operator=(const DeleteRetention&) = delete;

  void record_delete(ByteView key, Timestamp timestamp);
  /// Returns false only if no row of `range` was deleted after `read_at` and then freed. Adds the
  /// number of examined deletes to `cost`.
  bool may_have_freed_delete(program::KeyRangeView range, Timestamp read_at,
                             std::size_t& cost) const;
  /// Evicts some of the deletes that are older than every lock and every readable timestamp.
  void poll(const LockTable& locks, MonotonicTime now);

 private:
  using DeleteMap = std::multimap<program::Key, Timestamp, std::less<>>;

  void update_retained_timestamp(const LockTable& locks, MonotonicTime now);
  void evict_oldest_delete();

  const state::RowStore& rows_;
  DeleteMap deletes_;
  std::size_t key_bytes_ = 0;
  /// The entries of `deletes_`, in the order of their insertion.
  std::deque<DeleteMap::iterator> eviction_queue_;
  /// Invariant: `deletes_` has every applied delete above this timestamp, unless a later version of
  /// its row was applied with it.
  Timestamp newest_unrecorded_;
  std::optional<Timestamp> retained_;
  MonotonicTime retained_until_;
  MonotonicTime next_scan_at_;
};

}  // namespace firmdb::participant
