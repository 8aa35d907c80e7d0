// What the code of a procedure, and of those that it calls or triggers, does with columns and
// arguments. A retry uses it to identify children and to select their arguments.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "program/code.h"

namespace firmdb::txn {

/// Bit 0 is the `site` of a call, and bit n + 1 its argument n.
using ArgumentMask = std::uint32_t;
/// Further arguments have no bit.
inline constexpr std::size_t kMaskedArgumentCount = 14;

class ProcedureSummary {
 public:
  ProcedureSummary(const program::Catalog& catalog, std::string_view procedure);

  [[nodiscard]] bool may_read(program::TableId table, std::size_t column) const;
  [[nodiscard]] bool may_access(program::TableId table) const {
    return is_incomplete_ || read_columns_.contains(table);
  }
  /// Whether it assigns the column, and never a value that may derive from the former one.
  [[nodiscard]] bool only_overwrites(program::TableId table, std::size_t column) const;
  /// Whether argument `index` of a child `procedure` that it triggers is computed from a value from
  /// which it also computes an addition to a row.
  [[nodiscard]] bool is_debited(std::string_view procedure, std::size_t index) const;
  [[nodiscard]] ArgumentMask get_amount_arguments() const { return amount_arguments_; }
  /// Those that are directly in the key of a written row.
  [[nodiscard]] ArgumentMask get_key_arguments() const;
  /// Whether two of its children that differ in `arguments` write different rows in each statement
  /// whose key has an argument. `sibling_arguments` are those in which any of them differ. False
  /// unless each of those is a key or an added amount, because a key may be a generated id.
  [[nodiscard]] bool writes_other_rows(ArgumentMask arguments,
                                       ArgumentMask sibling_arguments) const;

  /// No trigger_transaction() in it declares a higher criticality.
  [[nodiscard]] Criticality get_max_criticality() const { return max_criticality_; }

 private:
  /// A bit for each input that a value derives from: a parameter of the first call, or an output of
  /// a query. Beyond 63, inputs share bits.
  using Inputs = std::uint64_t;
  /// One of them is a durable row.
  static constexpr Inputs kStoredInput = 1;

  struct Frame {
    const program::Code* code = nullptr;
    /// For each parameter: the bit of the first call's argument that it has, or 0.
    std::vector<ArgumentMask> parameters;
    ArgumentMask site = 0;
    /// For each variable, after the statements so far.
    std::vector<Inputs> slot_inputs;
    /// It runs in a separate transaction.
    bool is_child = false;

    bool operator==(const Frame&) const = default;
    [[nodiscard]] ArgumentMask find_argument(const program::Expression* expression) const;
    /// Returns the arguments that are anywhere in `expression`.
    [[nodiscard]] ArgumentMask collect_arguments(const program::Expression* expression) const;
    [[nodiscard]] Inputs find_inputs(const program::Expression* expression) const;
    [[nodiscard]] bool is_stored(const program::Query& query) const;
  };

  Inputs allocate_input() { return Inputs{2} << (input_count_++ % 63); }
  void add_frame(Frame frame);
  void add_statements(const program::StatementList& statements, Frame& frame);
  void add_call(const program::Call& call, Frame& caller, ArgumentMask site, bool is_child);
  void add_trigger(const program::TriggerCall& call, Frame& frame);
  void add_query(const program::Query& query, std::span<const program::Slot> targets, Frame& frame);
  void add_columns(const program::Query& query);
  void add_keys(const program::Query& query, const Frame& frame);

  std::vector<Frame> frames_;
  /// It has too many calls to follow.
  bool is_incomplete_ = false;
  Criticality max_criticality_ = 0;
  std::size_t input_count_ = 0;
  /// Of the values that its own transaction adds to rows.
  Inputs debit_inputs_ = 0;
  /// For each procedure that its own transaction triggers: those of each argument.
  absl::flat_hash_map<std::string, std::vector<Inputs>> child_inputs_;
  /// Those that an UPDATE combines with the former value of a column.
  ArgumentMask amount_arguments_ = 0;
  absl::flat_hash_map<program::TableId, program::ColumnMask> read_columns_;
  absl::flat_hash_map<program::TableId, program::ColumnMask> assigned_columns_;
  /// Those of `assigned_columns_` whose value may derive from a durable row.
  absl::flat_hash_map<program::TableId, program::ColumnMask> derived_columns_;
  /// For each written key that has arguments: those.
  std::vector<ArgumentMask> inserted_keys_;
  std::vector<ArgumentMask> updated_keys_;
};

}  // namespace firmdb::txn
