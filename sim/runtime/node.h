// One simulated machine that runs a real shard replica.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "shard/shard.h"
#include "sim/runtime/disk.h"
#include "sim/runtime/endpoint.h"

namespace firmdb::sim {

/// Event counts by name.
using Counters = std::map<std::string, std::uint64_t>;

class Node {
 public:
  /// `options.topology` and `options.random_seed` are taken from `world` at each start.
  Node(World& world, shard::ShardOptions options, Duration sync_delay);

  /// Starts the replica on the current disk. Does nothing if it is started or not listed.
  void start();
  /// Does nothing if the replica is stopped.
  void crash(bool is_power_loss = false);

  /// From the next start on. An old binary that refuses the disk is replaced by the next at once.
  void install_binary(bool has_next_version) { has_next_version_ = has_next_version; }
  [[nodiscard]] bool has_next_version() const { return has_next_version_; }

  /// Adds the replica's counter metrics, summed over its restarts, to `counters`.
  void add_counters(Counters& counters) const;

  [[nodiscard]] NodeId get_id() const { return options_.node; }
  [[nodiscard]] SiteId get_location() const { return endpoint_.get_host().location; }
  [[nodiscard]] bool is_listed() const {
    return world_.topology[get_id().get_shard()].get_replicas().contains(get_id().replica);
  }
  [[nodiscard]] bool is_running_leader() const {
    return process_.is_running() && shard_->is_leader();
  }
  /// Requires a started replica.
  [[nodiscard]] shard::Shard& get_shard() const { return *shard_; }
  /// A change applies from the next start on.
  shard::ShardOptions& get_options() { return options_; }
  Process& get_process() { return process_; }
  Endpoint& get_endpoint() { return endpoint_; }
  Disk& get_disk() { return disk_; }

 private:
  World& world_;
  shard::ShardOptions options_;
  Process process_;
  Endpoint endpoint_;
  Disk disk_;
  std::unique_ptr<shard::Shard> shard_;
  Counters counters_before_restart_;
  bool has_next_version_ = false;
};

}  // namespace firmdb::sim
