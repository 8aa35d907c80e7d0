// The independent passes of the checker. Each reports to the context's ViolationLog.
#pragma once

#include <absl/functional/function_ref.h>

#include "bench/checker/transaction_table.h"
#include "bench/record/connectivity.h"

namespace firmdb::checker {

struct Context {
  const bench::Trace& trace;
  const History& history;
  const TransactionTable& table;
  const bench::Connectivity& connectivity;
  ViolationLog& violations;
};

/// Throws HistoryError unless every site is present and every index is in range. The other passes
/// rely on it.
void validate_history(const bench::Trace& trace, const History& history);

/// Violations 1 to 3 for durable rows: executes the claimed serial order and compares every read,
/// guard, change and final row. Returns the guard failures that it reproduces.
absl::flat_hash_set<TransactionId> replay_history(const Context& context);
/// Violation 1: the sum of `balance` and the limit on `used` in the final rows.
void check_invariants(const Context& context);
/// Violations 1 and 6 for the variant wide-shed.
void check_sheds(const Context& context);
/// Violations 3 and 4 for readings.
void check_readings(const Context& context);
/// Violation 5.
void check_causality(const Context& context);
/// Violation 6 for transactions that have no answer at all.
void check_completeness(const Context& context);
/// Violation 6 for answers. Sets the counts of permitted exceptions in `result`.
void check_timeliness(const Context& context, CheckResult& result);
/// Violation 7.
void check_probes(const Context& context);
/// Violations 1 and 6 for the report and the duration of each recovery.
void check_recoveries(const Context& context);

/// Whether the workload makes `transaction` write a key that `is_selected`.
bool writes_key(const Context& context, const Transaction& transaction,
                absl::FunctionRef<bool(bench::KeyId)> is_selected);
/// The deadline that the workload gives `transaction`.
Duration get_deadline(const Context& context, const Transaction& transaction);
bench::DecisionScope get_decision_scope(const Context& context, const Transaction& transaction,
                                        Duration due_at);
/// Whether `action` may be answered at its parent's home, because its own site is stopped.
bool may_run_at_parents_home(const Context& context, const Transaction& action);
/// The sensor whose reading fired `transaction` or its root. Requires is_fired().
bench::SensorIndex get_firing_sensor(const bench::Trace& trace, const Transaction& transaction);
/// The event that `transaction` descends from, or nullptr. Requires is_fired().
const bench::Event* find_root_event(const bench::Trace& trace, const Transaction& transaction);
/// When the feed first delivered the sample; nullopt if it never did.
std::optional<Duration> find_delivery_time(const bench::Trace& trace, bench::SensorIndex sensor,
                                           Duration sampled_at);

}  // namespace firmdb::checker
