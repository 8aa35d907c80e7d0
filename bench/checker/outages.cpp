#include "bench/checker/outages.h"

#include <algorithm>
#include <set>
#include <span>

namespace firmdb::checker {
namespace {

using bench::Fault;
using bench::FaultKind;

bool restarts_processes(const Fault* fault) {
  return fault->kind == FaultKind::kKill || fault->kind == FaultKind::kPowerLoss;
}

/// The cluster during a period in which no fault starts or ends.
struct FaultState {
  const bench::Trace& trace;
  std::vector<const Fault*> active_faults;

  /// Counts the faults that stop every process at `site`, or those that stop one of its replicas.
  [[nodiscard]] std::ptrdiff_t count_stops(SiteId site, bool is_whole_site) const {
    return std::ranges::count_if(active_faults, [&](const Fault* fault) {
      return (fault->kind == FaultKind::kPause || restarts_processes(fault)) &&
             fault->has_site(site) && (fault->target == bench::FaultTarget::kAll) == is_whole_site;
    });
  }

  [[nodiscard]] bool reaches_location(SiteId origin, SiteId location) const {
    return count_stops(location, true) == 0 &&
           std::ranges::none_of(active_faults, [&](const Fault* fault) {
             return fault->kind == FaultKind::kPartition && origin != location &&
                    fault->has_link(origin, location);
           });
  }

  [[nodiscard]] bool reaches_majority(SiteId origin, SiteId shard) const {
    const std::vector<SiteId> locations = bench::get_replica_locations(trace, shard);
    const std::ptrdiff_t reachable_count = std::ranges::count_if(
        locations, [&](SiteId location) { return reaches_location(origin, location); });
    return 2 * (reachable_count - count_stops(shard, false)) > std::ssize(locations);
  }

  /// A shard whose replicas are all at home decides with one of its two nearest sites.
  [[nodiscard]] bool can_decide(SiteId origin) const {
    const std::vector<SiteId>& nearest = trace.sites[origin].nearest_sites;
    const std::span witnesses(nearest.data(), std::min<std::size_t>(2, nearest.size()));
    return reaches_location(origin, origin) && reaches_majority(origin, origin) &&
           (trace.workload.cluster.spans_sites || witnesses.empty() ||
            std::ranges::any_of(witnesses,
                                [&](SiteId witness) { return reaches_majority(origin, witness); }));
  }
};

Duration find_restart_end(const bench::SiteRecord& record, Duration repaired_at) {
  Duration end = repaired_at + kResolutionTimeout;
  const auto find_first_commit = [&](const auto& records) {
    for (const auto& entry : records) {
      if (entry.answer.status == Status::kCommitted && entry.answer.decided_at > repaired_at) {
        end = std::clamp(entry.answer.answered_at, repaired_at, end);
      }
    }
  };
  find_first_commit(record.checks);
  find_first_commit(record.firing_checks);
  return end;
}

}  // namespace

std::vector<Outage> list_outages(const bench::Trace& trace, const History& history, SiteId origin) {
  const std::vector<Fault>& faults = trace.workload.faults;
  std::vector<bench::Interval> intervals = history.fault_intervals;
  std::set<Duration> boundaries;
  for (std::size_t index = 0; index < faults.size(); ++index) {
    if (index == intervals.size()) {
      intervals.push_back({faults[index].start, faults[index].end});
    }
    boundaries.insert({intervals[index].begin, intervals[index].end});
  }

  std::vector<Outage> outages;
  Duration began_at = Duration::max();
  bool needs_restart = false;
  for (const Duration time : boundaries) {
    FaultState state{trace};
    for (std::size_t index = 0; index < faults.size(); ++index) {
      if (intervals[index].begin <= time && time < intervals[index].end) {
        state.active_faults.push_back(&faults[index]);
      }
    }
    if (!state.can_decide(origin)) {
      began_at = std::min(began_at, time);
      needs_restart |= std::ranges::any_of(state.active_faults, restarts_processes);
    } else if (began_at < time) {
      outages.push_back(
          {{began_at, needs_restart ? find_restart_end(history.sites[origin], time) : time}, time});
      began_at = Duration::max();
      needs_restart = false;
    }
  }
  return outages;
}

}  // namespace firmdb::checker
