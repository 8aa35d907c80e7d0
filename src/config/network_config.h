// The [network] table of cluster files and workload files: the emulated wide-area network.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "base/network_model.h"
#include "firmdb/types.h"

namespace firmdb::config {

class TomlTable;

inline constexpr double kMaxRoundTripMs = 10'000;

/// Throws ConfigError.
NetworkModel read_network_config(TomlTable& table, std::size_t site_count);
/// Returns the keys of the table as TOML text.
std::string format_network_config(const NetworkModel& network);

/// Returns every site but `origin`, by increasing `rtt_ms_from_origin`, ties to the lower index.
std::vector<SiteId> sort_sites_by_round_trip(const std::vector<double>& rtt_ms_from_origin,
                                             SiteId origin);

}  // namespace firmdb::config
