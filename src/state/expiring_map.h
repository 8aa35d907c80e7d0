// A map whose entries are addressed by deadline and key, and are dropped in bulk after the
// deadline.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <variant>

#include "firmdb/types.h"

namespace firmdb::state {

template <typename Key, typename Mapped = std::monostate>
class ExpiringMap {
 public:
  /// Keyed by the latest deadline that each bucket covers.
  using Buckets = absl::btree_map<WallTime, absl::flat_hash_map<Key, Mapped>>;

  // NOLINTNEXTLINE(performance-unnecessary-value-param): try_emplace() moves from `value`.
  void insert(WallTime deadline, const Key& key, Mapped value = {}) {
    const auto [bucket, is_new] = buckets_.try_emplace(get_bucket_end(deadline));
    if (is_new && bucket != buckets_.begin()) {
      // Under a steady load this saves every rehash. The sum is at most twice the map's size.
      bucket->second.reserve(std::prev(bucket)->second.size());
    }
    size_ += bucket->second.try_emplace(key, std::move(value)).second ? 1 : 0;
  }

  [[nodiscard]] const Mapped* find(WallTime deadline, const Key& key) const {
    const auto bucket = buckets_.find(get_bucket_end(deadline));
    if (bucket == buckets_.end()) {
      return nullptr;
    }
    const auto entry = bucket->second.find(key);
    return entry == bucket->second.end() ? nullptr : &entry->second;
  }

  /// Does nothing if the entry has been dropped.
  void clear_value(WallTime deadline, const Key& key) {
    const auto bucket = buckets_.find(get_bucket_end(deadline));
    if (bucket != buckets_.end() && bucket->second.erase(key) > 0) {
      bucket->second.try_emplace(key);
    }
  }

  /// Keeps every entry whose deadline is after `horizon`.
  void drop_expired(WallTime horizon) {
    while (!buckets_.empty() && buckets_.begin()->first <= horizon) {
      size_ -= buckets_.begin()->second.size();
      buckets_.erase(buckets_.begin());
    }
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] const Buckets& get_buckets() const { return buckets_; }

 private:
  static WallTime get_bucket_end(WallTime deadline) {
    constexpr std::int64_t kBucketMaskMicroseconds = 16'383;
    return WallTime(Duration(deadline.time_since_epoch().count() | kBucketMaskMicroseconds));
  }

  Buckets buckets_;
  std::size_t size_ = 0;
};

}  // namespace firmdb::state
