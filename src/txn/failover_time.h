// Estimates how long a shard is unavailable after its leader fails (docs/transactions.md).
#pragma once

#include "site/leader_port.h"

namespace firmdb::txn {

/// The largest delays among the shards of some sites.
struct ShardDelays {
  /// Between two replicas; 0 unless a shard spans sites.
  Duration replica_round_trip{};
  /// From a leader's failure until its successor serves; 0 without a second replica.
  Duration failover_time{};
  /// `failover_time` times EngineOptions::reserved_failover_count.
  Duration reserved_time{};
  /// A log write, also if the leader's nearest replicas have failed.
  Duration write_time{};
  /// From home's leader to its farthest follower, one way; 0 unless home spans sites.
  Duration successor_delay{};
  /// The leader of one of them has recurring stalls that outlast an election timeout.
  bool has_recurring_stalls = false;

  ShardDelays() = default;
  /// `home` is the shard of `port`.
  ShardDelays(const site::LeaderPort& port, ShardId home);
  /// Ignores a `shard` that is not in the topology.
  void add_shard(const site::LeaderPort& port, ShardId shard);
  /// Adds the shards of `other`, which has the same home.
  void merge(const ShardDelays& other) {
    replica_round_trip = std::max(replica_round_trip, other.replica_round_trip);
    failover_time = std::max(failover_time, other.failover_time);
    reserved_time = std::max(reserved_time, other.reserved_time);
    write_time = std::max(write_time, other.write_time);
    has_recurring_stalls = has_recurring_stalls || other.has_recurring_stalls;
  }
  /// For a transaction whose client can answer by itself if a leader fails.
  void ignore_failovers() { failover_time = reserved_time = {}; }
  [[nodiscard]] bool spans_sites() const { return replica_round_trip > Duration(); }
};

/// See protocol::LeaderInfo::min_timeout.
Duration estimate_min_timeout(const site::NodeContext& node, const site::SiteRouter& router);

}  // namespace firmdb::txn
