// Sizes rows for batching without encoding them.
#pragma once

#include "firmdb/value.h"

namespace firmdb::client {

/// An upper bound on the bytes that base/codec.h writes for `row`.
inline std::size_t get_max_encoded_size(const Row& row) {
  constexpr std::size_t kMaxTagAndVarintBytes = 11;
  std::size_t byte_count = (row.size() + 1) * kMaxTagAndVarintBytes;
  for (const Value& value : row) {
    if (const auto* text = std::get_if<std::string>(&value)) {
      byte_count += text->size();
    }
  }
  return byte_count;
}

}  // namespace firmdb::client
