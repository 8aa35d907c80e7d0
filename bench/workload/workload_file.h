// Strict parsing of workload files. These functions throw config::ConfigError, naming the line, for
// a missing, unknown or unsupported field or value.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "bench/workload/workload.h"

namespace firmdb::bench {

/// Each of `overrides` is "path=value", as read_overridden_toml() accepts it.
Workload load_workload(const std::filesystem::path& path,
                       const std::vector<std::string>& overrides = {});
Workload parse_workload(std::string_view text, const std::string& source_name,
                        const std::vector<std::string>& overrides = {});

}  // namespace firmdb::bench
