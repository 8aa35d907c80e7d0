#include "program/request_counter.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace firmdb::program {

[[gnu::flatten]] std::size_t hash_request(ByteView first_key, std::uint64_t other_fields) {
  // The address is random, so that no client can choose keys that collide.
  static constexpr char kSeed = 0;
  const std::uint64_t seed = reinterpret_cast<std::uintptr_t>(&kSeed) + other_fields;
  // XXH3 mixes too little of its seed into the hash of a short key.
  return XXH3_64bits_withSeed(first_key.data(), first_key.size(), seed * 0x9E3779B97F4A7C15U);
}

bool RequestCounter::try_add_distinct_item(const Item& item) {
  is_exact_ = true;
  for (const Item& unchecked : std::exchange(unchecked_items_, {})) {
    byte_count_ -= hashes_.insert(hash_request(unchecked.first_key, unchecked.other_fields)).second
                       ? 0
                       : unchecked.byte_count;
  }
  const std::size_t hash = hash_request(item.first_key, item.other_fields);
  if (!has_capacity(hashes_.size(), item)) {
    return hashes_.contains(hash);
  }
  byte_count_ += hashes_.insert(hash).second ? item.byte_count : 0;
  return true;
}

}  // namespace firmdb::program
