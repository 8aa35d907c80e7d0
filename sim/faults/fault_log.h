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
  /// The shards whose leaders could not exchange messages directly, with the lower site first.
  std::set<std::pair<SiteId, SiteId>> cut_pairs;
  /// The shards that one of `nodes` led during the fault.
  std::set<SiteId> leader_sites;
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
  FaultLog(SiteId site_count, ReplicaIndex replica_count)
      : site_count_(site_count), replica_count_(replica_count) {}

  /// The reference stays valid as long as the log.
  FaultRecord& add_record(FaultRecord record) { return records_.emplace_back(std::move(record)); }

  [[nodiscard]] bool is_node_faulty(NodeId node, TimeWindow window) const;
  [[nodiscard]] int count_faulty_replicas(SiteId site, TimeWindow window) const;
  /// True if a majority of the shard has no fault throughout `window`, and the site's clients can
  /// reach it.
  [[nodiscard]] bool is_site_available(SiteId site, TimeWindow window) const;
  /// True if both sites are available, and exchange messages in both directions throughout
  /// `window`, directly or through one available site.
  [[nodiscard]] bool has_path(SiteId first, SiteId second, TimeWindow window) const;
  [[nodiscard]] std::vector<const FaultRecord*> list_faults(TimeWindow window) const;

 private:
  SiteId site_count_;
  ReplicaIndex replica_count_;
  std::deque<FaultRecord> records_;
};

}  // namespace firmdb::sim
