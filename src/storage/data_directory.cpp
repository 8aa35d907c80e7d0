#include "storage/data_directory.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <fstream>

namespace firmdb::storage {
namespace {

using std::filesystem::path;

/// Raise it whenever an earlier build could not read a log entry or a snapshot of this one.
constexpr int kFormatVersion = 4;
constexpr int kOldestFormatVersion = 2;
constexpr const char* kIdentityFileName = "IDENTITY";

std::string format_identity(const FileLogStoreOptions& options, int version = kFormatVersion) {
  return fmt::format("FirmDB format {}, cluster \"{}\", site {}, replica {}, replica count {}",
                     version, absl::Utf8SafeCEscape(options.cluster_name), options.node.site,
                     options.node.replica, options.replica_count);
}

std::string read_identity(const FileLogStoreOptions& options) {
  std::string identity;
  std::getline(std::ifstream(path(options.directory) / kIdentityFileName), identity);
  return identity;
}

void create_directory_durably(const path& directory) {
  if (!std::filesystem::exists(directory)) {
    create_directory_durably(directory.parent_path());
    std::filesystem::create_directory(directory);
    File::open_directory(directory.parent_path()).sync_contents();
  }
}

void write_identity(const FileLogStoreOptions& options) {
  const std::string identity = format_identity(options);
  const path identity_path = path(options.directory) / kIdentityFileName;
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
  if (!std::filesystem::exists(directory_path / kIdentityFileName)) {
    write_identity(options);
  }
  const std::string stored = read_identity(options);
  for (int version = kOldestFormatVersion; version <= kFormatVersion; ++version) {
    if (stored == format_identity(options, version)) {
      return directory;
    }
  }
  if (stored == format_identity(options, 1)) {
    throw std::runtime_error(
        fmt::format("it has data format 1, but this build opens only formats {} to {}: take a "
                    "backup with the build that wrote it, and restore that into a new cluster",
                    kOldestFormatVersion, kFormatVersion));
  }
  throw std::runtime_error(fmt::format("its IDENTITY file says [{}], but this node is [{}]", stored,
                                       format_identity(options)));
}

void upgrade_format_version(const FileLogStoreOptions& options) {
  if (read_identity(options) != format_identity(options)) {
    write_identity(options);
  }
}

}  // namespace firmdb::storage
