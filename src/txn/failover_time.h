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

  /// `home` is the shard of `port`.
  ShardDelays(const site::LeaderPort& port, ShardId home);
  /// Ignores a `shard` that is not in the topology.
  void add_shard(const site::LeaderPort& port, ShardId shard);
  /// For a transaction whose client can answer by itself if a leader fails.
  void ignore_failovers() { failover_time = reserved_time = {}; }
  [[nodiscard]] bool spans_sites() const { return replica_round_trip > Duration(); }
};

/// See protocol::LeaderInfo::min_timeout.
Duration estimate_min_timeout(const site::NodeContext& node, const site::SiteRouter& router);

}  // namespace firmdb::txn
