// Draws faults at random, biased toward leaders and toward the instants at which they send commit
// protocol messages.
#pragma once

#include <limits>
#include <map>
#include <set>

#include "sim/faults/fault_injector.h"

namespace firmdb::sim {

enum class FaultKind : std::uint8_t {
  kPause,
  kKill,
  kPowerLoss,
  kEmptyDisk,
  kOldDisk,
  kFailedDisk,
  kSlowDisk,
  kSlowCpu,
  kPeriodicPause,
  kClockStep,
  kNodePartition,
  kReplicaPartition,
  kLeadershipTransfer,
  kSessionReset,
  // The remaining kinds affect whole sites.
  kSitePause,
  kSitePowerLoss,
  kSiteSlowDisk,
  kSiteStalls,
  kSiteClockStep,
  kSitePartition,
  kLinkCut,
  kDegradedLink,
  kClusterClockStep,
  kClusterPowerLoss,
  kMaxValue = kClusterPowerLoss,
};

struct FaultGeneratorOptions {
  /// Drawn uniformly. Empty: no faults.
  std::vector<FaultKind> kinds;
  Duration mean_interval = 200ms;
  /// From the start to the first interval.
  Duration start_delay{};
  Duration max_duration = 300ms;
  int max_count = std::numeric_limits<int>::max();
};

class FaultGenerator {
 public:
  FaultGenerator(Cluster& cluster, FaultInjector& injector, FaultGeneratorOptions options);

  /// Faults begin before `end_time`, but may last beyond it.
  void start(WallTime end_time);

 private:
  using ReplicaSets = std::map<ShardId, std::set<ReplicaIndex>>;

  void schedule_next_fault();
  void on_message_sent(const Host& sender, ByteView message);
  Node& draw_node();
  /// Returns `node`, or the nodes of its machine: the same replica of each of its site's shards.
  FaultInjector::Nodes draw_failing_nodes(Node& node);
  void inject_fault(Node& node);
  void inject_node_fault(FaultKind kind, const FaultInjector::Nodes& nodes, Duration duration);
  void inject_site_fault(FaultKind kind, SiteId location, Duration duration);
  void lose_disk(Node& node, DiskImage image, Duration duration);
  void step_machine_clock(const FaultInjector::Nodes& nodes, Duration duration);
  /// Steps all of `nodes` by one random amount, within a few milliseconds of each other.
  void step_clocks(const FaultInjector::Nodes& nodes, Duration duration);
  /// Returns false if adding `node` would make its shard's set a majority.
  bool add_to_minority(ReplicaSets& sets, NodeId node) const;
  Direction draw_direction();

  Cluster& cluster_;
  Random& random_;
  FaultInjector& injector_;
  FaultGeneratorOptions options_;
  WallTime end_time_;
  int fault_count_ = 0;
  SiteId last_site_ = 0;
  /// The next fault strikes the sender of the next site message of this type.
  std::optional<std::uint8_t> trigger_message_type_;
  std::set<std::uint8_t> seen_message_types_;
  std::map<NodeId, DiskImage> disk_copies_;
  /// The replicas that have lost data, and those whose clock has stepped by hours.
  ReplicaSets damaged_replicas_;
  ReplicaSets stepped_replicas_;
};

}  // namespace firmdb::sim
