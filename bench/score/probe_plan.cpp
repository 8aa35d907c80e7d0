#include "bench/score/probe_plan.h"

#include <absl/algorithm/container.h>
#include <absl/container/btree_map.h>

#include <set>

#include "bench/record/connectivity.h"
#include "bench/score/key_users.h"

namespace firmdb::bench {
namespace {

/// Bounds the load that probes add: this many for each fault and site in each kProbePeriod, besides
/// those for the work that is in flight when the fault starts.
constexpr int kMaxProbesPerPeriod = 32;
constexpr Duration kProbePeriod = std::chrono::milliseconds(100);
/// An audit sees every lock that is this late. Under a storm, each takes about 1 ms of its site.
constexpr Duration kAuditPeriod = std::chrono::milliseconds(50);

using ProbeCandidates = absl::btree_map<KeyId, std::vector<Interval>>;

ProbeCandidates list_candidates(const Trace& trace) {
  ProbeCandidates candidates;
  absl::btree_map<std::tuple<const Fault*, SiteId, std::int64_t>, int> counts;
  for_each_key_user(trace, [&](const KeyUser& user) {
    const Duration start = user.interval.end + kAnswerGrace;
    for (const Fault& fault : trace.workload.faults) {
      if (user.interval.end < fault.start || start + kLockQueryTimeout > fault.end ||
          absl::c_none_of(user.keys, [&](KeyId key) { return fault.has_site(key.site); })) {
        continue;
      }
      const std::int64_t period = start / kProbePeriod;
      for (const KeyId key : user.keys) {
        const bool is_interrupted = user.interval.begin <= fault.start &&
                                    user.interval.begin >= fault.start - 2 * kAnswerGrace;
        if (is_interrupted || ++counts[{&fault, key.site, period}] <= kMaxProbesPerPeriod) {
          candidates[key].push_back({start, start + kLockQueryTimeout});
        }
      }
    }
  });
  return candidates;
}

/// Removes the probes during which `user` may hold the key.
void remove_inconclusive_probes(const Connectivity& connectivity, const KeyUser& user,
                                ProbeCandidates& candidates) {
  const DecisionScope scope{user.origin,
                            {user.interval.begin, user.interval.end + kAnswerGrace},
                            has_remote_key(user.origin, user.keys)};
  for (const KeyId key : user.keys) {
    const auto entry = candidates.find(key);
    if (entry == candidates.end()) {
      continue;
    }
    std::erase_if(entry->second, [&](const Interval& probe) {
      if (probe.begin < scope.interval.end) {
        return probe.end >= scope.interval.begin;
      }
      return !connectivity.is_release_due(key.site, scope, probe.begin) &&
             connectivity.can_receive_request(key.site, scope);
    });
  }
}

std::vector<PlannedProbe> plan_probes(const Trace& trace, const Connectivity& connectivity) {
  ProbeCandidates candidates = list_candidates(trace);
  for_each_key_user(trace, [&](const KeyUser& user) {
    remove_inconclusive_probes(connectivity, user, candidates);
  });
  const Eligibility eligibility(trace);
  std::vector<PlannedProbe> probes;
  for (const auto& [key, intervals] : candidates) {
    for (const Interval& interval : intervals) {
      // A site that is recovering or lacks its own quorum fails a probe without holding any lock.
      if (!eligibility.is_stopped(key.site, interval, true) &&
          !connectivity.find_repair_time(key.site, {key.site, interval})) {
        probes.push_back({key, interval});
      }
    }
  }
  return probes;
}

std::vector<PlannedAudit> plan_audits(const Trace& trace, const Connectivity& connectivity) {
  std::set<Duration> times;
  for (const Fault& fault : trace.workload.faults) {
    const Duration end = std::min(fault.end + get_release_time(fault) + kProbePeriod,
                                  std::max(fault.end, trace.workload.duration));
    // Faults that overlap share their audits.
    for (Duration time = fault.start / kAuditPeriod * kAuditPeriod; time <= end;
         time += kAuditPeriod) {
      times.insert(time);
    }
  }
  std::vector<PlannedAudit> audits;
  for (const Duration time : times) {
    for (SiteId site = 0; site < trace.workload.cluster.site_count; ++site) {
      const Interval interval{time, time + kLockQueryTimeout};
      if (!connectivity.find_repair_time(site, {site, interval})) {
        audits.push_back({site, interval});
      }
    }
  }
  return audits;
}

}  // namespace

ProbePlan plan_lock_probes(const Trace& trace) {
  if (trace.workload.faults.empty()) {
    return {};
  }
  const Connectivity connectivity(trace);
  return {plan_probes(trace, connectivity), plan_audits(trace, connectivity)};
}

}  // namespace firmdb::bench
