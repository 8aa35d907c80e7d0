#include "bench/checker/passes.h"

namespace firmdb::checker {

void check_probes(const Context& context) {
  const bench::Workload& workload = context.trace.workload;
  for (const bench::SiteRecord& record : context.history.sites) {
    for (const bench::LockAudit& audit : record.lock_audits) {
      if (audit.overdue_count > 0) {
        context.violations.add_violation(ViolationKind::kLockRelease,
                                         "site {} held {} overdue locks at {} us", record.site,
                                         audit.overdue_count, audit.time.count());
      }
    }
    std::vector<bool> is_probed(workload.keys.per_site);
    for (const bench::ProbeRecord& probe : record.probes) {
      const bool is_committed = probe.answer.status == Status::kCommitted;
      // Under load, a probe may be shed before it reaches any lock.
      const bool is_shed =
          probe.interval.begin < workload.duration &&
          (probe.answer.status == Status::kRefused || probe.answer.reason == Reason::kOverload);
      if (probe.is_conclusive && !is_committed && !is_shed) {
        context.violations.add_violation(
            ViolationKind::kLockRelease,
            "the write to keys {} to {} of site {} at {} us was {} ({})", probe.first_key,
            probe.last_key, record.site, probe.interval.begin.count(),
            to_string(probe.answer.status), to_string(probe.answer.reason));
      }
      if (is_committed && probe.interval.begin >= workload.duration) {
        std::fill(is_probed.begin() + probe.first_key, is_probed.begin() + probe.last_key + 1,
                  true);
      }
    }
    if (const auto count = std::count(is_probed.begin(), is_probed.end(), false); count > 0) {
      context.violations.add_violation(ViolationKind::kLockRelease,
                                       "{} keys of site {} were not written after the run", count,
                                       record.site);
    }
  }
}

}  // namespace firmdb::checker
