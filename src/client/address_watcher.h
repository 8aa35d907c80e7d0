// Keeps a client's replicas and their addresses equal to the cluster file's, so that a long-lived
// client follows a replica that is added, removed or replaced.
#pragma once

#include <filesystem>

#include "client/client_core.h"
#include "config/cluster_config.h"
#include "net/endpoint.h"

namespace firmdb::client {

class AddressWatcher {
 public:
  /// Construct it before reading the file, so that no change is missed. Throws ConfigError.
  explicit AddressWatcher(const std::filesystem::path& cluster_file);

  /// Call it on the endpoint's thread. Checks the modification time at most once a second, and
  /// parses a changed file in the background. Like the nodes, it ignores a file that has another
  /// cluster name or does not extend their layout, until that layout changes. Once they are silent,
  /// the cluster may have been replaced, or all replicas moved, so a file may also be any permitted
  /// change of this client's first one.
  void poll(net::Endpoint& endpoint, ClientCore& core, MonotonicTime now);

 private:
  [[nodiscard]] std::filesystem::file_time_type read_modification_time() const;

  std::filesystem::path cluster_file_;
  std::filesystem::file_time_type modification_time_;
  std::shared_ptr<const config::ClusterConfig> initial_config_;
  ClusterLayout checked_layout_;
  bool is_cluster_silent_ = false;
  MonotonicTime next_check_time_;
};

}  // namespace firmdb::client
