// What the code of a rule's procedure allows when its episode retries: docs/rules.md. Every test
// here is syntactic. Thread-safe.
#pragma once

#include "program/code.h"

namespace firmdb::program {

/// It covers the procedure, and the calls and immediate or deferred children that run inside it.
struct RetryShape {
  /// Its only writes are plain INSERTs into tables that neither it nor a descendant reads, so a
  /// retry can run it without them.
  bool can_skip_writes = true;
  /// The procedures that it can trigger more than once without an `idempotency_key`. Their default
  /// key has the arguments.
  absl::flat_hash_set<std::string> repeated_procedures;
  /// All procedures that it can trigger as a parallel or sequential child.
  absl::flat_hash_set<std::string> child_procedures;
  /// It has several calls that trigger a parallel or sequential child, or one in a loop.
  bool has_several_children = false;
  /// No trigger_transaction() in it or in a descendant declares a higher criticality.
  Criticality max_criticality = 0;
  /// The tables that it or a descendant reads.
  absl::flat_hash_set<TableId> read_tables;
  /// Why a failed child could not be retried, and the fix. Empty if it can.
  std::string defect;
};

/// Takes time in proportion to the code that `procedure` of `catalog` can reach.
RetryShape analyze_retry_shape(const Catalog& catalog, const Program& procedure);

/// Whether `rule` has episodes that retry.
inline bool has_retries(const Rule& rule) {
  return rule.event <= RuleEvent::kExpiry && rule.repeat == RepeatPolicy::kUntilCommitted;
}

/// Returns the shape of a procedure that a rule with has_retries() calls. That of any other
/// procedure cannot skip its writes.
const RetryShape& get_retry_shape(const Catalog& catalog, std::string_view procedure);

/// Returns the RetryShape::defect of the action or the contingency of `rule`, or an empty one.
std::string_view find_retry_defect(const Catalog& catalog, const Rule& rule);

/// Returns a warning if a child that keeps failing can hide the end of an episode of `rule` or
/// pretend it, and otherwise an empty one.
std::string_view find_probe_warning(const Catalog& catalog, const Rule& rule);

}  // namespace firmdb::program
