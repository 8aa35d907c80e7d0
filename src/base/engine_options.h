// What a shard knows about the cluster, and its tunable policies.
#pragma once

#include <optional>
#include <vector>

#include "base/replica_set.h"

namespace firmdb {

struct ShardTopology {
  /// The site at which each replica of this shard is located, by ReplicaIndex.
  std::vector<SiteId> replica_locations;
  /// Other sites' shards to keep sessions with before any transaction needs them, nearest first.
  /// The witnesses are chosen among these and the shards in use, so it has at least two entries if
  /// possible.
  std::vector<ShardId> neighbors;
  /// The indexes of `replica_locations` that have no replica.
  ReplicaSet removed_replicas;
  /// The shard exists to order the catalog, so it is no witness and runs no timer rule.
  bool is_control = false;

  /// The replicas that the cluster file lists. The shard's log says which of them vote.
  [[nodiscard]] ReplicaSet get_replicas() const {
    return make_replica_range(replica_locations.size()) - removed_replicas;
  }
  [[nodiscard]] ReplicaSet list_replicas_at(SiteId location) const {
    ReplicaSet replicas;
    for (const ReplicaIndex replica : get_replicas()) {
      replicas.assign(replica, replica_locations[replica] == location);
    }
    return replicas;
  }
  /// The most of `replicas` that share a location.
  [[nodiscard]] std::size_t count_colocated(ReplicaSet replicas) const {
    std::size_t count = 0;
    for (const ReplicaIndex replica : replicas& get_replicas()) {
      count = std::max(count, (list_replicas_at(replica_locations[replica]) & replicas).size());
    }
    return count;
  }
};

using Topology = ShardVector<ShardTopology>;

/// Gives each shard all shards of the sites in `site_neighbors[site]` as neighbors.
inline void add_neighbors(Topology& topology,
                          const std::vector<std::vector<SiteId>>& site_neighbors) {
  for (const ShardId shard : topology.list_shards()) {
    for (const SiteId site : site_neighbors[get_site(shard)]) {
      std::ranges::copy(topology.list_site_shards(site),
                        std::back_inserter(topology[shard].neighbors));
    }
  }
}

enum class SchedulingPolicy : std::uint8_t { kCriticality, kEarliestDeadline, kFifo };

/// The [engine] table of the cluster file.
struct EngineOptions {
  /// Bound on the error of a majority of each shard's wall clocks.
  Duration max_clock_error = std::chrono::milliseconds(2);
  /// Memory for each site's most recent outcomes and changes.
  std::size_t outcome_retention_bytes = std::size_t{24} << 20U;
  std::size_t change_retention_bytes = std::size_t{8} << 20U;
  /// Memory for the older records of each of those streams that a cursor has not acknowledged.
  std::size_t cursor_retention_bytes = std::size_t{16} << 20U;
  /// Memory for the recent commits between shards, from which a recovery reports the lost ones.
  std::size_t ledger_retention_bytes = std::size_t{16} << 20U;
  /// Firings at or above this criticality enter the event log. It is off by default, because only
  /// the operator knows which classes are protection; set it to the lowest: journal/event-log.md.
  std::optional<Criticality> event_log_criticality;
  /// The bounds of each of a site's two event logs.
  std::size_t event_retention_bytes = std::size_t{64} << 20U;
  std::chrono::seconds event_retention = std::chrono::days(400);
  /// Memory for each site's rows, which site::MemoryLimit enforces. nullopt is unlimited, and a
  /// node replaces it by server::derive_row_memory_limit().
  std::optional<std::size_t> row_memory_limit_bytes;
  /// False runs every update as a locking read and a write (plain 2PL-HP). It gains nothing on
  /// busy rows and exists for comparison: journal/intents.md.
  bool use_intents = true;
  /// The other policies ignore criticality, so they break promise P5. They exist for comparison:
  /// journal/overload-control.md.
  SchedulingPolicy scheduling_policy = SchedulingPolicy::kCriticality;
  /// The number of consecutive failovers for which every deadline reserves time. Each one raises
  /// the minimum deadline by one failover time. With 0, a failover can make answers late, which
  /// suits `nearest_sites` with short deadlines: journal/recovery-time.md.
  unsigned reserved_failover_count = 1;
  /// A replica that has this many clients refuses further ones.
  std::uint16_t max_client_count = 8192;
};

}  // namespace firmdb
