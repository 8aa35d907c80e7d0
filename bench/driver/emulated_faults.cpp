#include "bench/driver/emulated_faults.h"

#include <absl/algorithm/container.h>

#include "bench/score/criteria.h"

namespace firmdb::bench {

EmulatedFaults::EmulatedFaults(const Trace& trace, std::shared_ptr<net::LinkEmulation> emulation,
                               bool skews_clocks)
    : trace_(trace),
      emulation_(std::move(emulation)),
      max_clock_skew_(skews_clocks ? trace.workload.cluster.clock_skew : Duration{}) {
  apply_conditions();
}

void EmulatedFaults::add_fault(const Fault& fault, std::vector<NodeId> nodes) {
  const std::scoped_lock lock(mutex_);
  active_faults_[&fault] = std::move(nodes);
  apply_conditions();
}

void EmulatedFaults::remove_fault(const Fault& fault) {
  const std::scoped_lock lock(mutex_);
  active_faults_.erase(&fault);
  apply_conditions();
}

void EmulatedFaults::apply_conditions() const {
  const ClusterSpec& cluster = trace_.workload.cluster;
  for (SiteId site = 0; site < cluster.site_count; ++site) {
    for (std::size_t index = 0; index < cluster.get_node_count(site); ++index) {
      apply_node_conditions(cluster.get_node(site, index));
    }
    for (const SiteId peer : trace_.sites[site].nearest_sites) {
      apply_link_conditions(site, peer);
    }
  }
}

void EmulatedFaults::apply_node_conditions(NodeId node) const {
  const ClusterSpec& cluster = trace_.workload.cluster;
  Duration clock_offset =
      Random(trace_.seed, Stream::kClockSkew, to_number(node.get_shard()), node.replica)
          .draw_uniform(Range<Duration>{-max_clock_skew_, max_clock_skew_});
  Duration fsync_time = cluster.fsync_time;
  for (const auto& [fault, nodes] : active_faults_) {
    if (absl::c_linear_search(nodes, node)) {
      clock_offset += fault->clock_offset;
      fsync_time = fault->kind == FaultKind::kSlowDisk ? fault->fsync_time : fsync_time;
    }
  }
  emulation_->set_clock_offset(node, clock_offset);
  emulation_->set_min_sync_time(node, fsync_time);
}

void EmulatedFaults::apply_link_conditions(SiteId from, SiteId to) const {
  bool is_partitioned = false;
  net::LinkDegradation degradation;
  for (const auto& [fault, nodes] : active_faults_) {
    if (!fault->has_link(from, to)) {
      continue;
    }
    if (fault->kind == FaultKind::kPartition &&
        (!fault->is_one_way || fault->has_directed_link(from, to))) {
      is_partitioned = true;
    }
    degradation.extra_rtt_ms += to_milliseconds(fault->extra_round_trip);
    if (fault->loss_ratio) {
      degradation.loss_ratio = fault->loss_ratio;
    }
    if (fault->bandwidth_mbps) {
      degradation.bandwidth_mbps = fault->bandwidth_mbps;
    }
  }
  emulation_->set_partitioned(from, to, is_partitioned);
  emulation_->set_degradation(from, to, degradation);
}

}  // namespace firmdb::bench
