#include "bench/driver/fault_injector.h"

#include <absl/algorithm/container.h>
#include <pthread.h>
#include <sys/prctl.h>

#include "bench/driver/site_rebuild.h"
#include "bench/driver/stall_schedule.h"
#include "launcher/status_probe.h"

namespace firmdb::bench {
namespace {

/// Finding a leader takes a few round trips, so it starts this long before the fault.
constexpr Duration kResolutionTime = std::chrono::milliseconds(10);

/// Makes the calling thread's sleeps end on time. Without the privilege for real-time scheduling it
/// keeps its policy, and the report shows whether that was accurate enough.
void request_precise_wakeups() {
  ::prctl(PR_SET_TIMERSLACK, 1UL);
  const sched_param parameters{.sched_priority = 1};
  ::pthread_setschedparam(::pthread_self(), SCHED_FIFO, &parameters);
}

}  // namespace

FaultInjector::FaultInjector(const Trace& trace, const RunClock& clock,
                             launcher::LocalCluster& cluster, EmulatedFaults& emulated_faults)
    : trace_(trace), clock_(clock), cluster_(cluster), emulated_faults_(emulated_faults) {
  for (const Fault& fault : trace.workload.faults) {
    threads_.push_back(std::async(std::launch::async, [this, &fault] { return run_fault(fault); }));
  }
}

FaultInjector::~FaultInjector() {
  const std::scoped_lock lock(mutex_);
  is_cancelled_ = true;
  cancellation_.notify_all();
}

std::vector<Interval> FaultInjector::wait_for_faults() {
  std::vector<Interval> intervals;
  intervals.reserve(threads_.size());
  for (std::future<Interval>& thread : threads_) {
    intervals.push_back(thread.get());
  }
  return intervals;
}

Interval FaultInjector::rebuild_site(const Fault& fault) {
  SiteRebuild rebuild(cluster_, fault.sites.front(), get_fault_index(fault));
  if (sleep_until(fault.backup_at)) {
    rebuild.take_backup();
  }
  if (!sleep_until(fault.start)) {
    return {fault.start, fault.end};
  }
  const Duration started_at = clock_.get_time();
  rebuild.destroy_site();
  if (sleep_until(fault.end)) {
    RecoveryRecord record = rebuild.recover_site();
    const std::scoped_lock lock(mutex_);
    recoveries_.push_back(std::move(record));
  }
  return {started_at, clock_.get_time()};
}

Interval FaultInjector::run_fault(const Fault& fault) {
  if (fault.kind == FaultKind::kDestroy) {
    return rebuild_site(fault);
  }
  if (fault.kind == FaultKind::kFeedStall || !sleep_until(fault.start - kResolutionTime)) {
    return {fault.start, fault.end};
  }
  const std::vector<NodeId> nodes = resolve_targets(fault);
  if (nodes.empty() && fault.kind != FaultKind::kPartition &&
      fault.kind != FaultKind::kDegradeLink) {
    return {fault.start, fault.end};
  }
  record_targets(fault, nodes);
  sleep_until(fault.start);
  const Duration started_at = clock_.get_time();
  switch (fault.kind) {
    case FaultKind::kPause:
      pause_nodes_until(nodes, fault.end);
      break;
    case FaultKind::kKill:
      kill_nodes_until(nodes, fault.end);
      break;
    case FaultKind::kPowerLoss:
      // A frozen process keeps its sockets open, so peers get no reset. It never runs again, and
      // its unsynced writes are in its own memory, so the kill loses them.
      add_pause_count(nodes, 1);
      sleep_until(fault.end);
      kill_nodes_until(nodes, fault.end);
      add_pause_count(nodes, -1);
      break;
    case FaultKind::kSlowCpu:
      for (Duration time = fault.start + fault.run_time; time < fault.end && sleep_until(time);
           time += fault.stop_time + fault.run_time) {
        pause_nodes_until(nodes, std::min(time + fault.stop_time, fault.end));
      }
      sleep_until(fault.end);
      break;
    case FaultKind::kStalls:
      stall_nodes(fault, nodes);
      sleep_until(fault.end);
      break;
    default:
      emulated_faults_.add_fault(fault, nodes);
      sleep_until(fault.end);
      emulated_faults_.remove_fault(fault);
  }
  return {started_at, clock_.get_time()};
}

std::vector<NodeId> FaultInjector::resolve_targets(const Fault& fault) {
  std::vector<NodeId> nodes;
  if (fault.target == FaultTarget::kAll) {
    nodes = cluster_.get_local_nodes();
    std::erase_if(nodes, [&](NodeId node) {
      return !fault.has_site(cluster_.get_config().get_replica(node).location);
    });
    return nodes;
  }
  for (const ShardId shard : cluster_.get_config().list_shards()) {
    if (const std::optional<NodeId> node =
            fault.has_site(get_site(shard)) ? resolve_replica(fault.target, shard) : std::nullopt) {
      nodes.push_back(*node);
    }
  }
  return nodes;
}

// Only leaders coordinate, so kCoordinator is kLeader. During an election, the lowest-numbered live
// replica stands in for the leader, unless the replicas are on several hosts, which could disagree.
std::optional<NodeId> FaultInjector::resolve_replica(FaultTarget target, ShardId shard) {
  std::vector<NodeId> replicas = cluster_.get_processes().list_active_nodes();
  std::erase_if(replicas, [&](NodeId node) { return node.get_shard() != shard; });
  if (replicas.empty()) {
    return std::nullopt;
  }
  if (std::ranges::count(cluster_.get_local_nodes(), shard, &NodeId::get_shard) <
      std::ssize(cluster_.get_config().get_replicas(shard))) {
    return target == FaultTarget::kFollower
               ? resolve_distributed_follower(replicas)
               : cluster_.find_leader(get_site(shard), get_shard_index(shard));
  }
  const NodeId leader =
      cluster_.find_leader(get_site(shard), get_shard_index(shard)).value_or(replicas.front());
  if (target != FaultTarget::kFollower) {
    return leader;
  }
  std::erase(replicas, leader);
  return replicas.empty() ? std::nullopt : std::optional(replicas.front());
}

/// Returns the shard's lowest-numbered live follower, if it is one of this host's
/// `active_replicas`.
std::optional<NodeId> FaultInjector::resolve_distributed_follower(
    const std::vector<NodeId>& active_replicas) {
  std::vector<NodeId> candidates;
  for (NodeId node = make_node_id(active_replicas.back().get_shard(), 0);
       node <= active_replicas.back(); ++node.replica) {
    if (absl::c_linear_search(active_replicas, node) ||
        !absl::c_linear_search(cluster_.get_local_nodes(), node)) {
      candidates.push_back(node);
    }
  }
  for (const launcher::NodeReport& report : cluster_.get_status_probe().query_nodes(candidates)) {
    if (report.get_role() != "leader" && report.get_role() != "unreachable") {
      return absl::c_linear_search(active_replicas, report.node) ? std::optional(report.node)
                                                                 : std::nullopt;
    }
  }
  return std::nullopt;
}

void FaultInjector::record_targets(const Fault& fault, const std::vector<NodeId>& nodes) {
  const std::scoped_lock lock(mutex_);
  for (const NodeId node : nodes) {
    targets_.push_back({get_fault_index(fault), node});
  }
}

std::uint32_t FaultInjector::get_fault_index(const Fault& fault) const {
  return static_cast<std::uint32_t>(&fault - trace_.workload.faults.data());
}

void FaultInjector::pause_nodes_until(const std::vector<NodeId>& nodes, Duration time) {
  add_pause_count(nodes, 1);
  sleep_until(time);
  add_pause_count(nodes, -1);
}

void FaultInjector::kill_nodes_until(const std::vector<NodeId>& nodes, Duration time) {
  launcher::NodeProcesses& processes = cluster_.get_processes();
  std::unique_lock lock(mutex_);
  for (const NodeId node : nodes) {
    ++nodes_[node].kill_count;
  }
  lock.unlock();
  processes.kill_nodes(nodes);
  sleep_until(time);
  lock.lock();
  for (const NodeId node : nodes) {
    if (--nodes_[node].kill_count == 0) {
      processes.start_node(node);
    }
    if (nodes_[node].pause_count > 0) {
      processes.pause_node(node);
    }
  }
}

void FaultInjector::stall_nodes(const Fault& fault, const std::vector<NodeId>& nodes) {
  request_precise_wakeups();
  std::vector<StallSchedule> schedules;
  schedules.reserve(nodes.size());
  for (const NodeId node : nodes) {
    schedules.emplace_back(trace_.seed, get_fault_index(fault), fault, node);
  }
  const std::vector<Freeze> freezes =
      run_stalls(std::move(schedules),
                 {.sleep_until = [&](Duration time) { return sleep_until(time); },
                  .get_time = [&] { return clock_.get_time(); },
                  .set_frozen =
                      [&](std::size_t index, bool is_frozen) {
                        cluster_.get_processes().add_stall_count(nodes[index], is_frozen ? 1 : -1);
                      }});
  const std::scoped_lock lock(mutex_);
  stalls_.process_time += std::ssize(nodes) * (fault.end - fault.start);
  stalls_.freezes.insert(stalls_.freezes.end(), freezes.begin(), freezes.end());
}

void FaultInjector::add_pause_count(const std::vector<NodeId>& nodes, int delta) {
  const std::scoped_lock lock(mutex_);
  for (const NodeId node : nodes) {
    nodes_[node].pause_count += delta;
    if (nodes_[node].pause_count > 0) {
      cluster_.get_processes().pause_node(node);
    } else {
      cluster_.get_processes().resume_node(node);
    }
  }
}

bool FaultInjector::sleep_until(Duration time) {
  std::unique_lock lock(mutex_);
  return !cancellation_.wait_until(lock, clock_.to_steady_time(time),
                                   [&] { return is_cancelled_; });
}

}  // namespace firmdb::bench
