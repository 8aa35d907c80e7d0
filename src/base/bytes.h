// Byte buffers with varint and fixed-width primitives. Not thread-safe.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <string>
#include <string_view>

namespace firmdb {

static_assert(std::endian::native == std::endian::little, "the formats are little-endian");

using Bytes = std::string;
using ByteView = std::string_view;

inline constexpr std::size_t kMaxVarintBytes = 10;

// These three write at `output`, which must have room, and return the end of what they wrote.
[[gnu::always_inline]] inline char* store_varint(char* output, std::uint64_t value) {
  for (; value >= 0x80U; value >>= 7U) {
    *output++ = static_cast<char>(value | 0x80U);
  }
  *output = static_cast<char>(value);
  return output + 1;
}

inline char* store_fixed64(char* output, std::uint64_t value) {
  std::memcpy(output, &value, sizeof value);
  return output + sizeof value;
}

inline char* store_raw(char* output, ByteView bytes) {
  return std::copy(bytes.begin(), bytes.end(), output);
}

/// The continuation bit of each of a varint's first eight bytes.
inline constexpr std::uint64_t kVarintFlags = 0x8080'8080'8080'8080U;

/// Like store_varint(), but it may overwrite kMaxVarintBytes, and has no branch on a typical size.
inline char* store_padded_varint(char* output, std::uint64_t value) {
  std::uint64_t word = (value & 0x0FFF'FFFFU) | ((value & 0x00FF'FFFF'F000'0000U) << 4U);
  word = (word & 0x0000'3FFF'0000'3FFFU) | ((word & 0x0FFF'C000'0FFF'C000U) << 2U);
  word += word & 0x3F80'3F80'3F80'3F80U;
  if (value >> 56U != 0) {
    return store_varint(store_fixed64(output, word | kVarintFlags), value >> 56U);
  }
  const unsigned last_index = (std::bit_width(word | 1U) - 1) / 8;
  store_fixed64(output, word | (kVarintFlags & ((std::uint64_t{1} << (8 * last_index)) - 1)));
  return output + last_index + 1;
}

/// Append-only buffer. clear() keeps the allocation, so a reused writer does not allocate.
class ByteWriter {
 public:
  ByteWriter() = default;
  ByteWriter(const ByteWriter& other) { write_raw(other.get_view()); }
  ByteWriter(ByteWriter&& other) noexcept { swap(other); }
  ByteWriter& operator=(ByteWriter other) noexcept {
    swap(other);
    return *this;
  }
  ~ByteWriter() = default;

  [[gnu::always_inline]] void write_varint(std::uint64_t value) {
    if (char* const output = cursor_; value < 0x80U && output != limit_) [[likely]] {
      cursor_ = output + 1;
      *output = static_cast<char>(value);
    } else {
      write_long_varint(value);
    }
  }
  void write_fixed64(std::uint64_t value) {
    set_end(store_fixed64(reserve_tail(sizeof value), value));
  }
  /// Appends `bytes` without a length prefix.
  void write_raw(ByteView bytes) { set_end(store_raw(reserve_tail(bytes.size()), bytes)); }

  /// Returns the end, after which `byte_count` bytes may be stored. set_end() appends them.
  [[gnu::always_inline]] char* reserve_tail(std::size_t byte_count) {
    if (static_cast<std::size_t>(limit_ - cursor_) < byte_count) [[unlikely]] {
      grow_buffer(byte_count);
    }
    return cursor_;
  }
  void set_end(char* end) { cursor_ = end; }

  /// Valid until the next write.
  [[nodiscard]] ByteView get_view() const { return {buffer_ ? buffer_.get() : "", size()}; }
  [[nodiscard]] std::size_t size() const {
    return static_cast<std::size_t>(cursor_ - buffer_.get());
  }
  [[nodiscard]] bool empty() const { return size() == 0; }
  void clear() { cursor_ = buffer_.get(); }
  /// Requires `size` <= size().
  void truncate(std::size_t size) { cursor_ = buffer_.get() + size; }

 private:
  static constexpr std::size_t kMinCapacityBytes = 240;

  void swap(ByteWriter& other) noexcept {
    std::swap(buffer_, other.buffer_);
    std::swap(cursor_, other.cursor_);
    std::swap(limit_, other.limit_);
  }

  [[gnu::noinline]] void write_long_varint(std::uint64_t value) {
    set_end(store_padded_varint(reserve_tail(kMaxVarintBytes), value));
  }

  [[gnu::noinline]] void grow_buffer(std::size_t byte_count) {
    const std::size_t capacity = std::max(kMinCapacityBytes, 2 * (size() + byte_count));
    auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
    cursor_ = store_raw(buffer.get(), get_view());
    limit_ = buffer.get() + capacity;
    buffer_ = std::move(buffer);
  }

  std::unique_ptr<char[]> buffer_;
  char* cursor_ = nullptr;
  char* limit_ = nullptr;
};

/// Cursor over untrusted bytes. After the first failure every read returns zero or an empty view.
/// No method passes its address on, so a local one stays in registers.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : cursor_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  [[gnu::always_inline]] std::uint8_t read_byte() {
    if (cursor_ == end_) [[unlikely]] {
      has_failed_ = true;
      return 0;
    }
    return static_cast<std::uint8_t>(*cursor_++);
  }

  [[gnu::always_inline]] std::uint64_t read_varint() {
    if (cursor_ != end_ && static_cast<std::uint8_t>(*cursor_) < 0x80U) [[likely]] {
      return static_cast<std::uint8_t>(*cursor_++);
    }
    const auto [value, end] = load_long_varint(cursor_, end_);
    cursor_ = end;
    if (end == nullptr) [[unlikely]] {
      set_failed();
    }
    return value;
  }

  /// Unlike read_varint(), it accepts any length.
  [[gnu::always_inline]] void skip_varint() {
    while (read_byte() >= 0x80U) {
    }
  }

  [[gnu::always_inline]] std::uint64_t read_fixed64() {
    std::uint64_t value = 0;
    if (const ByteView bytes = read_raw(sizeof value); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), sizeof value);
    }
    return value;
  }

  [[gnu::always_inline]] ByteView read_raw(std::size_t byte_count) {
    if (byte_count > static_cast<std::size_t>(end_ - cursor_)) [[unlikely]] {
      set_failed();
      return {};
    }
    const ByteView bytes(cursor_, byte_count);
    cursor_ += byte_count;
    return bytes;
  }

  /// Reads a size and that many bytes.
  [[gnu::always_inline]] ByteView read_sized() { return read_raw(read_varint()); }

  void set_failed() {
    has_failed_ = true;
    cursor_ = end_;
  }

  [[nodiscard]] const char* get_position() const { return cursor_; }
  [[nodiscard]] ByteView get_remaining() const { return {cursor_, end_}; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] bool is_at_end() const { return cursor_ == end_; }

 private:
  struct LoadedVarint {
    std::uint64_t value = 0;
    /// nullptr if the varint is truncated or too long.
    const char* end = nullptr;
  };

  [[gnu::noinline]] static LoadedVarint load_long_varint(const char* input, const char* end) {
    std::uint64_t value = 0;
    std::size_t index = 0;
    if (end - input >= 8) [[likely]] {
      std::memcpy(&value, input, sizeof value);
      const std::uint64_t stops = ~value & kVarintFlags;
      value &= (stops ^ (stops - 1)) & ~kVarintFlags;
      value -= (value & 0x7F00'7F00'7F00'7F00U) >> 1U;
      value = (value & 0x0000'3FFF'0000'3FFFU) | ((value & 0x3FFF'0000'3FFF'0000U) >> 2U);
      value = (value & 0x0FFF'FFFFU) | ((value >> 32U) << 28U);
      if (stops != 0) [[likely]] {
        return {value, input + (std::countr_zero(stops) / 8) + 1};
      }
      index = sizeof value;
    }
#pragma GCC unroll 1
    for (; index < kMaxVarintBytes && input + index != end; ++index) {
      const std::uint64_t byte = static_cast<std::uint8_t>(input[index]);
      value |= (byte & 0x7FU) << (7 * index);
      if (byte < 0x80U) {
        return {value, input + index + 1};
      }
    }
    return {};
  }

  const char* cursor_;
  const char* end_;
  bool has_failed_ = false;
};

}  // namespace firmdb
