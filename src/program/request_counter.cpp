#include "program/request_counter.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace firmdb::program {

[[gnu::flatten]] std::size_t hash_request(const ReadRequest& request) {
  // The address is random, so that no client can choose keys that collide.
  static constexpr char kSeed = 0;
  std::uint64_t seed =
      reinterpret_cast<std::uintptr_t>(&kSeed) +
      ((std::uint64_t{request.row_limit} << 40U) |
       (std::uint64_t{to_number(request.get_shard())} << 20U) |
       (request.sample_filter.index() << 1U) | std::uint64_t{request.is_for_update});
  if (!request.range.is_point()) {
    seed = absl::HashOf(seed, request.range.end, request.page_columns);
  }
  // XXH3 mixes too little of its seed into the hash of a short key.
  return XXH3_64bits_withSeed(request.range.begin.data(), request.range.begin.size(),
                              seed * 0x9E3779B97F4A7C15U);
}

bool RequestCounter::try_add_distinct_item(const Item& item) {
  is_exact_ = true;
  for (const Item& unchecked : std::exchange(unchecked_items_, {})) {
    byte_count_ -= hashes_.insert(unchecked.hash).second ? 0 : unchecked.byte_count;
  }
  if (!has_capacity(hashes_.size(), item)) {
    return hashes_.contains(item.hash);
  }
  byte_count_ += hashes_.insert(item.hash).second ? item.byte_count : 0;
  return true;
}

}  // namespace firmdb::program
