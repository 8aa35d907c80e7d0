#include "tests/support/temporary_directory.h"

#include <cstdlib>
#include <fstream>
#include <sstream>

#include "net/descriptor.h"

namespace firmdb::test_support {

TemporaryDirectory::TemporaryDirectory() {
  std::string name = std::filesystem::temp_directory_path() / "firmdb-test-XXXXXX";
  net::check_system_call(::mkdtemp(name.data()) != nullptr, "create a temporary directory");
  path_ = name;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code error;
  std::filesystem::remove_all(path_, error);
}

std::string read_file(const std::filesystem::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path, std::ios::binary).rdbuf();
  return contents.str();
}

void write_file(const std::filesystem::path& path, std::string_view contents) {
  net::replace_file(path, contents, 0644);
}

}  // namespace firmdb::test_support
