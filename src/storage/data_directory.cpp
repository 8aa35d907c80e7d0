#include "storage/data_directory.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <regex>
#include <span>

namespace firmdb::storage {
namespace {

using std::filesystem::path;

/// Later changes raise the cluster version instead: docs/formats/versions.md.
constexpr int kFormatVersion = 5;
constexpr int kOldestFormatVersion = 2;
constexpr const char* kIdentityFileName = "IDENTITY";
constexpr const char* kIncarnationPrefix = "incarnation ";
constexpr const char* kVersionPrefix = "version ";

std::string format_identity(const FileLogStoreOptions& options, int version = kFormatVersion) {
  const std::string shard =
      options.shard_count == 1
          ? ""
          : fmt::format(", shard {} of {}", options.node.shard_index, options.shard_count);
  return fmt::format("FirmDB format {}, cluster \"{}\", site {}{}, replica {}, replica count {}",
                     version, absl::Utf8SafeCEscape(options.cluster_name), options.node.site, shard,
                     options.node.replica, read_first_replica_count(options));
}

std::string read_first_line(const FileLogStoreOptions& options) {
  std::ifstream stream(path(options.directory) / kIdentityFileName);
  std::string line;
  std::getline(stream, line);
  return line;
}

/// The lines after the first. Each is omitted if it has its default.
struct IdentityNumbers {
  replication::SiteIncarnation incarnation = 0;
  unsigned version = kFirstClusterVersion;
};

IdentityNumbers read_numbers(const FileLogStoreOptions& options) {
  std::ifstream stream(path(options.directory) / kIdentityFileName);
  IdentityNumbers numbers;
  std::string line;
  std::getline(stream, line);
  while (std::getline(stream, line)) {
    const auto parse_line = [&](std::string_view prefix, auto& number) {
      return line.starts_with(prefix) && absl::SimpleAtoi(line.substr(prefix.size()), &number);
    };
    if (!line.empty() && !parse_line(kIncarnationPrefix, numbers.incarnation) &&
        !parse_line(kVersionPrefix, numbers.version)) {
      throw std::runtime_error(fmt::format("its IDENTITY file has the invalid line [{}]", line));
    }
  }
  return numbers;
}

void write_numbers(const FileLogStoreOptions& options, const IdentityNumbers& numbers) {
  std::string identity = format_identity(options) + "\n";
  if (numbers.incarnation != 0) {
    identity += fmt::format("{}{}\n", kIncarnationPrefix, numbers.incarnation);
  }
  if (numbers.version != kFirstClusterVersion) {
    identity += fmt::format("{}{}\n", kVersionPrefix, numbers.version);
  }
  replace_file(path(options.directory) / kIdentityFileName, [&](const path&) { return identity; });
}

void check_version(const FileLogStoreOptions& options) {
  const unsigned version = read_numbers(options).version;
  if (version > options.versions.max) {
    throw std::runtime_error(
        fmt::format("its site has accepted version {}, but this build supports only versions up to "
                    "{}: install the newer release",
                    version, options.versions.max));
  }
  if (version < options.versions.min) {
    throw std::runtime_error(
        fmt::format("it has version {0}, but this build needs at least version {1}: first upgrade "
                    "to a release of version {1}, and run `firmdb upgrade finalize`",
                    version, options.versions.min));
  }
}

void create_directory_durably(const path& directory) {
  if (!std::filesystem::exists(directory)) {
    create_directory_durably(directory.parent_path());
    std::filesystem::create_directory(directory);
    File::open_directory(directory.parent_path()).sync_contents();
  }
}

}  // namespace

void replace_file(const path& target,
                  const std::function<std::string(const path&)>& format_contents) {
  const path temporary_path = target.string() + ".tmp";
  std::filesystem::remove(temporary_path);
  const File file = File::open_direct(temporary_path);
  const std::string contents = format_contents(temporary_path);
  AlignedBuffer block;
  append_bytes(block, contents);
  pad_to_block(block);
  file.write_at(0, block);
  std::filesystem::resize_file(temporary_path, contents.size());
  file.sync_contents();
  std::filesystem::rename(temporary_path, target);
  File::open_directory(target.parent_path()).sync_contents();
}

void write_identity(const FileLogStoreOptions& options, replication::SiteIncarnation incarnation) {
  write_numbers(options, {incarnation, read_numbers(options).version});
}

void raise_accepted_version(const FileLogStoreOptions& options, ClusterVersion version) {
  if (const IdentityNumbers stored = read_numbers(options); stored.version < version) {
    write_numbers(options, {stored.incarnation, version});
  }
}

File open_data_directory(const FileLogStoreOptions& options) {
  const path directory_path = std::filesystem::absolute(options.directory);
  create_directory_durably(directory_path);
  File directory = File::open_directory(directory_path);
  if (!directory.try_lock()) {
    throw std::runtime_error("it is locked by another process");
  }
  if (!std::filesystem::exists(directory_path / kIdentityFileName)) {
    write_numbers(options, {.version = options.versions.min});
  }
  const std::string stored = read_first_line(options);
  for (int version = kOldestFormatVersion; version <= kFormatVersion; ++version) {
    if (stored == format_identity(options, version)) {
      check_version(options);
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

ShardId read_identity_shard(const FileLogStoreOptions& options) {
  const std::string line = read_first_line(options);
  const std::regex pattern(R"(^FirmDB format (\d{1,4}),.*", site (\d{1,4})(?:, shard (\d{1,2}))?)");
  std::smatch match;
  if (!std::regex_search(line, match, pattern) || std::stoi(match[1]) < kOldestFormatVersion ||
      std::stoi(match[1]) > kFormatVersion) {
    throw std::runtime_error("it has no IDENTITY file of a format that this build reads");
  }
  check_version(options);
  return make_shard_id(static_cast<SiteId>(std::stoi(match[2])),
                       static_cast<ShardIndex>(match[3].matched ? std::stoi(match[3]) : 0));
}

bool has_cluster_name(const FileLogStoreOptions& options) {
  return read_first_line(options).find(
             fmt::format(", cluster \"{}\", ", absl::Utf8SafeCEscape(options.cluster_name))) !=
         std::string::npos;
}

ReplicaIndex read_first_replica_count(const FileLogStoreOptions& options) {
  const std::string line = read_first_line(options);
  unsigned count = 0;
  const bool is_stored = absl::SimpleAtoi(line.substr(line.rfind(' ') + 1), &count) && count > 0 &&
                         count <= kMaxReplicaCount;
  return is_stored ? static_cast<ReplicaIndex>(count) : options.replica_count;
}

bool has_earlier_format(const FileLogStoreOptions& options) {
  return read_first_line(options) != format_identity(options);
}

path get_discarded_directory(const FileLogStoreOptions& options) {
  return std::filesystem::absolute(options.directory) / "discarded";
}

void discard_files(const FileLogStoreOptions& options, const std::vector<path>& paths,
                   bool is_corrupt) {
  const path destination = get_discarded_directory(options);
  if (is_corrupt) {
    create_directory_durably(destination);
  }
  for (const path& file : paths) {
    if (is_corrupt && std::filesystem::exists(file)) {
      std::filesystem::rename(file, destination / file.filename());
    } else {
      std::filesystem::remove(file);
    }
  }
}

void discard_suffix(const FileLogStoreOptions& options, const path& file, std::size_t offset) {
  Bytes contents(get_view(File::open_direct(file).read_all()));
  const auto get_contents = [&](const path&) { return contents; };
  replace_file(get_discarded_directory(options) / file.filename(), get_contents);
  std::ranges::fill(std::span(contents).subspan(offset), 0);
  replace_file(file, get_contents);
}

void check_files_exist(const FileLogStoreOptions& options, const File& directory,
                       std::vector<path> paths) {
  paths.push_back(path(options.directory) / kIdentityFileName);
  const auto missing = std::ranges::find_if_not(
      paths, [](const path& file) { return std::filesystem::exists(file); });
  if (missing != paths.end() || !directory.is_at_its_path()) {
    throw std::runtime_error(
        fmt::format("{} was deleted or moved while the node was running",
                    missing != paths.end() ? missing->string() : options.directory));
  }
}

replication::SiteIncarnation read_site_incarnation(const FileLogStoreOptions& options) {
  return read_numbers(options).incarnation;
}

}  // namespace firmdb::storage
