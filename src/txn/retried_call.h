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

  /// Replaces arguments of `trigger` by `committed` ones, or sets its error. Returns whether the
  /// child depends on the readings of the commit.
  bool select_call(program::Trigger& trigger, const CommittedCall& committed) const;

 private:
  /// One whose value in the recheck is not the committed one.
  struct Argument {
    Value* present = nullptr;
    const Value* committed = nullptr;
    /// The commit has stored its value, and the recheck would store its own instead.
    bool is_stored = false;
    /// It is stored in a key or in a column that the child reads, so it identifies that write.
    bool is_reference = false;
    /// The child has it in the key of a row that it writes.
    bool is_key = false;
    /// Of the parent's additions that derive from the same value as this number.
    WriteSummary::Debit debit = WriteSummary::Debit::kEqual;
  };
  enum class Choice : std::uint8_t { kPresent, kCommitted, kNeither };

  void add_arguments(program::Invocation& present, const program::Invocation& committed,
                     std::vector<Argument>& arguments) const;
  /// These two are for a child that carries out a committed write, and for any other.
  static Choice choose_for_order(const Argument& argument);
  static Choice choose_for_debit(const Argument& argument);

  const Transaction& recheck_;
  const CommittedRoot& root_;
  ProcedureSummary parent_;
  WriteSummary committed_writes_;
  WriteSummary dropped_writes_;
  WriteSummary::Debit debit_;
};

}  // namespace firmdb::txn
