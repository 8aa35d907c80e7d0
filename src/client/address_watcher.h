// Keeps an endpoint's node addresses equal to the cluster file's, so that a long-lived client
// follows a replica that is replaced at a new address.
#pragma once

#include <filesystem>
#include <mutex>

#include "config/cluster_config.h"
#include "net/endpoint.h"

namespace firmdb::client {

class AddressWatcher {
 public:
  /// Construct it before reading the file, so that no change is missed. Throws ConfigError.
  explicit AddressWatcher(const std::filesystem::path& cluster_file);

  /// Call it on the endpoint's thread. Checks the modification time at most once a second, and
  /// parses a changed file in the background.
  void poll(net::Endpoint& endpoint, MonotonicTime now);

 private:
  [[nodiscard]] std::filesystem::file_time_type read_modification_time() const;

  std::filesystem::path cluster_file_;
  std::filesystem::file_time_type modification_time_;
  /// A file is ignored if it lacks a site of the first, or if a node would reject it after both of
  /// these. The first may itself be one that the nodes rejected.
  struct KnownConfigs {
    std::mutex mutex;
    config::ClusterConfig initial;
    config::ClusterConfig previous;
  };
  std::shared_ptr<KnownConfigs> configs_ = std::make_shared<KnownConfigs>();
  MonotonicTime next_check_time_;
};

}  // namespace firmdb::client
