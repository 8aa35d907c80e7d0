// A bounded summary of the deleted rows that a replica has freed, for validating earlier reads. It
// may report a delete that did not happen, but never misses one.
#pragma once

#include <absl/container/btree_map.h>

#include "program/operations.h"

namespace firmdb::state {

class FreedDeletes {
 public:
  /// Beyond this, a key widens a neighboring interval of its table.
  static constexpr std::size_t kMaxIntervalCount = 4096;
  /// Keys are compared by this many bytes.
  static constexpr std::size_t kMaxKeyBytes = 64;

  void add_delete(ByteView key, Timestamp timestamp);
  /// Any key may have been deleted at `timestamp` or before.
  void add_unknown_deletes(Timestamp timestamp);

  /// No delete above this timestamp has had its row freed.
  [[nodiscard]] Timestamp get_newest() const { return newest_; }
  /// Adds the number of examined intervals to `cost`.
  bool may_have_delete(program::KeyRangeView range, Timestamp after, std::size_t& cost) const;

 private:
  struct Interval {
    program::Key first_key;
    Timestamp newest{};
  };

  void drop_old_intervals();

  /// Disjoint and within one table each, by their last key.
  absl::btree_map<program::Key, Interval, std::less<>> intervals_;
  /// Where drop_old_intervals() continues.
  program::Key cursor_;
  Timestamp newest_{};
  /// Invariant: `intervals_` covers every freed delete above this timestamp.
  Timestamp newest_unknown_{};
};

}  // namespace firmdb::state
