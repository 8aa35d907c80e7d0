#include "txn/value_graph.h"

#include <absl/strings/numbers.h>

#include "base/codec.h"
#include "program/operators.h"
#include "txn/write_comparison.h"

namespace firmdb::txn {

using program::Operation;

/// For one search or evaluation.
constexpr int kMaxNodeCount = 64;

struct ValueGraph::Evaluation {
  const Bindings& bindings;
  program::Execution execution;
  int remaining_node_count = kMaxNodeCount;
};

struct ValueGraph::Search {
  NodeId base = kNoNode;
  /// Further nodes count as inputs, which only loses determinants.
  int remaining_node_count = kMaxNodeCount;
  std::size_t base_count = 0;
};

NodeId ValueGraph::add_node(Node node) {
  const auto id = static_cast<NodeId>(nodes_.size());
  if (node.input == 0) {
    if (const auto [entry, is_new] = node_ids_.try_emplace(encode_bytes(node), id); !is_new) {
      return entry->second;
    }
  }
  nodes_.push_back(std::move(node));
  return id;
}

NodeId ValueGraph::add_numeric_constant(std::string digits) {
  double value = 0;
  return absl::SimpleAtod(digits, &value)
             ? add_node({.constant = value, .digits = std::move(digits)})
             : add_input();
}

NodeId ValueGraph::add_operation(Operation operation, Type type, std::vector<NodeId> operands) {
  return add_node({.operation = operation, .type = type, .operands = std::move(operands)});
}

NodeId ValueGraph::skip_casts(NodeId node) const {
  while (nodes_[node].operation == Operation::kCast) {
    node = nodes_[node].operands.front();
  }
  return node;
}

std::vector<NodeId> ValueGraph::list_operands(NodeId node) const {
  std::vector<NodeId> operands = nodes_[skip_casts(node)].operands;
  for (NodeId& operand : operands) {
    operand = skip_casts(operand);
  }
  return operands;
}

const std::optional<Value>& ValueGraph::find_constant(NodeId node) const {
  return nodes_[skip_casts(node)].constant;
}

Dependence ValueGraph::find_dependence(const Node& node, std::size_t index, NodeId base) const {
  using enum Operation;
  const NodeId other = node.operands.size() == 2 ? skip_casts(node.operands[1 - index]) : kNoNode;
  const int sign = compare_numbers(find_constant(other).value_or(Value()), Value(0.0));
  const bool is_added_to_base = base != kNoNode && other == base;
  switch (node.operation) {
    case kAdd:
      return {1, is_added_to_base};
    case kSubtract:
      return {index == 0 ? 1 : -1, is_added_to_base && index == 1};
    case kMultiply:
      return {sign, sign != 0};
    case kDivide:
      return index == 0 ? Dependence{sign, sign != 0} : Dependence{0, false};
    case kNegate:
      return {-1, true};
    case kAbs:
      return {0, true};
    case kLeast:
    case kGreatest:
    case kCoalesce:
      return {1, false};
    default:
      const bool is_rounded = index == 0 && program::is_number_type(node.type) &&
                              node.operation >= kSqrt && node.operation <= kCast;
      return {is_rounded ? 1 : 0, is_rounded};
  }
}

std::optional<Determinants> ValueGraph::search_determinants(NodeId node, Search& search) const {
  if (node == kNoNode) {
    return Determinants();
  }
  if (nodes_[node].constant || node == search.base) {
    search.base_count += node == search.base ? 1 : 0;
    return std::nullopt;
  }
  const std::vector<NodeId>& operands = nodes_[node].operands;
  if (operands.empty() || --search.remaining_node_count < 0) {
    return Determinants{{node, {}}};
  }
  const std::size_t base_count = search.base_count;
  std::optional<Determinants> result;
  for (std::size_t index = 0; index < operands.size(); ++index) {
    const std::optional<Determinants> inner = search_determinants(operands[index], search);
    if (!inner) {
      continue;
    }
    const Dependence outer = find_dependence(nodes_[node], index, search.base);
    Determinants common;
    for (const auto& [id, dependence] : *inner) {
      if (!result) {
        common[id] = {dependence.direction * outer.direction,
                      dependence.is_scaled && outer.is_scaled};
      } else if (result->contains(id)) {
        common[id] = {0, false};
      }
    }
    result = std::move(common);
  }
  if (result && search.base_count == base_count) {
    (*result)[node] = {};
  }
  return result;
}

Determinants ValueGraph::find_determinants(NodeId node, NodeId base) const {
  Search search{base};
  return search_determinants(node, search).value_or(Determinants());
}

std::pair<NodeId, double> ValueGraph::split_offset(NodeId node) const {
  node = skip_casts(node);
  const Node& sum = nodes_[node];
  if (sum.operation == Operation::kAdd || sum.operation == Operation::kSubtract) {
    const std::size_t index =
        sum.operation == Operation::kAdd && find_constant(sum.operands[0]) ? 0 : 1;
    if (const std::optional<Value>& offset = find_constant(sum.operands[index])) {
      if (const std::optional<double> amount = to_amount(*offset)) {
        return {skip_casts(sum.operands[1 - index]),
                sum.operation == Operation::kAdd ? *amount : -*amount};
      }
    }
  }
  return {node, 0};
}

std::set<NodeId> ValueGraph::list_factors(NodeId node) const {
  using enum Operation;
  std::set<NodeId> factors;
  for (std::vector pending{node}; !pending.empty() && std::ssize(factors) < kMaxNodeCount;) {
    const NodeId id = pending.back();
    pending.pop_back();
    const Node& factor = nodes_[id];
    if (!factors.insert(id).second || factor.operands.empty()) {
      continue;
    }
    if (factor.operation == kMultiply || factor.operation == kLeast) {
      pending.insert(pending.end(), factor.operands.begin(), factor.operands.end());
    } else if (factor.operation == kDivide || find_dependence(factor, 0, kNoNode).is_scaled) {
      pending.push_back(factor.operands.front());
    }
  }
  return factors;
}

program::Datum ValueGraph::evaluate_datum(NodeId node, Evaluation& evaluation) const {
  using enum Operation;
  if (const auto bound = evaluation.bindings.find(node); bound != evaluation.bindings.end()) {
    return program::to_datum(bound->second);
  }
  const auto& [input, constant, operation, type, operands, digits] = nodes_[node];
  if (!digits.empty()) {
    return program::cast_datum(evaluation.execution, program::make_text(digits),
                               program::kNumericType);
  }
  if (constant) {
    return program::to_datum(*constant);
  }
  if (operands.empty() || --evaluation.remaining_node_count < 0) {
    return program::make_unknown();
  }
  const program::Datum left = evaluate_datum(operands.front(), evaluation);
  if (operation == kCase || operation == kCoalesce) {
    const std::size_t stride = operation == kCase ? 2 : 1;
    for (std::size_t index = 0; index + 1 < operands.size(); index += stride) {
      const program::Datum test = index == 0 ? left : evaluate_datum(operands[index], evaluation);
      if (!test.is_known() || (operation == kCoalesce && !test.is_null())) {
        return test;
      }
      if (test.is_boolean(true)) {
        return evaluate_datum(operands[index + 1], evaluation);
      }
    }
    return evaluate_datum(operands.back(), evaluation);
  }
  const program::Datum right =
      operands.size() == 1 ? left : evaluate_datum(operands.back(), evaluation);
  if (!left.is_known() || !right.is_known() || operands.size() > 2 || operation < kAnd) {
    return program::make_unknown();
  }
  if (operation == kAnd || operation == kOr) {
    const bool dominant = operation == kOr;
    return left.is_boolean(dominant) || (left.is_null() && !right.is_boolean(dominant)) ? left
                                                                                        : right;
  }
  // A numeric that was bound as a Value has become text, so its operators do not apply.
  const bool has_text =
      left.kind == program::DatumKind::kText || right.kind == program::DatumKind::kText;
  const bool is_supported =
      program::is_comparison(operation)
          ? left.kind == right.kind || left.is_null() || right.is_null()
          : operation <= kCast && !(type == program::kNumericType && has_text);
  return is_supported ? program::apply_operator(evaluation.execution, operation, type, left, right)
                      : program::make_unknown();
}

std::optional<Value> ValueGraph::evaluate_node(NodeId node, const Bindings& bindings) const {
  Evaluation evaluation{bindings};
  const program::Datum result = evaluate_datum(node, evaluation);
  return result.is_known() ? std::optional(program::to_value(result)) : std::nullopt;
}

std::optional<double> ValueGraph::evaluate_at_zero(NodeId node, NodeId input) const {
  const Type type = nodes_[input].type;
  if (type != Type::kDouble && !program::is_integer_type(type)) {
    return std::nullopt;
  }
  const Value zero = type == Type::kDouble ? Value(0.0) : Value(std::int64_t{0});
  return to_amount(evaluate_node(node, {{input, zero}}).value_or(Value()));
}

}  // namespace firmdb::txn
