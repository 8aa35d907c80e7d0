// The conditions of several rules as one graph, in which equal subexpressions are one node. It
// proves most conditions false for a sample at a few nanoseconds a node, and leaves the rest to the
// interpreter: journal/condition-graph.md. Immutable, and so thread-safe.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Equal for the nodes that compute the same from the same `operands`.
Bytes encode_node_identity(const Expression& expression,
                           const std::vector<std::uint32_t>& operands);

class ConditionGraph {
 public:
  /// Evaluates each node at most once, for one sample.
  class Evaluation {
   public:
    /// `cells` are NEW, followed by OLD if `has_old_row`.
    Evaluation(const ConditionGraph& graph, const Datum* cells, bool has_old_row)
        : graph_(graph),
          cells_(cells),
          has_old_row_(has_old_row),
          values_(graph.initial_values_.begin(), graph.initial_values_.end()) {}

    /// True only if the condition of `rules[rule_index]` is false, any `reset_when` of it is true,
    /// and neither raises an error.
    bool is_quiet(std::size_t rule_index) {
      const Root& root = graph_.roots_[rule_index];
      return get_value(root.condition) == 0 && get_value(root.reset_condition) == 1;
    }

   private:
    double get_value(std::uint32_t index) {
      double& value = values_[index];
      return value != kPending ? value : value = compute_value(index);
    }
    double compute_value(std::uint32_t index);
    /// Returns NaN if computing `datum` has raised an error, and clears that.
    double convert_result(Datum datum);

    const ConditionGraph& graph_;
    const Datum* cells_;
    bool has_old_row_;
    absl::InlinedVector<double, 512> values_;
    Execution execution_;
  };

  /// `rules` are those of one reading table with `column_count` columns, and must outlive it.
  ConditionGraph(std::span<const Rule* const> rules, std::size_t column_count);

 private:
  class Builder;

  /// A value is a finite double that equals the number, boolean, timestamp or interval. It is NaN
  /// for anything else: NULL, an error, a text, or an integer that no double equals.
  static constexpr double kPending = std::numeric_limits<double>::infinity();

  enum class NodeKind : std::uint8_t {
    kColumn,
    kAnd,
    kOr,
    kLess,
    kLessOrEqual,
    /// These have a double precision result.
    kAdd,
    kSubtract,
    kMultiply,
    /// apply_operator() on the values of the operands.
    kOperator,
    /// The interpreter evaluates the whole subexpression.
    kInterpreted,
  };

  struct Node {
    NodeKind kind = NodeKind::kInterpreted;
    bool uses_old_row = false;
    /// The operands, which are equal for a unary operator. For kAnd and kOr, a range of
    /// `operand_lists_`. For kColumn, `left` is the column.
    std::uint32_t left = 0;
    std::uint32_t right = 0;
    const Expression* expression = nullptr;
  };

  struct Root {
    std::uint32_t condition = 0;
    std::uint32_t reset_condition = 0;
  };

  std::vector<Node> nodes_;
  /// For each node: its constant, or kPending.
  std::vector<double> initial_values_;
  std::vector<std::uint32_t> operand_lists_;
  std::vector<Root> roots_;
};

}  // namespace firmdb::program
