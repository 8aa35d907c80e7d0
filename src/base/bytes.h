// Byte buffers with varint and fixed-width primitives. Not thread-safe.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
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

/// Append-only buffer. clear() keeps the allocation, so a reused writer does not allocate.
class ByteWriter {
 public:
  void write_varint(std::uint64_t value) {
    set_end(store_varint(reserve_tail(kMaxVarintBytes), value));
  }
  void write_fixed64(std::uint64_t value) {
    set_end(store_fixed64(reserve_tail(sizeof value), value));
  }
  /// Appends `bytes` without a length prefix.
  void write_raw(ByteView bytes) { set_end(store_raw(reserve_tail(bytes.size()), bytes)); }

  /// Returns the end, after which `byte_count` bytes may be stored. set_end() appends them.
  [[gnu::always_inline]] char* reserve_tail(std::size_t byte_count) {
    if (buffer_.size() - size_ < byte_count) [[unlikely]] {
      grow_buffer(byte_count);
    }
    return buffer_.data() + size_;
  }
  void set_end(const char* end) { size_ = static_cast<std::size_t>(end - buffer_.data()); }

  /// Valid until the next write.
  [[nodiscard]] ByteView get_view() const { return {buffer_.data(), size_}; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  void clear() { size_ = 0; }
  /// Requires `size` <= size().
  void truncate(std::size_t size) { size_ = size; }

 private:
  static constexpr std::size_t kMinCapacityBytes = 240;

  [[gnu::noinline]] void grow_buffer(std::size_t byte_count) {
    buffer_.resize(std::max(kMinCapacityBytes, 2 * (size_ + byte_count)));
  }

  Bytes buffer_;
  std::size_t size_ = 0;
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
#pragma GCC unroll 10
    for (std::size_t index = 0; index < kMaxVarintBytes; ++index) {
      if (input + index == end) {
        break;
      }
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
