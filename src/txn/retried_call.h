// Selects the arguments of a failed child whose parent has committed, and runs as a recheck. They
// must agree with the parent's committed writes and with the present readings: docs/rules.md.
#pragma once

#include "txn/retry_plan.h"
#include "txn/write_comparison.h"

namespace firmdb::txn {

CommittedCall make_committed_call(const program::Catalog& catalog, const program::Trigger& trigger);

class CallSelector {
 public:
  /// Requires a `recheck` after drop_recheck_writes(), and `root.undo_writes`.
  CallSelector(const Transaction& recheck, const CommittedRoot& root);

  /// Leaves `trigger` the recheck's call, gives it the `committed` one, or sets its error. Returns
  /// whether the child depends on the readings of the commit.
  bool select_call(program::Trigger& trigger, const CommittedCall& committed) const;

 private:
  /// How the recheck's arguments differ from the committed ones.
  struct Difference {
    /// One of them identifies a committed write, and the recheck's value a dropped one.
    bool has_reference = false;
    /// A number has the other sign, or a boolean the other value.
    bool is_reversed = false;
    /// Each is an amount between 0 and the committed one.
    bool is_smaller = true;
    /// Each committed one is an amount between 0 and the recheck's, or is in a committed row.
    bool is_confirmed = true;
  };

  /// Adds one argument. If it is a stored timestamp, `present` becomes the `committed` one.
  void compare_argument(Value& present, const Value& committed, const ProcedureSummary& child,
                        Difference& difference) const;
  void compare_invocation(program::Invocation& present, const program::Invocation& committed,
                          Difference& difference) const;
  /// False if DDL has removed or replaced the contingency, or changed its parameters.
  [[nodiscard]] bool has_same_contingency(const program::Trigger& trigger,
                                          const CommittedCall& committed) const;
  Difference compare_calls(program::Trigger& trigger, const CommittedCall& committed) const;

  const Transaction& recheck_;
  const CommittedRoot& root_;
  ProcedureSummary parent_;
  WriteSummary committed_writes_;
  WriteSummary dropped_writes_;
  WriteSummary::Debit debit_;
};

}  // namespace firmdb::txn
