#include "storage/data_directory.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <fstream>

#include "storage/frame.h"

namespace firmdb::storage {
namespace {

using std::filesystem::path;

void create_directory_durably(const path& directory) {
  if (!std::filesystem::exists(directory)) {
    create_directory_durably(directory.parent_path());
    std::filesystem::create_directory(directory);
    File::open_directory(directory.parent_path()).sync_contents();
  }
}

void write_identity(const path& identity_path, const std::string& identity) {
  const path temporary_path = identity_path.string() + ".tmp";
  const File file = File::open_direct(temporary_path);
  AlignedBuffer block;
  append_bytes(block, identity + "\n");
  pad_to_block(block);
  file.write_at(0, block);
  std::filesystem::resize_file(temporary_path, identity.size() + 1);
  file.sync_contents();
  std::filesystem::rename(temporary_path, identity_path);
}

}  // namespace

File open_data_directory(const FileLogStoreOptions& options) {
  const path directory_path = std::filesystem::absolute(options.directory);
  create_directory_durably(directory_path);
  File directory = File::open_directory(directory_path);
  if (!directory.try_lock()) {
    throw std::runtime_error("it is locked by another process");
  }
  const std::string expected =
      fmt::format("FirmDB format {}, cluster \"{}\", site {}, replica {}, replica count {}",
                  kFormatVersion, absl::Utf8SafeCEscape(options.cluster_name), options.node.site,
                  options.node.replica, options.replica_count);
  const path identity_path = directory_path / "IDENTITY";
  if (!std::filesystem::exists(identity_path)) {
    write_identity(identity_path, expected);
  }
  std::string stored;
  std::getline(std::ifstream(identity_path), stored);
  if (stored != expected) {
    throw std::runtime_error(
        fmt::format("its IDENTITY file says [{}], but this node is [{}]", stored, expected));
  }
  return directory;
}

}  // namespace firmdb::storage
