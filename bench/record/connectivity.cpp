#include "bench/record/connectivity.h"

#include <algorithm>
#include <set>

namespace firmdb::bench {
namespace {

using FaultList = std::span<const Fault* const>;
using SiteMatrix = std::vector<std::vector<bool>>;

/// Sites have this long to notice that a path is lost, or is back.
constexpr Duration kDetectionTime = std::chrono::milliseconds(100);
constexpr std::ptrdiff_t kWitnessCount = 2;

bool stops_processes(const Fault& fault) {
  return fault.kind == FaultKind::kPause || fault.kind == FaultKind::kKill ||
         fault.kind == FaultKind::kPowerLoss || fault.kind == FaultKind::kDestroy;
}

bool cuts_links(const Fault& fault) {
  return fault.kind == FaultKind::kPartition || fault.loss_ratio == 1.0;
}

/// Each fault on a leader, coordinator or follower stops one more replica of `shard`.
std::ptrdiff_t count_stopped_replicas(FaultList faults, SiteId shard) {
  return std::ranges::count_if(faults, [&](const Fault* fault) {
    return stops_processes(*fault) && fault->target != FaultTarget::kAll && fault->has_site(shard);
  });
}

bool is_site_running(const Workload& workload, FaultList faults, SiteId site) {
  return count_stopped_replicas(faults, site) < workload.cluster.replica_count &&
         std::ranges::none_of(
             faults,
             [&](const Fault* fault) {
               return stops_sites(workload, *fault) && fault->has_site(site);
             });
}

template <typename Predicate>
SiteMatrix build_matrix(std::size_t site_count, Predicate predicate) {
  SiteMatrix matrix(site_count, std::vector<bool>(site_count));
  for (std::size_t from = 0; from < site_count; ++from) {
    for (std::size_t to = 0; to < site_count; ++to) {
      matrix[from][to] = predicate(static_cast<SiteId>(from), static_cast<SiteId>(to));
    }
  }
  return matrix;
}

/// Adds the routes through one other site.
SiteMatrix add_relayed_routes(const SiteMatrix& links) {
  return build_matrix(links.size(), [&](SiteId from, SiteId to) {
    bool has_route = links[from][to];
    for (std::size_t relay = 0; !has_route && relay < links.size(); ++relay) {
      has_route = links[from][relay] && links[relay][to];
    }
    return has_route;
  });
}

}  // namespace

bool stops_sites(const Workload& workload, const Fault& fault) {
  return stops_processes(fault) &&
         (fault.target == FaultTarget::kAll || workload.cluster.replica_count == 1);
}

Duration get_recovery_time(const Fault& fault) {
  return std::chrono::seconds(
      fault.kind == FaultKind::kPowerLoss || fault.kind == FaultKind::kDestroy ? 5 : 1);
}

Duration get_release_time(const Fault& fault) {
  const bool restarts_processes = stops_processes(fault) && fault.kind != FaultKind::kPause;
  return restarts_processes ? get_recovery_time(fault) : kDetectionTime;
}

bool has_remote_key(SiteId origin, const KeyList& keys) {
  return std::ranges::any_of(keys, [&](KeyId key) { return key.site != origin; });
}

Connectivity::Connectivity(const Trace& trace, std::span<const Interval> fault_intervals)
    : trace_(trace) {
  for (SiteId site = 0; site < trace.workload.cluster.site_count; ++site) {
    replica_locations_.push_back(get_replica_locations(trace, site));
  }
  const std::vector<Fault>& faults = trace.workload.faults;
  std::vector<Interval> intervals(fault_intervals.begin(), fault_intervals.end());
  std::set<Duration> boundaries{Duration::min()};
  for (std::size_t index = 0; index < faults.size(); ++index) {
    if (index == intervals.size()) {
      intervals.push_back({faults[index].start, faults[index].end});
    }
    boundaries.insert({intervals[index].begin, intervals[index].end});
  }
  for (const Duration time : boundaries) {
    std::vector<const Fault*> active_faults;
    for (std::size_t index = 0; index < faults.size(); ++index) {
      if (intervals[index].begin <= time && time < intervals[index].end) {
        active_faults.push_back(&faults[index]);
      }
    }
    periods_.push_back(build_period(time, active_faults));
  }
}

Connectivity::Period Connectivity::build_period(Duration begin, FaultList faults) const {
  const SiteId site_count = trace_.workload.cluster.site_count;
  Period period{.begin = begin};
  for (SiteId site = 0; site < site_count; ++site) {
    period.is_running.push_back(is_site_running(trace_.workload, faults, site));
  }
  const SiteMatrix links = build_matrix(site_count, [&](SiteId from, SiteId to) {
    return period.is_running[from] && period.is_running[to] &&
           std::ranges::none_of(faults, [&](const Fault* fault) {
             return cuts_links(*fault) && (fault->is_one_way ? fault->has_directed_link(from, to)
                                                             : fault->has_link(from, to));
           });
  });
  period.can_send = add_relayed_routes(links);
  const SiteMatrix paths = add_relayed_routes(build_matrix(
      site_count, [&](SiteId from, SiteId to) { return links[from][to] && links[to][from]; }));
  period.reaches_majority = build_matrix(site_count, [&](SiteId from, SiteId shard) {
    const std::vector<SiteId>& locations = replica_locations_[shard];
    const std::ptrdiff_t reachable_count =
        std::ranges::count_if(locations, [&](SiteId location) { return paths[from][location]; });
    return 2 * (reachable_count - count_stopped_replicas(faults, shard)) > std::ssize(locations);
  });
  for (SiteId site = 0; site < site_count; ++site) {
    period.witnesses.push_back(find_witnesses(site, period, faults));
    Duration& release_time = period.release_times.emplace_back();
    for (const Fault* fault : faults) {
      const auto has_location = [&](SiteId location) { return fault->has_site(location); };
      const bool has_replica = fault->target == FaultTarget::kAll
                                   ? std::ranges::any_of(replica_locations_[site], has_location)
                                   : fault->has_site(site);
      if (has_replica && !period.reaches_majority[site][site]) {
        release_time = std::max(release_time, get_release_time(*fault));
      }
    }
  }
  return period;
}

Connectivity::WitnessCandidates Connectivity::find_witnesses(SiteId origin, const Period& period,
                                                             FaultList faults) const {
  std::vector<std::pair<Duration, SiteId>> peers;
  for (const SiteId peer : trace_.sites[origin].nearest_sites) {
    Duration round_trip = trace_.workload.get_round_trip(origin, peer);
    for (const Fault* fault : faults) {
      round_trip += fault->has_link(origin, peer) ? fault->extra_round_trip : Duration{};
    }
    if (period.reaches_majority[origin][peer]) {
      peers.emplace_back(round_trip, peer);
    }
  }
  WitnessCandidates candidates;
  const ClusterSpec& cluster = trace_.workload.cluster;
  if ((cluster.spans_sites && cluster.replica_count > 1) || std::ssize(peers) < kWitnessCount) {
    return candidates;
  }
  std::ranges::sort(peers);
  const Duration longest = peers[kWitnessCount - 1].first;
  for (const auto& [round_trip, peer] : peers) {
    if (round_trip <= longest) {
      (round_trip < longest ? candidates.required : candidates.tied).push_back(peer);
    }
  }
  return candidates;
}

std::span<const Connectivity::Period> Connectivity::find_periods(Interval interval) const {
  const auto first = std::ranges::upper_bound(periods_, interval.begin, {}, &Period::begin) - 1;
  return {first,
          std::ranges::upper_bound(first + 1, periods_.end(), interval.end, {}, &Period::begin)};
}

const Connectivity::Period& Connectivity::find_reference_period(const DecisionScope& scope) const {
  const Duration time = scope.interval.begin - kDetectionTime;
  return find_periods({time, time}).front();
}

bool Connectivity::reaches_quorum(const Period& period, SiteId site,
                                  const DecisionScope& scope) const {
  const std::vector<bool>& reaches_shard = period.reaches_majority[site];
  if (!reaches_shard[site]) {
    return false;
  }
  const WitnessCandidates& witnesses = find_reference_period(scope).witnesses[scope.origin];
  if (!scope.writes_remotely || witnesses.tied.empty()) {
    return reaches_shard[scope.origin];
  }
  const auto count_unreachable = [&](const std::vector<SiteId>& sites) {
    return std::ranges::count_if(sites, [&](SiteId witness) { return !reaches_shard[witness]; });
  };
  const std::ptrdiff_t unreachable_count =
      (reaches_shard[scope.origin] ? 0 : 1) + count_unreachable(witnesses.required) +
      std::min(count_unreachable(witnesses.tied), kWitnessCount - std::ssize(witnesses.required));
  return unreachable_count <= 1;
}

bool Connectivity::is_stopped(SiteId site, Interval interval) const {
  return std::ranges::any_of(find_periods(interval),
                             [&](const Period& period) { return !period.is_running[site]; });
}

bool Connectivity::were_deciders_reachable(const DecisionScope& scope) const {
  return reaches_quorum(find_reference_period(scope), scope.origin, scope);
}

std::optional<Duration> Connectivity::find_repair_time(SiteId site,
                                                       const DecisionScope& scope) const {
  const auto has_quorum = [&](const Period& period) { return reaches_quorum(period, site, scope); };
  const std::span<const Period> periods = find_periods(scope.interval);
  const auto outage = std::find_if_not(periods.rbegin(), periods.rend(), has_quorum);
  if (outage == periods.rend()) {
    return std::nullopt;
  }
  return std::find_if(&*outage, &periods_.back(), has_quorum)->begin;
}

bool Connectivity::is_release_due(SiteId site, const DecisionScope& scope, Duration time) const {
  const std::optional<Duration> repaired_at = find_repair_time(site, scope);
  if (!repaired_at) {
    return true;
  }
  std::vector<SiteId> shards{site, scope.origin};
  if (scope.writes_remotely) {
    const WitnessCandidates& witnesses = find_reference_period(scope).witnesses[scope.origin];
    shards.insert(shards.end(), witnesses.required.begin(), witnesses.required.end());
    shards.insert(shards.end(), witnesses.tied.begin(), witnesses.tied.end());
  }
  Duration release_time = kDetectionTime;
  for (const Period& period : find_periods({scope.interval.begin, *repaired_at})) {
    for (const SiteId shard : shards) {
      release_time = std::max(release_time, period.release_times[shard]);
    }
  }
  return time >= *repaired_at + release_time;
}

bool Connectivity::can_receive_request(SiteId site, const DecisionScope& scope) const {
  for (const Period& period : find_periods(scope.interval)) {
    for (const SiteId from : replica_locations_[scope.origin]) {
      if (std::ranges::any_of(replica_locations_[site],
                              [&](SiteId to) { return period.can_send[from][to]; })) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace firmdb::bench
