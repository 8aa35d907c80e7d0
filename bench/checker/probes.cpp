#include "bench/checker/passes.h"

namespace firmdb::checker {
namespace {

/// A holder without an outcome is a child that was prepared before its parent aborted. Its start is
/// unknown, so the longest deadline of any class stands for its lifetime.
bench::DecisionScope estimate_scope(const bench::Workload& workload, SiteId site,
                                    const bench::LockHolder& holder) {
  const Duration lifetime =
      std::ranges::max_element(workload.classes, {}, &bench::ClassSpec::max_deadline)->max_deadline;
  return {holder.id.get_home(),
          {holder.deadline - lifetime, holder.deadline + kAnswerGrace},
          site != holder.id.get_home()};
}

bool is_overdue(const Context& context, SiteId site, Duration time,
                const bench::LockHolder& holder) {
  const Transaction* const transaction = context.table.find_transaction(holder.id);
  const bench::DecisionScope scope =
      transaction != nullptr
          ? get_decision_scope(context, *transaction,
                               get_deadline(context, *transaction) + kAnswerGrace)
          : estimate_scope(context.trace.workload, site, holder);
  return time > scope.interval.end && context.connectivity.is_release_due(site, scope, time);
}

void check_audits(const Context& context, const bench::SiteRecord& record) {
  for (const bench::LockAudit& audit : record.lock_audits) {
    // This interval includes each outage from which the site may still be recovering.
    const bench::Interval interval{audit.time - bench::kResolutionTimeout,
                                   audit.time + bench::kLockQueryTimeout};
    if (!audit.is_answered &&
        context.connectivity.is_release_due(record.site, {record.site, interval}, audit.time)) {
      context.violations.add_violation(ViolationKind::kLockRelease,
                                       "site {} did not answer the audit of its locks at {} us",
                                       record.site, audit.time.count());
    }
    for (const bench::LockHolder& holder : audit.holders) {
      if (is_overdue(context, record.site, audit.time, holder)) {
        context.violations.add_violation(
            ViolationKind::kLockRelease,
            "site {} held a lock of transaction {} (origin {}) at {} us, {} us after its deadline",
            record.site, to_string(holder.id), holder.id.get_home(), audit.time.count(),
            (audit.time - holder.deadline).count());
      }
    }
  }
}

/// While the workload runs, a probe may be shed before it reaches any lock. An audit that the site
/// answered in the same interval then replaces it.
bool is_replaced_by_audit(const bench::Workload& workload, const bench::SiteRecord& record,
                          const bench::ProbeRecord& probe) {
  return probe.interval.begin < workload.duration && probe.answer.reason == Reason::kOverload &&
         std::ranges::any_of(
             record.lock_audits,
             [&](const bench::LockAudit& audit) {
               return audit.is_answered && probe.interval.overlaps({audit.time, audit.time});
             });
}

void check_site_probes(const Context& context, const bench::SiteRecord& record) {
  const bench::Workload& workload = context.trace.workload;
  std::vector<bool> is_probed(workload.keys.per_site);
  for (const bench::ProbeRecord& probe : record.probes) {
    const bool is_committed = probe.answer.status == Status::kCommitted;
    if (probe.is_conclusive && !is_committed && !is_replaced_by_audit(workload, record, probe)) {
      context.violations.add_violation(
          ViolationKind::kLockRelease, "the write to keys {} to {} of site {} at {} us was {} ({})",
          probe.first_key, probe.last_key, record.site, probe.interval.begin.count(),
          to_string(probe.answer.status), to_string(probe.answer.reason));
    }
    if (is_committed && probe.interval.begin >= workload.duration) {
      std::fill(is_probed.begin() + probe.first_key, is_probed.begin() + probe.last_key + 1, true);
    }
  }
  if (const auto count = std::count(is_probed.begin(), is_probed.end(), false); count > 0) {
    context.violations.add_violation(ViolationKind::kLockRelease,
                                     "{} keys of site {} were not written after the run", count,
                                     record.site);
  }
}

}  // namespace

void check_probes(const Context& context) {
  for (const bench::SiteRecord& record : context.history.sites) {
    check_audits(context, record);
    check_site_probes(context, record);
  }
}

}  // namespace firmdb::checker
