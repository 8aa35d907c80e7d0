// Scratch files for tests.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace firmdb::test_support {

/// A new directory under $TMPDIR that the destructor deletes with its contents.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

/// Returns an empty string if the file is missing.
std::string read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace firmdb::test_support
