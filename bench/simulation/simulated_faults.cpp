#include "bench/simulation/simulated_faults.h"

namespace firmdb::bench {
namespace {

sim::FaultInjector::Nodes select_targets(sim::Cluster& cluster, const Fault& fault) {
  sim::FaultInjector::Nodes targets;
  for (const SiteId site : fault.sites) {
    if (fault.target == FaultTarget::kAll) {
      std::ranges::copy(cluster.list_nodes_at(site), std::back_inserter(targets));
      continue;
    }
    for (ShardIndex index = 0; index < cluster.get_world().topology.get_shard_count(site);
         ++index) {
      const sim::Node* leader = cluster.find_leader(site, index);
      for (sim::Node* node : cluster.list_replicas(site, index)) {
        if (leader == nullptr || (node == leader) != (fault.target == FaultTarget::kFollower)) {
          targets.push_back(node);
          break;
        }
      }
    }
  }
  return targets;
}

void inject_link_fault(sim::Cluster& cluster, const Fault& fault) {
  sim::LinkFault link_fault{[fault](const sim::Host& sender, const sim::Host& receiver) {
    return fault.is_one_way ? fault.has_directed_link(sender.location, receiver.location)
                            : fault.has_link(sender.location, receiver.location);
  }};
  if (fault.kind == FaultKind::kDegradeLink) {
    link_fault.loss_ratio = fault.loss_ratio.value_or(0);
    link_fault.queue_delay = fault.extra_round_trip / 2;
  }
  sim::Links& links = cluster.get_world().links;
  cluster.get_scheduler().schedule_after(
      fault.end - fault.start,
      [&links, id = links.add_fault(std::move(link_fault))] { links.remove_fault(id); });
}

}  // namespace

void inject_simulated_fault(sim::Cluster& cluster, sim::FaultInjector& injector,
                            const Fault& fault) {
  const sim::FaultInjector::Nodes targets = select_targets(cluster, fault);
  const Duration duration = fault.end - fault.start;
  switch (fault.kind) {
    case FaultKind::kPause:
      return injector.pause_nodes(targets, duration);
    case FaultKind::kKill:
      return injector.kill_nodes(targets, duration);
    case FaultKind::kPowerLoss:
      return injector.cut_power(targets, duration);
    case FaultKind::kDestroy:
      throw std::runtime_error("a `destroy` fault needs real processes");
    case FaultKind::kPartition:
    case FaultKind::kDegradeLink:
      return inject_link_fault(cluster, fault);
    case FaultKind::kClockStep:
      return injector.step_clocks(targets, fault.clock_offset, duration);
    case FaultKind::kSlowDisk:
      return injector.slow_disks(targets, fault.fsync_time, duration);
    case FaultKind::kSlowCpu:
      for (sim::Node* node : targets) {
        injector.pause_periodically(*node, fault.stop_time, fault.run_time, duration);
      }
      return;
    case FaultKind::kStalls:
      return injector.stall_nodes(
          targets, {fault.run_time, fault.stall_time.min, fault.stall_time.max}, duration);
    case FaultKind::kFeedStall:
      return;
  }
}

}  // namespace firmdb::bench
