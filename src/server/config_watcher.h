// Detects and validates changes of a running node's cluster file. Not thread-safe.
#pragma once

#include <optional>

#include "config/cluster_config.h"

namespace firmdb::server {

class ConfigWatcher {
 public:
  /// Loads the file. Throws ConfigError if it is invalid or does not contain `node`.
  ConfigWatcher(std::filesystem::path cluster_file, NodeId node);

  [[nodiscard]] const config::ClusterConfig& get_config() const { return config_; }
  /// True if the modification time is not that of the last attempt to load the file.
  [[nodiscard]] bool has_file_changed() const;
  /// Throws ConfigError and keeps the configuration if the file is invalid or has a change that a
  /// running cluster does not permit.
  void reload_config();
  /// True if the loaded tunables or the node's address differ from those at construction, which
  /// stay in effect.
  [[nodiscard]] bool is_restart_required() const;

 private:
  std::filesystem::path cluster_file_;
  std::filesystem::file_time_type modified_at_;
  config::ClusterConfig config_;
  NodeId node_;
  std::string initial_settings_;
};

}  // namespace firmdb::server
