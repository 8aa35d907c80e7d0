// The SendOptions::deduplication_key of a message between sites. A relayed message carries it, so
// it must not depend on the process, as absl::Hash does.
#pragma once

#include <xxhash.h>

#include "base/codec.h"

namespace firmdb::site {

inline std::uint64_t hash_bytes(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

/// Returns another key for each `value`.
inline std::uint64_t extend_key(std::uint64_t key, std::uint64_t value) {
  return (key * 0x9E3779B97F4A7C15U) + value;
}

template <typename... Values>
std::uint64_t make_deduplication_key(ByteWriter& scratch, const Values&... values) {
  scratch.clear();
  (encode_to(scratch, values), ...);
  return hash_bytes(scratch.get_view());
}

}  // namespace firmdb::site
