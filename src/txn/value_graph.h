// The expressions that a trace has met, as a graph in which equal nodes have equal values within a
// run. It proves that two values are functions of the same one.
#pragma once

#include <map>
#include <set>

#include "program/expression.h"

namespace firmdb::txn {

using NodeId = std::uint32_t;
/// Stands for a value about which nothing is known.
inline constexpr NodeId kNoNode = 0;

/// How a value follows the only value that it depends on.
struct Dependence {
  /// 1 if it never falls while that rises, -1 if it never rises, and otherwise 0.
  int direction = 1;
  /// Its magnitude is 0 for 0, and never falls while that one's magnitude rises.
  bool is_scaled = true;
};

/// Each value of which another one is a function, without further inputs.
using Determinants = std::map<NodeId, Dependence>;

using Bindings = std::map<NodeId, Value>;

class ValueGraph {
 public:
  /// Returns a new node, which equals no other.
  NodeId add_input() { return add_node({.input = nodes_.size()}); }
  /// Has no effect unless `node` is an input.
  void set_input_type(NodeId node, Type type) {
    nodes_[node].type = nodes_[node].input != 0 ? type : nodes_[node].type;
  }
  NodeId add_constant(Value value) { return add_node({.constant = std::move(value)}); }
  /// `digits` is a constant of type numeric, which a Value has as text.
  NodeId add_numeric_constant(std::string digits);
  NodeId add_operation(program::Operation operation, Type type, std::vector<NodeId> operands);

  /// Ignores the casts of `node` and of its operands.
  [[nodiscard]] std::vector<NodeId> list_operands(NodeId node) const;
  /// `base` is kNoNode, or the former value of the column that `node` is assigned to. The result is
  /// then that of the difference between them.
  [[nodiscard]] Determinants find_determinants(NodeId node, NodeId base = kNoNode) const;
  /// Splits `node` into another node, and the constant that is added to it, as to_amount() has it.
  [[nodiscard]] std::pair<NodeId, double> split_offset(NodeId node) const;
  /// Returns `node`, and each node of which it is a multiple, a fraction or a capped value.
  [[nodiscard]] std::set<NodeId> list_factors(NodeId node) const;
  /// Returns nullopt if `node` needs an input that `bindings` lacks, is too large, or fails.
  [[nodiscard]] std::optional<Value> evaluate_node(NodeId node, const Bindings& bindings) const;
  /// Returns the amount of `node` if its determinant `input` is 0.
  [[nodiscard]] std::optional<double> evaluate_at_zero(NodeId node, NodeId input) const;

 private:
  struct Node {
    /// 0 unless it is an input.
    std::size_t input = 0;
    std::optional<Value> constant;
    program::Operation operation{};
    Type type{};
    std::vector<NodeId> operands;
    /// The exact value of a numeric, whose `constant` is the nearest double.
    std::string digits;
  };
  struct Search;
  struct Evaluation;

  NodeId add_node(Node node);
  [[nodiscard]] NodeId skip_casts(NodeId node) const;
  [[nodiscard]] const std::optional<Value>& find_constant(NodeId node) const;
  /// How `node` follows its operand `index`, if the others are constant or `base`.
  [[nodiscard]] Dependence find_dependence(const Node& node, std::size_t index, NodeId base) const;
  /// Returns nullopt for a value that depends on nothing but constants and the search's base.
  std::optional<Determinants> search_determinants(NodeId node, Search& search) const;

  program::Datum evaluate_datum(NodeId node, Evaluation& evaluation) const;

  std::vector<Node> nodes_{1};
  /// By encoding.
  std::map<Bytes, NodeId> node_ids_;
};

}  // namespace firmdb::txn
