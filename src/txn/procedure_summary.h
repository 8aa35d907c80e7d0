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
  /// Whether it assigns the column, and never a value that may derive from the former one.
  [[nodiscard]] bool only_overwrites(program::TableId table, std::size_t column) const;
  /// Whether two calls that differ in `arguments` write different rows in each statement whose key
  /// has an argument. False if there is no such statement. For an INSERT, only those that are
  /// also in `insert_arguments` count.
  [[nodiscard]] bool writes_other_rows(ArgumentMask arguments, ArgumentMask insert_arguments) const;

  /// No trigger_transaction() in it declares a higher criticality.
  [[nodiscard]] Criticality get_max_criticality() const { return max_criticality_; }

 private:
  struct Frame {
    const program::Code* code = nullptr;
    /// For each parameter: the bit of the first call's argument that it has, or 0.
    std::vector<ArgumentMask> parameters;
    ArgumentMask site = 0;
    /// For each variable: whether it may derive from a durable row, after the statements so far.
    std::vector<bool> stored_slots;

    bool operator==(const Frame&) const = default;
    [[nodiscard]] ArgumentMask find_argument(const program::Expression* expression) const;
    [[nodiscard]] bool is_stored(const program::Expression& expression) const;
    [[nodiscard]] bool is_stored(const program::Query& query) const;
  };

  void add_frame(Frame frame);
  void add_statements(const program::StatementList& statements, Frame& frame);
  void add_call(const program::Call& call, Frame& caller, ArgumentMask site);
  void add_query(const program::Query& query, std::span<const program::Slot> targets, Frame& frame);
  void add_columns(const program::Query& query);
  void add_keys(const program::Query& query, const Frame& frame);

  std::vector<Frame> frames_;
  /// It has too many calls to follow.
  bool is_incomplete_ = false;
  Criticality max_criticality_ = 0;
  absl::flat_hash_map<program::TableId, program::ColumnMask> read_columns_;
  absl::flat_hash_map<program::TableId, program::ColumnMask> assigned_columns_;
  /// Those of `assigned_columns_` whose value may derive from a durable row.
  absl::flat_hash_map<program::TableId, program::ColumnMask> derived_columns_;
  /// For each written key that has arguments: those.
  std::vector<ArgumentMask> inserted_keys_;
  std::vector<ArgumentMask> updated_keys_;
};

}  // namespace firmdb::txn
