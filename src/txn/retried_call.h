// Selects the arguments of a failed child whose parent has committed, and runs as a recheck. They
// must agree with the parent's committed writes and with the present readings: docs/rules.md.
#pragma once

#include "txn/retry_plan.h"
#include "txn/write_comparison.h"

namespace firmdb::txn {

CommittedCall make_committed_call(const program::Catalog& catalog, const program::Trigger& trigger);

/// Returns the site, then the arguments of `invocation`.
Row list_arguments(std::optional<SiteId> site, const program::Invocation& invocation);

/// Covers the rules that have fired `triggers`. It is incomplete if `root` lacks its rule.
DataFlow trace_episode_root(const Transaction& root, bool is_contingency,
                            std::span<const program::Trigger> triggers);

/// Hashes the rule and the procedure of `trigger`, and those of its arguments that depend on no
/// reading, no clock and no value that `root` changes.
std::uint64_t hash_target(const DataFlow& root, const program::Trigger& trigger);

class CallSelector {
 public:
  /// Requires a `recheck` after drop_recheck_writes(), and `root.undo_writes`.
  CallSelector(const Transaction& recheck, const CommittedRoot& root, const DataFlow& parent);

  /// Replaces arguments of `trigger` by `committed` ones, or sets its error. Returns whether the
  /// child depends on the readings of the commit. `has_siblings`: the commit has called its
  /// procedure more than once.
  bool select_call(program::Trigger& trigger, const CommittedCall& committed, bool has_siblings);

 private:
  enum class Choice : std::uint8_t {
    kPresent,
    kCommitted,
    /// kCommitted, which is right only while the readings of the commit are fresh.
    kCommittedWhileFresh,
    kNeither,
  };

  /// What the code proves about an argument, in all calls of its procedure.
  struct Proof {
    /// If it and a debit are functions of one value: 1 if the debit's magnitude rises with it, and
    /// -1 if that falls. Otherwise 0.
    int direction = 0;
    /// It is a multiple or a share of a debit.
    bool is_scaled_debit = false;
    /// It is a function of a value with which a debit's magnitude only rises or only falls.
    bool is_debit_monotonic = false;
    /// It is monotonic, and the debit's magnitude rises with its distance from this number.
    std::optional<double> origin;
    /// It is a function of one column of one reading, or of an aggregate of that column.
    bool follows_reading = false;
    /// The child adds a multiple of it to a column.
    bool is_increment = false;
  };

  /// One whose value in the recheck is not the committed one.
  struct Argument {
    /// 0 is the site.
    std::size_t index = 0;
    Flow flow;
    Proof proof;
    AmountOrder order = AmountOrder::kIncomparable;
    /// That of compare_numbers().
    int change = 0;
    /// Its sign has changed.
    bool is_reversed = false;
    /// The child adds it to a column.
    bool is_added = false;
    bool is_amount = false;
    /// `order` of the distances from Proof::origin.
    std::optional<AmountOrder> order_from_origin;
  };

  /// A procedure that is retried, and what it reads of the parent's writes.
  struct Child {
    DataFlow flow;
    /// The tables in which the recheck would write something else for it to read.
    std::vector<program::TableId> order_tables;
    /// The recheck changes more of that than amounts and generated values.
    bool is_order_replaced = false;
    /// It would lower an amount of that, or change one that fails is_magnitude().
    bool is_order_reduced = false;
    /// For the site, then for each argument.
    std::vector<Proof> proofs;
  };

  /// The parent's additions that depend on the same sources as a value.
  struct Debit {
    Flow flow;
    AmountOrder order = AmountOrder::kEqual;
    /// That of WriteSummary::find_addition_sign() for the commit.
    int sign = 0;
  };

  using DebitOrder = std::tuple<std::vector<Cell>, AmountOrder, int>;

  /// Whether the magnitude of `flow` tells the milder of two values. That of a value which falls
  /// while a reading rises does not: it may be a setpoint.
  [[nodiscard]] bool is_magnitude(const Flow& flow, bool is_added, const Proof& proof) const;
  [[nodiscard]] Proof prove_call(NodeId argument) const;
  [[nodiscard]] Proof prove_argument(const DataFlow& child, const DataFlow::Child& calls,
                                     std::size_t index) const;
  const Child& get_child(const DataFlow::ChildName& name);
  [[nodiscard]] bool is_generated(const Flow& flow) const;
  /// Whether `child` looks up its order in `table` by a key that is the same in every run.
  [[nodiscard]] bool has_stable_key(const DataFlow& child, program::TableId table) const;
  /// Compares the amount `argument` with the committed one. `debit` has a source of it. Returns
  /// kIncomparable unless it can prove that one of the two values is right.
  [[nodiscard]] AmountOrder compare_with_commit(const Argument& argument, const Debit& debit) const;
  [[nodiscard]] Choice choose_target(const Argument& argument, const Debit& debit) const;
  [[nodiscard]] Debit find_debit(const Sources& sources, const DataFlow::Child& calls) const;
  [[nodiscard]] std::vector<Argument> list_changed_arguments(const Child& child,
                                                             const DataFlow::Child& calls,
                                                             const Row& present,
                                                             const Row& committed) const;
  [[nodiscard]] Choice choose_value(const Argument& argument, const Child& child,
                                    const DataFlow::Child& calls, bool is_from_row) const;
  /// Returns the greatest Choice of the arguments. Unless it is kNeither, `present` then has the
  /// chosen values. `committed` is nullptr if DDL has changed the parameters.
  Choice select_arguments(const std::string& rule, program::Invocation& present,
                          std::optional<SiteId> site, const Row* committed);

  const Transaction& recheck_;
  const DataFlow& parent_;
  WriteSummary committed_writes_;
  WriteSummary dropped_writes_;
  Sources written_sources_;
  /// Those of each addition of the parent. A direction is that of the addition's magnitude.
  std::vector<std::pair<NodeId, Dependence>> debit_determinants_;
  /// The readings of the commit last for at least half of the recheck's time.
  bool has_fresh_readings_;
  /// That of the running select_call().
  bool has_siblings_ = false;
  std::map<DataFlow::ChildName, Child> children_;
  /// A cache, because many children share their debits.
  mutable std::vector<DebitOrder> debit_orders_;
};

}  // namespace firmdb::txn
