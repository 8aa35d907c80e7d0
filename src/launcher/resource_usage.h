// Resource accounting from /proc and the file system. Thread-safe.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <vector>

#include "firmdb/types.h"

namespace firmdb::launcher {

struct ResourceUsage {
  std::uint64_t resident_bytes = 0;
  /// Cumulative user and system time of all threads.
  Duration cpu_time{};
  /// Cumulative bytes written to block devices.
  std::uint64_t written_bytes = 0;
};

/// All zero if the process does not exist.
ResourceUsage measure_process(pid_t pid);
/// Bytes allocated to the files under `directory`, such as ClusterConfig::get_node_directory().
std::uint64_t measure_disk_bytes(const std::filesystem::path& directory);

}  // namespace firmdb::launcher
