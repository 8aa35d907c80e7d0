// A set of keys, stored as ordered disjoint ranges. Each operation takes logarithmic time.
#pragma once

#include <absl/container/btree_map.h>

#include "program/operations.h"

namespace firmdb::participant {

class KeyRangeSet {
 public:
  /// Returns false if one earlier range has all keys of `range`.
  bool add_range(const program::KeyRange& range);
  /// Whether the set has a key in [begin, end), or the key `begin` if `end` is empty.
  [[nodiscard]] bool has_any_key(ByteView begin, ByteView end) const;
  /// Returns the end of the range that has `key`, or an empty view. It lasts until add_range().
  [[nodiscard]] ByteView find_range_end(ByteView key) const;
  /// Returns the parts of `range`, which is not a point, that are outside the set.
  [[nodiscard]] std::vector<program::KeyRange> list_gaps(program::KeyRange range) const;

 private:
  /// The first key of each range, by the key that follows the range.
  absl::btree_map<program::Key, program::Key, std::less<>> begins_;
};

}  // namespace firmdb::participant
