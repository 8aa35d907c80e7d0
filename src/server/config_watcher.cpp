#include "server/config_watcher.h"

#include <fmt/format.h>

namespace firmdb::server {
namespace {

using config::ClusterConfig;
using config::ConfigError;

/// Returns the minimum time if the file is missing.
std::filesystem::file_time_type get_modification_time(const std::filesystem::path& file) {
  std::error_code error;
  return std::filesystem::last_write_time(file, error);
}

/// Formats everything that takes effect only at startup.
std::string format_static_settings(ClusterConfig config) {
  config.sites.clear();
  return config::format_cluster_config(config);
}

std::optional<std::string> find_forbidden_change(const ClusterConfig& current,
                                                 const ClusterConfig& next) {
  if (next.name != current.name) {
    return fmt::format("name cannot change from {} to {}", current.name, next.name);
  }
  if (next.sites.size() < current.sites.size()) {
    return fmt::format("the site count cannot decrease from {} to {}", current.sites.size(),
                       next.sites.size());
  }
  for (std::size_t site = 0; site < current.sites.size(); ++site) {
    const std::size_t current_count = current.sites[site].replicas.size();
    const std::size_t next_count = next.sites[site].replicas.size();
    if (next_count != current_count) {
      return fmt::format("the replica count of site {} cannot change from {} to {}", site,
                         current_count, next_count);
    }
  }
  return std::nullopt;
}

}  // namespace

ConfigWatcher::ConfigWatcher(std::filesystem::path cluster_file, NodeId node)
    : cluster_file_(std::move(cluster_file)),
      modified_at_(get_modification_time(cluster_file_)),
      config_(config::load_cluster_config(cluster_file_)),
      initial_settings_(format_static_settings(config_)) {
  if (!config_.has_node(node)) {
    throw ConfigError(
        fmt::format("{} has no node {}", cluster_file_.string(), config::format_node(node)));
  }
}

bool ConfigWatcher::has_file_changed() const {
  return get_modification_time(cluster_file_) != modified_at_;
}

void ConfigWatcher::reload_config() {
  modified_at_ = get_modification_time(cluster_file_);
  ClusterConfig next = config::load_cluster_config(cluster_file_);
  if (const auto change = find_forbidden_change(config_, next)) {
    throw ConfigError(fmt::format("{}: {}", cluster_file_.string(), *change));
  }
  config_ = std::move(next);
}

bool ConfigWatcher::is_restart_required() const {
  return format_static_settings(config_) != initial_settings_;
}

}  // namespace firmdb::server
