// Finds kernel settings that raise a node's latency: docs/installation.md#tuning-the-machines.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace firmdb::server {

/// Returns one message for each such setting in the procfs and sysfs under `root`. A setting that
/// cannot be read has none.
std::vector<std::string> diagnose_host_settings(const std::filesystem::path& root = "/");

/// Returns the kernel's random id of this boot, or an empty string if it cannot be read.
std::string read_boot_id();

}  // namespace firmdb::server
