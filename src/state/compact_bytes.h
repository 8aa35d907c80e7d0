// A byte string that takes exactly kSize bytes, and holds up to kSize - 1 without an allocation.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "base/bytes.h"

namespace firmdb::state {

template <std::size_t kSize>
class CompactBytes {
 public:
  static constexpr std::size_t kInlineCapacity = kSize - 1;

  CompactBytes() = default;
  CompactBytes(const CompactBytes&) = delete;
  CompactBytes& operator=(const CompactBytes&) = delete;
  ~CompactBytes() { free_allocation(); }

  /// An allocation stays while the size stays within an eighth below its capacity. `bytes` must not
  /// point into this string.
  CompactBytes& operator=(ByteView bytes) {
    if (bytes.size() <= kInlineCapacity) [[likely]] {
      free_allocation();
      store_raw(storage_.data(), bytes);
      inline_size_ = static_cast<std::uint8_t>(bytes.size());
    } else if (is_allocated() && bytes.size() <= get_allocation().capacity &&
               bytes.size() * 9 / 8 >= get_allocation().capacity) {
      fill_allocation(get_allocation(), bytes);
    } else {
      replace_allocation(bytes);
    }
    return *this;
  }

  /// Moves the bytes to a new allocation, if they have one.
  void reallocate() {
    if (is_allocated()) {
      replace_allocation(*this);
    }
  }

  [[nodiscard]] const char* data() const {
    return is_allocated() ? get_allocation().data : storage_.data();
  }
  [[nodiscard]] std::size_t size() const {
    return is_allocated() ? get_allocation().size : inline_size_;
  }
  [[nodiscard]] bool empty() const { return inline_size_ == 0; }
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator ByteView() const { return {data(), size()}; }

 private:
  static constexpr std::uint8_t kAllocated = 0xff;

  struct [[gnu::packed]] Allocation {
    char* data;
    std::uint32_t size : 28;
    std::uint32_t capacity : 28;
  };
  static_assert(sizeof(Allocation) <= kInlineCapacity && kInlineCapacity < kAllocated);

  [[nodiscard]] bool is_allocated() const { return inline_size_ == kAllocated; }
  [[nodiscard]] Allocation get_allocation() const {
    Allocation allocation{};
    std::memcpy(&allocation, storage_.data(), sizeof allocation);
    return allocation;
  }
  void free_allocation() {
    if (is_allocated()) {
      delete[] get_allocation().data;
    }
  }
  void fill_allocation(Allocation allocation, ByteView bytes) {
    store_raw(allocation.data, bytes);
    allocation.size = static_cast<std::uint32_t>(bytes.size());
    std::memcpy(storage_.data(), &allocation, sizeof allocation);
    inline_size_ = kAllocated;
  }
  void replace_allocation(ByteView bytes) {
    const char* const previous = is_allocated() ? get_allocation().data : nullptr;
    // Numbers in a row change its size by a few bytes.
    const std::size_t capacity = (bytes.size() + 7) / 8 * 8;
    fill_allocation({new char[capacity], 0, static_cast<std::uint32_t>(capacity)}, bytes);
    delete[] previous;
  }

  std::array<char, kInlineCapacity> storage_{};
  std::uint8_t inline_size_ = 0;
};

}  // namespace firmdb::state
