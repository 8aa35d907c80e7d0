// Installs either binary on random nodes, one of a shard at a time, and finalizes the upgrade
// through a client, whatever faults are in force.
#pragma once

#include <set>

#include "sim/faults/fault_injector.h"

namespace firmdb::sim {

class UpgradeOperator {
 public:
  /// Gets the result of each check, its name and a description of its violation.
  using CheckHandler = std::function<void(bool, std::string_view, std::string_view)>;

  /// `clients` has one for each site.
  UpgradeOperator(Cluster& cluster, FaultInjector& injector, std::vector<ClientProcess*> clients)
      : cluster_(cluster), injector_(injector), clients_(std::move(clients)) {}

  /// It reverts nodes until `end_time`, and then only completes the upgrade.
  void start(WallTime end_time, CheckHandler on_check);
  /// True before start(), and once every node and shard has the next version.
  [[nodiscard]] bool is_idle() const { return is_idle_; }

 private:
  using Statuses = std::map<NodeId, NodeStatus>;

  void run_step();
  void check_versions(const Statuses& statuses);
  void replace_binary(ShardId shard, const Statuses& statuses);
  /// Returns true if nothing is left to finalize.
  bool continue_finalization(const Statuses& statuses);
  void request_version(ShardId shard, bool should_activate);

  Cluster& cluster_;
  FaultInjector& injector_;
  std::vector<ClientProcess*> clients_;
  CheckHandler on_check_;
  WallTime end_time_;
  double revert_ratio_ = 0;
  std::set<ShardId> accepted_shards_;
  bool is_idle_ = true;
};

}  // namespace firmdb::sim
