#include "bench/score/probe_plan.h"

#include <absl/algorithm/container.h>
#include <absl/container/btree_map.h>

#include "bench/score/key_users.h"

namespace firmdb::bench {
namespace {

constexpr Duration kProbeTimeout = std::chrono::milliseconds(250);
/// Bounds the load that probes add: this many for each fault and site in each kProbePeriod, besides
/// those for the work that is in flight when the fault starts.
constexpr int kMaxProbesPerPeriod = 32;
constexpr Duration kProbePeriod = std::chrono::milliseconds(100);

bool can_decide(const Trace& trace, const Eligibility& eligibility, SiteId site,
                Interval interval) {
  const std::size_t tolerated_count = trace.sites.size() >= 3 ? 1 : 0;
  return !eligibility.is_stopped(site, interval, true) &&
         eligibility.count_unreachable_sites(site, interval) <= tolerated_count;
}

std::vector<PlannedProbe> plan_probes(const Trace& trace, const Eligibility& eligibility) {
  absl::btree_map<KeyId, std::vector<Interval>> candidates;
  absl::btree_map<std::tuple<const Fault*, SiteId, std::int64_t>, int> counts;
  for_each_key_user(trace, [&](const KeyUser& user) {
    const Duration start = user.interval.end + kAnswerGrace;
    for (const Fault& fault : trace.workload.faults) {
      if (user.interval.end < fault.start || start + kProbeTimeout > fault.end ||
          absl::c_none_of(user.keys, [&](KeyId key) { return fault.has_site(key.site); })) {
        continue;
      }
      const std::int64_t period = start / kProbePeriod;
      for (const KeyId key : user.keys) {
        const bool is_interrupted = user.interval.begin <= fault.start &&
                                    user.interval.begin >= fault.start - 2 * kAnswerGrace;
        if (is_interrupted || ++counts[{&fault, key.site, period}] <= kMaxProbesPerPeriod) {
          candidates[key].push_back({start, start + kProbeTimeout});
        }
      }
    }
  });
  for_each_key_user(trace, [&](const KeyUser& user) {
    const Interval held{user.interval.begin, user.interval.end + kAnswerGrace - Duration(1)};
    for (const KeyId key : user.keys) {
      if (const auto entry = candidates.find(key); entry != candidates.end()) {
        std::erase_if(entry->second, [&](const Interval& probe) { return probe.overlaps(held); });
      }
    }
  });
  std::vector<PlannedProbe> probes;
  for (const auto& [key, intervals] : candidates) {
    for (const Interval& interval : intervals) {
      if (can_decide(trace, eligibility, key.site, interval)) {
        probes.push_back({key, interval});
      }
    }
  }
  return probes;
}

/// Listing locks occupies the site's thread, so the interval between audits doubles.
std::vector<PlannedAudit> plan_audits(const Trace& trace, const Eligibility& eligibility) {
  std::vector<PlannedAudit> audits;
  for (const Fault& fault : trace.workload.faults) {
    for (Duration offset = kProbePeriod; fault.start + offset < fault.end; offset *= 2) {
      const Interval interval{fault.start + offset, fault.start + offset + kProbeTimeout};
      for (SiteId site = 0; site < trace.workload.cluster.site_count; ++site) {
        if (can_decide(trace, eligibility, site, interval) &&
            eligibility.count_unreachable_sites(site, interval) > 0) {
          audits.push_back({site, interval});
        }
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
  const Eligibility eligibility(trace);
  return {plan_probes(trace, eligibility), plan_audits(trace, eligibility)};
}

}  // namespace firmdb::bench
