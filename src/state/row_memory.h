// The memory of a site's rows. It is computed from their sizes, so all replicas agree on it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "program/operations.h"
#include "state/compact_bytes.h"

namespace firmdb::state {

/// With these, a row's node takes two cache lines.
using RowKey = CompactBytes<16>;
using RowBuffer = CompactBytes<64>;

/// Includes the RowEntry, both indexes and the allocator's rounding. An absent row has size 0.
constexpr std::size_t estimate_row_bytes(std::size_t key_size, std::size_t row_size) {
  constexpr std::size_t kFixedBytes = 192;
  const std::size_t heap_bytes = (key_size > RowKey::kInlineCapacity ? key_size : 0) +
                                 (row_size > RowBuffer::kInlineCapacity ? row_size : 0);
  return row_size == 0 ? 0 : kFixedBytes + (heap_bytes * 5 / 4);
}

/// Sums estimate_row_bytes() by table.
class RowMemory {
 public:
  struct Usage {
    std::size_t row_count = 0;
    std::size_t byte_count = 0;
  };

  void resize_row(ByteView key, std::size_t old_size, std::size_t new_size);
  /// Subtracts the rows of each table for which `is_dropped(TableId)` holds.
  template <typename Predicate>
  void remove_tables(Predicate is_dropped) {
    absl::erase_if(tables_, [&](const auto& table) {
      if (!is_dropped(table.first)) {
        return false;
      }
      total_.row_count -= table.second.row_count;
      total_.byte_count -= table.second.byte_count;
      return true;
    });
  }

  [[nodiscard]] const Usage& get_total() const { return total_; }

 private:
  absl::flat_hash_map<program::TableId, Usage> tables_;
  Usage total_;
};

}  // namespace firmdb::state
