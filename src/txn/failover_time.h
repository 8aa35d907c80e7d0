// Estimates how long a shard is unavailable after its leader fails (docs/transactions.md).
#pragma once

#include "site/leader_context.h"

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

  ShardDelays(const site::LeaderContext& context, SiteId site) { add_site(context, site); }
  /// Ignores a `site` that is not in the topology.
  void add_site(const site::LeaderContext& context, SiteId site);
  [[nodiscard]] bool spans_sites() const { return replica_round_trip > Duration(); }
};

/// See protocol::LeaderInfo::min_timeout.
Duration estimate_min_timeout(const site::NodeContext& node, const site::SiteRouter& router);

}  // namespace firmdb::txn
