// Follows the replicas that a cluster file lists for the sites that it had at first.
#pragma once

#include <filesystem>
#include <optional>

#include "config/cluster_config.h"

namespace firmdb::launcher {

class ReplicaListWatcher {
 public:
  /// `config` was loaded from `cluster_file`.
  ReplicaListWatcher(std::filesystem::path cluster_file, config::ClusterConfig config)
      : cluster_file_(std::move(cluster_file)), config_(std::move(config)) {}

  /// Returns the previous configuration if it has reloaded the file. Like the nodes, which log the
  /// reason, it ignores an invalid file or a forbidden change.
  std::optional<config::ClusterConfig> reload_if_changed();
  [[nodiscard]] const config::ClusterConfig& get_config() const { return config_; }

 private:
  std::filesystem::path cluster_file_;
  config::ClusterConfig config_;
  std::optional<std::filesystem::file_time_type> modified_at_;
};

}  // namespace firmdb::launcher
