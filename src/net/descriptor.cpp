#include "net/descriptor.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

namespace firmdb::net {

void throw_system_error(std::string_view operation) {
  const int error = errno;
  throw std::system_error(error, std::generic_category(), "cannot " + std::string(operation));
}

Descriptor::Descriptor(int descriptor, std::string_view operation) : descriptor_(descriptor) {
  check_system_call(descriptor >= 0, operation);
}

Descriptor::~Descriptor() { ::close(descriptor_); }

void replace_file(const std::filesystem::path& path, ByteView contents, mode_t mode) {
  const std::string operation = "write " + path.string();
  std::string temporary_path = path.string() + ".XXXXXX";
  const Descriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC), operation);
  while (!contents.empty()) {
    const ssize_t byte_count = ::write(file.get(), contents.data(), contents.size());
    if (byte_count <= 0) {
      throw_system_error(operation);
    }
    contents.remove_prefix(byte_count);
  }
  check_system_call(::fchmod(file.get(), mode) == 0 && ::fsync(file.get()) == 0, operation);
  std::filesystem::rename(temporary_path, path);
  const Descriptor directory(
      ::open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC),
      operation);
  check_system_call(::fsync(directory.get()) == 0, operation);
}

}  // namespace firmdb::net
