// Injects a workload's [[faults]] into a local cluster. A feed stall is part of the trace instead.
// On several hosts, each injects every fault into its own nodes and its own end of the links.
#pragma once

#include <condition_variable>
#include <future>
#include <map>
#include <mutex>

#include "bench/driver/emulated_faults.h"
#include "bench/driver/run_clock.h"
#include "bench/record/site_record.h"
#include "launcher/local_cluster.h"

namespace firmdb::bench {

/// Runs each fault on its own thread, so that a slow restart delays no other fault. The references
/// must outlive the injector.
class FaultInjector {
 public:
  FaultInjector(const Trace& trace, const RunClock& clock, launcher::LocalCluster& cluster,
                EmulatedFaults& emulated_faults);
  FaultInjector(const FaultInjector&) = delete;
  FaultInjector& operator=(const FaultInjector&) = delete;
  /// Ends the faults that are in force and skips the others.
  ~FaultInjector();

  /// Waits for every fault to end, and returns when each was in force. Throws std::runtime_error if
  /// one could not be injected.
  std::vector<Interval> wait_for_faults();
  /// These three are complete once wait_for_faults() has returned.
  [[nodiscard]] const std::vector<RecoveryRecord>& get_recoveries() const { return recoveries_; }
  [[nodiscard]] const StallRecord& get_stalls() const { return stalls_; }
  [[nodiscard]] const std::vector<FaultTargetRecord>& get_targets() const { return targets_; }

 private:
  /// Overlapping faults share a node, so it recovers when the last of them ends.
  struct NodeState {
    int pause_count = 0;
    int kill_count = 0;
  };

  Interval run_fault(const Fault& fault);
  Interval rebuild_site(const Fault& fault);
  std::vector<NodeId> resolve_targets(const Fault& fault);
  std::optional<NodeId> resolve_replica(FaultTarget target, ShardId shard);
  std::optional<NodeId> resolve_distributed_follower(const std::vector<NodeId>& active_replicas);
  void record_targets(const Fault& fault, const std::vector<NodeId>& nodes);
  [[nodiscard]] std::uint32_t get_fault_index(const Fault& fault) const;
  void pause_nodes_until(const std::vector<NodeId>& nodes, Duration time);
  void kill_nodes_until(const std::vector<NodeId>& nodes, Duration time);
  void stall_nodes(const Fault& fault, const std::vector<NodeId>& nodes);
  void add_pause_count(const std::vector<NodeId>& nodes, int delta);
  /// Returns false at once if the injector is being destroyed.
  bool sleep_until(Duration time);

  const Trace& trace_;
  RunClock clock_;
  launcher::LocalCluster& cluster_;
  EmulatedFaults& emulated_faults_;
  std::mutex mutex_;
  std::condition_variable cancellation_;
  bool is_cancelled_ = false;
  std::map<NodeId, NodeState> nodes_;
  StallRecord stalls_;
  std::vector<RecoveryRecord> recoveries_;
  std::vector<FaultTargetRecord> targets_;
  std::vector<std::future<Interval>> threads_;
};

}  // namespace firmdb::bench
