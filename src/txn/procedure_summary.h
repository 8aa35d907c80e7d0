// What the code of a procedure, and of those that it calls or triggers, does with its arguments. A
// retry uses it to identify children.
#pragma once

#include "program/code.h"

namespace firmdb::txn {

/// Bit 0 is the `site` of a call, and bit n + 1 its argument n.
using ArgumentMask = std::uint32_t;
/// Further arguments have no bit.
inline constexpr std::size_t kMaskedArgumentCount = 14;

class ProcedureSummary {
 public:
  ProcedureSummary(const program::Catalog& catalog, std::string_view procedure);

  /// Whether two of its children that differ in `arguments` write different rows in each statement
  /// whose key has an argument. `sibling_arguments` are those in which any of them differ. False
  /// unless each of those is a key or an added amount, because a key may be a generated id.
  [[nodiscard]] bool writes_other_rows(ArgumentMask arguments,
                                       ArgumentMask sibling_arguments) const;

  /// No trigger_transaction() in it declares a higher criticality.
  [[nodiscard]] Criticality get_max_criticality() const { return max_criticality_; }

 private:
  struct Frame {
    const program::Code* code = nullptr;
    /// For each parameter: the bit of the first call's argument that it has, or 0.
    std::vector<ArgumentMask> parameters;
    ArgumentMask site = 0;

    bool operator==(const Frame&) const = default;
    [[nodiscard]] ArgumentMask find_argument(const program::Expression* expression) const;
    /// Returns the arguments that are anywhere in `expression`.
    [[nodiscard]] ArgumentMask collect_arguments(const program::Expression* expression) const;
  };

  void add_statements(const program::StatementList& statements, const Frame& frame);
  void add_call(const program::Call& call, const Frame& caller, ArgumentMask site);
  void add_trigger(const program::TriggerCall& call, const Frame& frame);
  void add_query(const program::Query& query, const Frame& frame);
  void add_keys(const program::Query& query, const Frame& frame);

  std::vector<Frame> frames_;
  /// It has too many calls to follow.
  bool is_incomplete_ = false;
  Criticality max_criticality_ = 0;
  /// Those that an UPDATE combines with the former value of a column.
  ArgumentMask amount_arguments_ = 0;
  /// For each written key that has arguments: those.
  std::vector<ArgumentMask> inserted_keys_;
  std::vector<ArgumentMask> updated_keys_;
};

}  // namespace firmdb::txn
