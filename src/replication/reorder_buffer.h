// Holds numbered items that arrived before their predecessors.
#pragma once

#include <map>

#include "replication/entry_log.h"

namespace firmdb::replication {

class ReorderBuffer {
 public:
  explicit ReorderBuffer(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  /// Ignores a duplicate number. Drops the highest-numbered item while the others exceed the limit.
  void insert_item(std::uint64_t number, ByteView item) {
    if (items_.try_emplace(number, item).second) {
      byte_count_ += get_entry_cost(item);
    }
    while (byte_count_ - get_entry_cost(items_.rbegin()->second) > max_bytes_) {
      remove_item(std::prev(items_.end()));
    }
  }

  /// Removes the lowest-numbered item if its number is at most `max_number`.
  std::optional<Bytes> take_item(std::uint64_t max_number) {
    if (items_.empty() || items_.begin()->first > max_number) {
      return std::nullopt;
    }
    return remove_item(items_.begin());
  }

 private:
  Bytes remove_item(std::map<std::uint64_t, Bytes>::iterator item) {
    byte_count_ -= get_entry_cost(item->second);
    return std::move(items_.extract(item).mapped());
  }

  std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  std::map<std::uint64_t, Bytes> items_;
};

}  // namespace firmdb::replication
