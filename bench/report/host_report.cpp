#include "bench/report/host_report.h"

#include <fmt/format.h>

#include "bench/score/criteria.h"
#include "config/cluster_config.h"

namespace firmdb::bench {
namespace {

std::vector<NodeId> list_fault_targets(const checker::History& history, std::size_t fault_index) {
  std::vector<NodeId> nodes;
  for (const HostRecord& host : history.hosts) {
    for (const FaultTargetRecord& target : host.fault_targets) {
      if (target.fault_index == fault_index) {
        nodes.push_back(target.node);
      }
    }
  }
  std::ranges::sort(nodes);
  return nodes;
}

Json describe_fault_targets(const Workload& workload, const checker::History& history) {
  Json faults = Json::array();
  for (std::size_t index = 0; index < workload.faults.size(); ++index) {
    if (const Fault& fault = workload.faults[index]; fault.target != FaultTarget::kAll) {
      std::vector<std::string> nodes;
      std::ranges::transform(list_fault_targets(history, index), std::back_inserter(nodes),
                             config::format_node);
      faults.push_back({{"kind", kFaultKindNames[static_cast<std::size_t>(fault.kind)]},
                        {"at_ms", to_milliseconds(fault.start)},
                        {"nodes", nodes}});
    }
  }
  return faults;
}

}  // namespace

ClockSpread compute_clock_spread(const std::vector<HostRecord>& hosts) {
  std::vector<Duration> lower_bounds;
  std::vector<Duration> upper_bounds;
  std::vector<Duration> midpoints;
  for (const HostRecord& host : hosts) {
    for (const Interval& offset : host.clock_offsets) {
      lower_bounds.push_back(offset.begin);
      upper_bounds.push_back(offset.end);
      midpoints.push_back((offset.begin + offset.end) / 2);
    }
  }
  if (midpoints.empty()) {
    return {};
  }
  return {std::max(Duration{}, std::ranges::max(lower_bounds) - std::ranges::min(upper_bounds)),
          std::ranges::max(upper_bounds) - std::ranges::min(lower_bounds),
          std::ranges::max(midpoints) - std::ranges::min(midpoints)};
}

Json describe_deployment(const Workload& workload, const checker::History& history) {
  if (history.hosts.empty()) {
    return {};
  }
  Json hosts = Json::array();
  for (const HostRecord& host : history.hosts) {
    Json offsets = Json::array();
    for (const Interval& offset : host.clock_offsets) {
      offsets.push_back({to_milliseconds(offset.begin), to_milliseconds(offset.end)});
    }
    hosts.push_back({{"name", host.name},
                     {"clock_offsets_ms", offsets},
                     {"steal_s", to_milliseconds(host.steal_time) / 1000}});
  }
  const ClockSpread spread = compute_clock_spread(history.hosts);
  return {{"emulated_network", history.hosts.front().emulates_network},
          {"clock_spread_ms",
           {{"min", to_milliseconds(spread.minimum)},
            {"estimate", to_milliseconds(spread.estimate)},
            {"max", to_milliseconds(spread.maximum)}}},
          {"clock_tolerance_ms", to_milliseconds(history.clock_tolerance)},
          {"fault_targets", describe_fault_targets(workload, history)},
          {"hosts", hosts}};
}

std::vector<std::string> list_host_void_reasons(const Workload& workload,
                                                const checker::History& history) {
  std::vector<std::string> reasons;
  if (history.hosts.empty()) {
    return reasons;
  }
  if (const Duration spread = compute_clock_spread(history.hosts).minimum;
      spread > history.clock_tolerance) {
    reasons.push_back(
        fmt::format("the hosts' clocks differ by at least {} ms, above the tolerance of {} ms",
                    to_milliseconds(spread), to_milliseconds(history.clock_tolerance)));
  }
  // Each host resolves a target by itself, so during an election none or two may find one.
  for (std::size_t index = 0; index < workload.faults.size(); ++index) {
    const Fault& fault = workload.faults[index];
    const std::vector<NodeId> nodes = list_fault_targets(history, index);
    for (const SiteId site : fault.sites) {
      const auto node_count = std::ranges::count(nodes, site, &NodeId::site);
      const ShardIndex shard_count = workload.cluster.get_shard_count(site);
      if (fault.target != FaultTarget::kAll && node_count != shard_count) {
        reasons.push_back(fmt::format("the fault at {} ms hit {} replicas of site {} instead of {}",
                                      to_milliseconds(fault.start), node_count, site, shard_count));
      }
    }
  }
  return reasons;
}

}  // namespace firmdb::bench
