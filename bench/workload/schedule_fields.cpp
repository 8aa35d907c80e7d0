#include <absl/algorithm/container.h>

#include "bench/workload/fields.h"

namespace firmdb::bench {
namespace {

void read_peers(TomlTable& table, SiteId site_count, Fault& fault) {
  if (const std::optional<TomlValue> peers = table.find_value("peers")) {
    fault.peers = read_sites(*peers, site_count);
  }
  if (!fault.peers.empty()) {
    return;
  }
  for (SiteId site = 0; site < site_count; ++site) {
    if (!fault.has_site(site)) {
      fault.peers.push_back(site);
    }
  }
}

void read_degradation(TomlTable& table, Fault& fault) {
  if (const std::optional<TomlValue> value = table.find_value("extra_rtt_ms")) {
    fault.extra_round_trip = value->get_milliseconds(0, config::kMaxRoundTripMs);
  }
  if (const std::optional<TomlValue> value = table.find_value("loss_ratio")) {
    fault.loss_ratio = value->get_number(0, 1);
  }
  if (const std::optional<TomlValue> value = table.find_value("bandwidth_mbps")) {
    fault.bandwidth_mbps = value->get_number(0, 1e6);
  }
}

void read_target(TomlTable& table, const Workload& workload, Fault& fault) {
  const bool affects_whole_sites =
      fault.kind == FaultKind::kPartition || fault.kind == FaultKind::kDegradeLink ||
      fault.kind == FaultKind::kFeedStall || fault.kind == FaultKind::kDestroy;
  if (affects_whole_sites && !table.find_value("target")) {
    return;
  }
  const TomlValue value = table.get_value("target");
  fault.target = value.get_enumerator<FaultTarget>({"leader", "coordinator", "follower", "all"});
  if (affects_whole_sites && fault.target != FaultTarget::kAll) {
    value.throw_error("must be \"all\" or absent, because this kind applies to whole sites");
  }
  if (fault.target == FaultTarget::kFollower && workload.cluster.replica_count == 1) {
    value.throw_error("cannot be \"follower\" when cluster.replicas is 1");
  }
}

void read_fault_parameters(TomlTable& table, SiteId site_count, Fault& fault) {
  constexpr double kMaxClockOffsetMs = 3650 * kMaxRunTimeMs;
  switch (fault.kind) {
    case FaultKind::kPause:
    case FaultKind::kKill:
    case FaultKind::kPowerLoss:
      break;
    case FaultKind::kPartition:
      read_peers(table, site_count, fault);
      fault.is_one_way = table.find_value("one_way") && table.get_value("one_way").get_boolean();
      break;
    case FaultKind::kDegradeLink:
      read_peers(table, site_count, fault);
      read_degradation(table, fault);
      break;
    case FaultKind::kFeedStall:
      fault.replay_multiplier = table.get_value("replay_multiplier").get_number(1, 1e6);
      break;
    case FaultKind::kClockStep:
      fault.clock_offset =
          table.get_value("offset_ms").get_milliseconds(-kMaxClockOffsetMs, kMaxClockOffsetMs);
      break;
    case FaultKind::kSlowDisk:
      fault.fsync_time = read_time(table, "fsync_ms");
      break;
    case FaultKind::kSlowCpu:
      fault.run_time = read_time(table, "run_ms", 0.1);
      fault.stop_time = read_time(table, "stop_ms", 0.1);
      break;
    case FaultKind::kDestroy:
      fault.backup_at = read_time(table, "backup_at_ms");
      if (fault.sites.size() != 1 || fault.backup_at >= fault.start ||
          fault.end - fault.start < std::chrono::seconds(1)) {
        table.get_value("kind").throw_error(
            "needs one site, a backup_at_ms before at_ms, and a duration_ms of at least 1000");
      }
      break;
    case FaultKind::kStalls:
      fault.run_time = read_time(table, "mean_run_ms", 0.1);
      fault.stall_time = read_time_range(table, "stall_ms", 0.1);
      break;
  }
}

/// A time in [0, duration_ms).
Duration read_start(const TomlValue& value, const Workload& workload) {
  const Duration start = value.get_milliseconds(0, kMaxRunTimeMs);
  if (start >= workload.duration) {
    value.throw_error("must be less than duration_ms");
  }
  return start;
}

}  // namespace

void read_phase(TomlTable& table, Workload& workload) {
  const TomlValue start = table.get_value("start_ms");
  Phase phase{.start = read_start(start, workload), .end = workload.duration};
  if (workload.phases.empty() ? phase.start != Duration{}
                              : phase.start <= workload.phases.back().start) {
    start.throw_error("must be 0 in the first phase and increase from phase to phase");
  }
  const std::vector<TomlValue> rates = table.get_value("rate_per_s").get_array(2);
  phase.start_rate_per_s = rates[0].get_number(0, kMaxRatePerS);
  phase.end_rate_per_s = rates[1].get_number(0, kMaxRatePerS);
  phase.batch_interval = table.get_value("batch_interval_ms").get_milliseconds(0, kMaxRunTimeMs);
  const TomlValue weights = table.get_value("class_weights");
  for (const TomlValue& weight : weights.get_array(workload.classes.size())) {
    phase.class_weights.push_back(weight.get_number(0, kMaxWeight));
  }
  if (absl::c_accumulate(phase.class_weights, 0.0) == 0) {
    weights.throw_error("must have a positive weight");
  }
  phase.hot_sites = read_sites(table.get_value("hot_sites"), workload.cluster.site_count);
  phase.hot_ratio = read_ratio(table, "hot_ratio");
  phase.check_rate_multiplier = table.get_value("check_rate_multiplier").get_number(0, 1e4);
  phase.is_calm = table.get_value("calm").get_boolean();
  if (!workload.phases.empty()) {
    workload.phases.back().end = phase.start;
  }
  workload.phases.push_back(std::move(phase));
}

void read_fault(TomlTable& table, Workload& workload) {
  Fault fault;
  fault.kind = std::apply(
      [&](auto... names) { return table.get_value("kind").get_enumerator<FaultKind>({names...}); },
      kFaultKindNames);
  fault.start = read_start(table.get_value("at_ms"), workload);
  fault.end = fault.start + table.get_value("duration_ms").get_milliseconds(0, kMaxRunTimeMs);
  const TomlValue sites = table.get_value("sites");
  fault.sites = read_sites(sites, workload.cluster.site_count);
  if (fault.sites.empty()) {
    sites.throw_error("must list at least one site");
  }
  read_target(table, workload, fault);
  read_fault_parameters(table, workload.cluster.site_count, fault);
  workload.faults.push_back(std::move(fault));
}

}  // namespace firmdb::bench
