// Changes random shards' voters through a client, as docs/operations.md describes, whatever faults
// are in force. A shard has 3 to 5 voters, and a removed node returns on its old disk or an empty
// one.
#pragma once

#include "replication/configuration.h"
#include "sim/faults/fault_injector.h"

namespace firmdb::sim {

class MembershipOperator {
 public:
  /// `clients` has one for each site. The cluster needs ClusterOptions::spare_count.
  MembershipOperator(Cluster& cluster, FaultInjector& injector, std::vector<ClientProcess*> clients)
      : cluster_(cluster), injector_(injector), clients_(std::move(clients)) {}

  /// Changes begin before `end_time`, but may last beyond it.
  void start(WallTime end_time);
  /// True if no change is in progress, and the cluster file lists only voters.
  [[nodiscard]] bool is_idle() const { return !change_; }

 private:
  void schedule_change();
  void begin_change();
  void follow_change();
  [[nodiscard]] ReplicaSet get_listed_replicas() const {
    return cluster_.get_world().topology[shard_].get_replicas();
  }

  Cluster& cluster_;
  FaultInjector& injector_;
  std::vector<ClientProcess*> clients_;
  WallTime end_time_;
  ShardId shard_{};
  std::optional<replication::MembershipChange> change_;
  Future<std::optional<Error>> request_;
};

}  // namespace firmdb::sim
