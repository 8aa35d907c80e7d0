#include "launcher/replica_list_watcher.h"

namespace firmdb::launcher {

std::optional<config::ClusterConfig> ReplicaListWatcher::reload_if_changed() {
  std::error_code ignored;
  const auto modified_at = std::filesystem::last_write_time(cluster_file_, ignored);
  if (std::exchange(modified_at_, modified_at) == modified_at) {
    return std::nullopt;
  }
  try {
    const config::ClusterConfig next = config::load_cluster_config(cluster_file_);
    if (find_forbidden_change(config_, next)) {
      return std::nullopt;
    }
    config::ClusterConfig previous = config_;
    for (std::size_t site = 0; site < config_.sites.size(); ++site) {
      config_.sites[site].shards = next.sites[site].shards;
    }
    return previous;
  } catch (const config::ConfigError&) {
    return std::nullopt;
  }
}

}  // namespace firmdb::launcher
