// Counts the distinct read requests of a run. It hashes none of them until they could exceed a
// limit, which those of most runs never do.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "program/operations.h"

namespace firmdb::program {

/// Combines the fields of `request` other than its first key.
inline std::uint64_t combine_other_fields(const ReadRequest& request) {
  const std::uint64_t fields = (std::uint64_t{request.row_limit} << 40U) |
                               (std::uint64_t{to_number(request.get_shard())} << 20U) |
                               (request.sample_filter.index() << 1U) |
                               std::uint64_t{request.is_for_update};
  if (const auto* history = std::get_if<HistoryRange>(&request.sample_filter)) [[unlikely]] {
    return absl::HashOf(fields, request.range.end, history->first_time.time_since_epoch().count(),
                        history->last_time.time_since_epoch().count());
  }
  return request.range.is_point() ? fields
                                  : absl::HashOf(fields, request.range.end, request.page_columns);
}

/// `other_fields` is from combine_other_fields(). The result differs between processes.
std::size_t hash_request(ByteView first_key, std::uint64_t other_fields);
inline std::size_t hash_request(const ReadRequest& request) {
  return hash_request(request.range.begin, combine_other_fields(request));
}

/// It points into the keys of the requests. A collision of hashes only makes it miss one request.
class RequestCounter {
 public:
  /// The counts include repeated requests only while they are at most these.
  RequestCounter(std::size_t max_count, std::size_t max_bytes)
      : max_count_(max_count), max_bytes_(max_bytes) {}

  /// Returns false if `request` is new and would exceed a limit. It then does not count.
  bool try_add_request(const ReadRequest& request) {
    const Item item{request.range.begin, combine_other_fields(request),
                    kOverheadBytes + request.range.begin.size() + request.range.end.size()};
    if (!is_exact_ && has_capacity(unchecked_items_.size(), item)) [[likely]] {
      unchecked_items_.push_back(item);
      byte_count_ += item.byte_count;
      return true;
    }
    return try_add_distinct_item(item);
  }
  /// After a failure of try_add_request(): whether `max_count` was the cause.
  [[nodiscard]] bool has_max_count() const { return hashes_.size() == max_count_; }
  /// If false, the last request may have been a repeated one.
  [[nodiscard]] bool is_exact() const { return is_exact_; }

 private:
  struct Item {
    ByteView first_key;
    std::uint64_t other_fields = 0;
    std::size_t byte_count = 0;
  };

  /// Upper bound on the encoding of a request without its keys.
  static constexpr std::size_t kOverheadBytes = 16;

  [[nodiscard]] bool has_capacity(std::size_t count, const Item& item) const {
    return count < max_count_ && item.byte_count <= max_bytes_ - byte_count_;
  }

  bool try_add_distinct_item(const Item& item);

  std::size_t max_count_;
  std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  bool is_exact_ = false;
  absl::InlinedVector<Item, 32> unchecked_items_;
  absl::flat_hash_set<std::size_t> hashes_;
};

}  // namespace firmdb::program
