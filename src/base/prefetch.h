// Cache prefetching. A miss costs as much as several hundred instructions, and misses that are
// started together overlap: journal/memory-latency.md.
#pragma once

#include <cstddef>

namespace firmdb {

inline constexpr std::size_t kCacheLineBytes = 64;

inline void prefetch_bytes(const void* data, std::size_t byte_count) {
  for (std::size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(data) + offset);
  }
  __builtin_prefetch(static_cast<const char*>(data) + byte_count);
}

template <typename T>
void prefetch_object(const T& object) {
  prefetch_bytes(&object, sizeof object - 1);
}

}  // namespace firmdb
