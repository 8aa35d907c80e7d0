// File descriptor ownership. Failures throw std::system_error with the text "cannot <operation>".
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "base/bytes.h"

namespace firmdb::net {

/// Throws for errno.
[[noreturn]] void throw_system_error(std::string_view operation);

inline void check_system_call(bool is_successful, std::string_view operation) {
  if (!is_successful) {
    throw_system_error(operation);
  }
}

class Descriptor {
 public:
  /// Takes the result of the system call that `operation` describes.
  Descriptor(int descriptor, std::string_view operation);
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor();

  [[nodiscard]] int get() const { return descriptor_; }

 private:
  int descriptor_;
};

/// Replaces `path` atomically. The contents are never readable with permissions wider than `mode`.
void replace_file(const std::filesystem::path& path, ByteView contents, mode_t mode);

}  // namespace firmdb::net
