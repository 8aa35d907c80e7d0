// The [network] table of cluster files and workload files: the emulated wide-area network.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "firmdb/types.h"

namespace firmdb::config {

class TomlTable;

inline constexpr double kMaxRoundTripMs = 10'000;

/// Indexed by two SiteIds.
using RoundTripMatrix = std::vector<std::vector<double>>;

struct NetworkConfig {
  /// From rtt_ms or rtt_grid. Symmetric, with 0 on the diagonal.
  RoundTripMatrix rtt_ms;
  double local_rtt_ms = 0;
  double asymmetry = 0;
  double jitter_mean_ms = 0;
  double jitter_max_ms = 0;
  double loss_ratio = 0;
  double loss_burst_ms = 0;
  /// 0: unlimited.
  double bandwidth_mbps = 0;

  bool operator==(const NetworkConfig&) const = default;
};

/// Throws ConfigError.
NetworkConfig read_network_config(TomlTable& table, std::size_t site_count);
/// Returns the keys of the table as TOML text.
std::string format_network_config(const NetworkConfig& network);

/// Returns every site but `origin`, by increasing `rtt_ms_from_origin`, ties to the lower index.
std::vector<SiteId> sort_sites_by_round_trip(const std::vector<double>& rtt_ms_from_origin,
                                             SiteId origin);

}  // namespace firmdb::config
