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
std::string format_static_settings(ClusterConfig config, NodeId node) {
  const std::string listen_address =
      config.has_node(node) ? config::format_address(config.get_replica(node).address) : "";
  config.sites.clear();
  return listen_address + config::format_cluster_config(config);
}

}  // namespace

ConfigWatcher::ConfigWatcher(std::filesystem::path cluster_file, NodeId node)
    : cluster_file_(std::move(cluster_file)),
      modified_at_(get_modification_time(cluster_file_)),
      config_(config::load_cluster_config(cluster_file_)),
      node_(node),
      initial_settings_(format_static_settings(config_, node)) {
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
  if (!next.has_node(node_)) {
    throw ConfigError(fmt::format("{} no longer has node {}: stop it if it was removed",
                                  cluster_file_.string(), config::format_node(node_)));
  }
  config_ = std::move(next);
}

bool ConfigWatcher::is_restart_required() const {
  return format_static_settings(config_, node_) != initial_settings_;
}

}  // namespace firmdb::server
