// Injects faults that repair themselves after a duration, and logs them. Faults may overlap.
#pragma once

#include <map>
#include <vector>

#include "sim/faults/fault_log.h"
#include "sim/faults/stalls.h"
#include "sim/runtime/cluster.h"

namespace firmdb::sim {

/// A repaired node counts as faulty for this long, while it reconnects and catches up.
inline constexpr Duration kRecoveryAllowance = 250ms;
inline constexpr std::string_view kClockStepFault = "clock_step";

/// Must not be called from inside an actor.
class FaultInjector {
 public:
  using Nodes = std::vector<Node*>;

  explicit FaultInjector(Cluster& cluster)
      : cluster_(cluster),
        log_(cluster.get_site_count(), cluster.get_options().replica_count,
             cluster.get_options().shard_counts) {}

  void pause_nodes(const Nodes& nodes, Duration duration);
  void kill_nodes(const Nodes& nodes, Duration duration);
  void cut_power(const Nodes& nodes, Duration duration);
  /// Restarts `node` on `image`: an empty disk or an old copy.
  void replace_disk(Node& node, DiskImage image, Duration duration);
  /// The repair restarts the node.
  void fail_disk(Node& node, Duration duration);
  void slow_disks(const Nodes& nodes, Duration extra_sync_delay, Duration duration);
  void slow_cpus(const Nodes& nodes, Duration extra_work_cost, Duration duration);
  /// Alternately pauses `node` for `pause_duration` and runs it for `run_duration`.
  void pause_periodically(Node& node, Duration pause_duration, Duration run_duration,
                          Duration duration);
  /// Each of `nodes` stalls independently.
  void stall_nodes(const Nodes& nodes, const StallPattern& pattern, Duration duration);
  /// Each node's step, and its correction, is late by a random time up to `max_skew`.
  void step_clocks(const Nodes& nodes, Duration step, Duration duration, Duration max_skew = {});
  /// Cuts `node` off from the other nodes, and from clients if `includes_clients`.
  void isolate_node(Node& node, Direction direction, bool includes_clients, Duration duration);
  /// Cuts `node` off from the other replicas of its shard only.
  void isolate_from_replicas(Node& node, Duration duration);
  /// Cuts the nodes and clients at `locations` off from all others.
  void isolate_sites(const std::vector<SiteId>& locations, Direction direction, Duration duration);
  /// Cuts only the links between `location` and each of `peers`.
  void cut_links(SiteId location, const std::vector<SiteId>& peers, Direction direction,
                 Duration duration);
  /// Impairs both directions between two sites.
  void degrade_link(SiteId first, SiteId second, double loss_ratio, Duration max_extra_delay,
                    Duration duration);
  void transfer_leadership(Node& node);
  /// Logs that the leader `node` may hand over within `duration`, because it is being removed.
  void expect_handover(Node& node, Duration duration) {
    log_fault("leader_removal", {&node}, duration);
  }
  void reset_sessions(Node& node);

  [[nodiscard]] const FaultLog& get_log() const { return log_; }
  /// The time by which every fault so far is repaired.
  [[nodiscard]] WallTime get_repair_time() const { return repair_time_; }

 private:
  using NodeAction = std::function<void(Node&)>;

  FaultRecord& log_fault(std::string_view name, const Nodes& nodes, Duration duration,
                         std::vector<SiteId> locations = {});
  FaultRecord& inject_node_fault(std::string_view name, const Nodes& nodes, Duration duration,
                                 const NodeAction& inject, const NodeAction& repair);
  void watch_leadership(Node& node, WallTime repair_time, FaultRecord& record);
  void watch_step_down(Node& leader, FaultRecord& record);
  /// Injects and logs `cut`, which depends only on the hosts' locations.
  void inject_link_cut(std::string_view name, const LinkFault& cut, Duration duration);
  /// Adds to `record` what `cut` separates, whichever replicas lead until `repair_time`.
  void watch_link_cut(const LinkFault& cut, WallTime repair_time, FaultRecord& record);
  void inject_link_fault(LinkFault fault, Duration duration);
  void stop_nodes(std::string_view name, const Nodes& nodes, bool is_power_loss, Duration duration);

  Cluster& cluster_;
  FaultLog log_;
  /// Number of unrepaired faults that keep each node stopped.
  std::map<NodeId, int> stop_counts_;
  WallTime repair_time_;
  /// The number of nodes that stall_nodes() was called for.
  std::uint64_t stall_count_ = 0;
};

}  // namespace firmdb::sim
