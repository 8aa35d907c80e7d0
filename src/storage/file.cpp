#include "storage/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <utility>

#include "storage/transfer_pacer.h"

namespace firmdb::storage {

void append_bytes(AlignedBuffer& buffer, ByteView bytes) {
  const std::size_t offset = buffer.size();
  buffer.resize(offset + bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data() + offset);
}

void pad_to_block(AlignedBuffer& buffer) { buffer.resize(round_up_to_block(buffer.size()), 0); }

File::File(std::filesystem::path path, int flags)
    : path_(std::move(path)),
      descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
  if (descriptor_ < 0) {
    throw_error("open");
  }
}

File::File(File&& other) noexcept
    : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}

File::~File() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

File File::open_direct(const std::filesystem::path& path) {
  File file(path, O_RDWR | O_CREAT);
  // EINVAL: the file system has no direct I/O, like tmpfs before Linux 6.6.
  if (::fcntl(file.descriptor_, F_SETFL, O_DIRECT) != 0 && errno != EINVAL) {
    file.throw_error("enable direct I/O on");
  }
  return file;
}

File File::open_directory(const std::filesystem::path& path) {
  return {path, O_RDONLY | O_DIRECTORY};
}

void File::write_at(std::uint64_t offset, const AlignedBuffer& buffer) const {
  thread_local TransferPacer pacer;
  pacer.transfer_in_steps(buffer.size(), [&](std::size_t step_offset, std::size_t step_bytes) {
    write_fully(offset + step_offset, get_view(buffer).substr(step_offset, step_bytes), 0);
    return step_bytes;
  });
}

void File::write_durably_at(std::uint64_t offset, const AlignedBuffer& buffer) const {
  write_fully(offset, get_view(buffer), RWF_DSYNC);
}

void File::write_fully(std::uint64_t offset, ByteView bytes, int flags) const {
  while (!bytes.empty()) {
    const iovec vector{const_cast<char*>(bytes.data()), bytes.size()};
    const ssize_t count = ::pwritev2(descriptor_, &vector, 1, static_cast<off_t>(offset), flags);
    if (count >= 0) {
      bytes.remove_prefix(count);
      offset += count;
    } else if (errno != EINTR) {
      throw_error("write");
    }
  }
}

AlignedBuffer File::read_at(std::uint64_t offset, std::size_t byte_count) const {
  thread_local TransferPacer pacer;
  AlignedBuffer buffer(byte_count);
  const auto read_step = [&](std::size_t step_offset, std::size_t step_bytes) {
    return read_fully(offset + step_offset, buffer.data() + step_offset, step_bytes);
  };
  buffer.resize(pacer.transfer_in_steps(byte_count, read_step));
  return buffer;
}

std::size_t File::read_fully(std::uint64_t offset, char* destination,
                             std::size_t byte_count) const {
  std::size_t size = 0;
  while (size < byte_count && size % kBlockBytes == 0) {
    const ssize_t count = ::pread(descriptor_, destination + size, byte_count - size,
                                  static_cast<off_t>(offset + size));
    if (count > 0) {
      size += count;
    } else if (count == 0) {
      break;
    } else if (errno != EINTR) {
      throw_error("read");
    }
  }
  return size;
}

void File::sync_contents() const {
  if (::fsync(descriptor_) != 0) {
    throw_error("sync");
  }
}

bool File::try_lock() const {
  const bool is_locked = ::flock(descriptor_, LOCK_EX | LOCK_NB) == 0;
  if (!is_locked && errno != EWOULDBLOCK) {
    throw_error("lock");
  }
  return is_locked;
}

bool File::is_at_its_path() const {
  struct stat opened{};
  struct stat named{};
  return ::fstat(descriptor_, &opened) == 0 && ::stat(path_.c_str(), &named) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
}

void File::throw_error(std::string_view operation) const {
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(),
                          fmt::format("cannot {} {}", operation, path_.string()));
}

}  // namespace firmdb::storage
