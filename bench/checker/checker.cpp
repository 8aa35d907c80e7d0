#include "bench/checker/checker.h"

#include <numeric>

#include "bench/checker/passes.h"

namespace firmdb::checker {

std::uint64_t CheckResult::get_violation_count() const {
  return std::reduce(violation_counts.begin(), violation_counts.end());
}

CheckResult check_history(const bench::Trace& trace, const History& history) {
  validate_history(trace, history);
  ViolationLog violations;
  const TransactionTable table(trace, history, violations);
  const bench::Connectivity connectivity(trace, history.fault_intervals);
  const Context context{trace, history, table, connectivity, violations};

  CheckResult result;
  result.confirmed_guard_failures = replay_history(context);
  check_invariants(context);
  check_sheds(context);
  check_readings(context);
  check_causality(context);
  check_completeness(context);
  check_timeliness(context, result);
  check_probes(context);
  check_recoveries(context);
  violations.move_to(result);
  for (const bench::SiteRecord& record : history.sites) {
    result.transaction_count += table.get_transactions(record.site).size();
    result.missed_record_count += record.missed_record_count;
  }
  return result;
}

}  // namespace firmdb::checker
