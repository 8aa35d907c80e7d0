// Blocking direct I/O. A failure throws std::system_error that names the file; FileLogStore
// converts it to a value at its interface.
#pragma once

#include <boost/align/aligned_allocator.hpp>
#include <boost/core/noinit_adaptor.hpp>

#include <filesystem>
#include <vector>

#include "base/bytes.h"

namespace firmdb::storage {

/// The alignment of every offset, size and buffer.
inline constexpr std::size_t kBlockBytes = 4096;

constexpr std::size_t round_up_to_block(std::size_t byte_count) {
  return (byte_count + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

using AlignedBuffer =
    std::vector<char,
                boost::noinit_adaptor<boost::alignment::aligned_allocator<char, kBlockBytes>>>;

inline ByteView get_view(const AlignedBuffer& buffer) { return {buffer.data(), buffer.size()}; }
void append_bytes(AlignedBuffer& buffer, ByteView bytes);
/// Appends zeros up to the next block boundary.
void pad_to_block(AlignedBuffer& buffer);

class File {
 public:
  /// Opens or creates a file. It bypasses the page cache if the file system permits that.
  static File open_direct(const std::filesystem::path& path);
  static File open_directory(const std::filesystem::path& path);

  File(File&& other) noexcept;
  File& operator=(File&&) = delete;
  ~File();

  /// This and read_at() yield the disk to log syncs: see TransferPacer.
  void write_at(std::uint64_t offset, const AlignedBuffer& buffer) const;
  /// Returns once the written range is durable.
  void write_durably_at(std::uint64_t offset, const AlignedBuffer& buffer) const;
  /// The result is shorter than `byte_count` at the end of the file.
  [[nodiscard]] AlignedBuffer read_at(std::uint64_t offset, std::size_t byte_count) const;
  [[nodiscard]] AlignedBuffer read_all() const { return read_at(0, round_up_to_block(get_size())); }
  void sync_contents() const;
  /// Returns false if another open file holds the lock. Closing releases it.
  [[nodiscard]] bool try_lock() const;
  /// False once the path by which it was opened names no file, or another one.
  [[nodiscard]] bool is_at_its_path() const;
  [[nodiscard]] std::uint64_t get_size() const { return std::filesystem::file_size(path_); }
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  File(std::filesystem::path path, int flags);
  void write_fully(std::uint64_t offset, ByteView bytes, int flags) const;
  std::size_t read_fully(std::uint64_t offset, char* destination, std::size_t byte_count) const;
  [[noreturn]] void throw_error(std::string_view operation) const;

  std::filesystem::path path_;
  int descriptor_;
};

}  // namespace firmdb::storage
