// The sequence numbers that a session has received. No I/O; not thread-safe.
#pragma once

#include <vector>

#include "net/wire.h"

namespace firmdb::net {

class SequenceSet {
 public:
  /// Returns false for a duplicate, and for a number that would exceed the bounds of the set.
  bool insert_sequence(std::uint64_t sequence);
  /// Treats every number below `sequence` as received.
  void advance_to(std::uint64_t sequence);
  /// Sets first_missing, ranges and is_truncated.
  void fill_ack(Ack& ack, std::size_t max_range_bytes) const;

  [[nodiscard]] std::size_t get_gap_count() const { return ranges_.size(); }

 private:
  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  std::uint64_t first_missing_ = 1;
  /// Sorted, not adjacent, and above first_missing_.
  std::vector<Range> ranges_;
};

}  // namespace firmdb::net
