// The injected faults, from which the checkers derive when the timing promises apply.
#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "base/actor.h"

namespace firmdb::sim {

struct FaultRecord {
  std::string name;
  WallTime begin;
  /// When the fault is repaired, plus the time that the nodes are allowed for recovery.
  WallTime end;
  std::vector<NodeId> nodes;
  /// Sites that are stopped or cut off together with their clients.
  std::vector<SiteId> locations;
  /// The shards whose leaders could not exchange messages directly, with the lower id first.
  std::set<std::pair<ShardId, ShardId>> cut_pairs;
  /// The sites of the shards that one of `nodes` led during the fault.
  std::set<SiteId> leader_sites;
  /// A healthy leader has stepped down while this fault and others took its majority.
  bool has_deposed_leader = false;
  /// `name`, the repair time and `nodes`, with "*" after each leader.
  std::string description;
  /// For a clock step: when it or its correction moves the clocks forward.
  std::optional<WallTime> forward_step_at;
  Duration forward_step{};
};

struct TimeWindow {
  WallTime begin;
  WallTime end;
};

class FaultLog {
 public:
  /// `shard_counts` is as in ClusterOptions.
  FaultLog(SiteId site_count, ReplicaIndex replica_count,
           const std::vector<ShardIndex>& shard_counts = {});

  /// The reference stays valid as long as the log.
  FaultRecord& add_record(FaultRecord record) { return records_.emplace_back(std::move(record)); }

  [[nodiscard]] bool is_node_faulty(NodeId node, TimeWindow window) const;
  [[nodiscard]] int count_faulty_replicas(ShardId shard, TimeWindow window) const;
  /// True if a majority of the shard has no fault throughout `window`, and the site's clients can
  /// reach it.
  [[nodiscard]] bool is_shard_available(ShardId shard, TimeWindow window) const;
  /// The same for all of its shards.
  [[nodiscard]] bool is_site_available(SiteId site, TimeWindow window) const;
  /// True if both shards are available, and exchange messages in both directions throughout
  /// `window`, directly or through an available shard of a third site.
  [[nodiscard]] bool has_path(ShardId first, ShardId second, TimeWindow window) const;
  [[nodiscard]] const std::vector<ShardId>& get_shards() const { return shards_; }
  [[nodiscard]] std::vector<const FaultRecord*> list_faults(TimeWindow window) const;

 private:
  std::vector<ShardId> shards_;
  ReplicaIndex replica_count_;
  std::deque<FaultRecord> records_;
};

}  // namespace firmdb::sim
