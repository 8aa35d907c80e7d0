#include "program/condition_graph.h"

#include <cmath>

#include "base/codec.h"
#include "program/evaluator.h"
#include "program/operators.h"

namespace firmdb::program {
namespace {

constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();

double keep_finite(double value) { return std::isfinite(value) ? value : kUnknown; }

double to_node_value(Datum datum) {
  constexpr std::int64_t kMaxExactInteger = std::int64_t{1} << 53U;
  if (datum.kind == DatumKind::kDouble) {
    return keep_finite(datum.real);
  }
  const bool has_integer = datum.kind == DatumKind::kBoolean || datum.kind == DatumKind::kInteger ||
                           datum.kind == DatumKind::kTimestamp ||
                           datum.kind == DatumKind::kInterval;
  return has_integer && datum.integer >= -kMaxExactInteger && datum.integer <= kMaxExactInteger
             ? static_cast<double>(datum.integer)
             : kUnknown;
}

Datum to_operand(double value, Type type) {
  return type == Type::kDouble ? make_double(value)
                               : make_datum(get_datum_kind(type), static_cast<std::int64_t>(value));
}

bool has_node_value(const Expression* expression) {
  return expression->type != Type::kText && expression->type < kNumericType;
}

}  // namespace

Bytes encode_node_identity(const Expression& expression,
                           const std::vector<std::uint32_t>& operands) {
  const Datum constant = expression.constant;
  const bool has_text = constant.kind == DatumKind::kText || constant.kind == DatumKind::kNumeric;
  ByteWriter writer;
  encode_to(writer, expression.operation);
  encode_to(writer, expression.type);
  encode_to(writer, expression.index);
  encode_to(writer, operands);
  encode_to(writer, constant.kind);
  if (has_text) {
    encode_to(writer, constant.get_text());
  } else {
    encode_to(writer, constant.integer);
  }
  return Bytes(writer.get_view());
}

class ConditionGraph::Builder {
 public:
  Builder(ConditionGraph& graph, std::size_t column_count)
      : graph_(graph), column_count_(column_count) {
    append_node({}, 1);
  }

  /// Returns the index of the node. A null `expression` is true.
  std::uint32_t add_expression(const Expression* expression) {
    if (expression == nullptr) {
      return 0;
    }
    Node node{classify_expression(*expression), false, expression->index, 0, expression};
    node.uses_old_row = node.kind == NodeKind::kColumn && expression->index >= column_count_;
    std::vector<std::uint32_t> operands;
    for (const Expression* operand : expression->operands) {
      operands.push_back(add_expression(operand));
      node.uses_old_row = node.uses_old_row || graph_.nodes_[operands.back()].uses_old_row;
    }
    const auto [entry, is_new] =
        indexes_.try_emplace(encode_node_identity(*expression, operands),
                             static_cast<std::uint32_t>(graph_.nodes_.size()));
    if (!is_new) {
      return entry->second;
    }
    if (node.kind == NodeKind::kAnd || node.kind == NodeKind::kOr) {
      node.left = static_cast<std::uint32_t>(graph_.operand_lists_.size());
      std::ranges::copy(operands, std::back_inserter(graph_.operand_lists_));
      node.right = static_cast<std::uint32_t>(graph_.operand_lists_.size());
    } else if (!operands.empty()) {
      node.left = operands.front();
      node.right = operands.back();
    }
    append_node(node, expression->operation == Operation::kConstant
                          ? to_node_value(expression->constant)
                          : kPending);
    return entry->second;
  }

 private:
  static NodeKind classify_expression(const Expression& expression) {
    const Operation operation = expression.operation;
    if (operation == Operation::kColumn) {
      return NodeKind::kColumn;
    }
    if (operation == Operation::kAnd || operation == Operation::kOr) {
      return operation == Operation::kAnd ? NodeKind::kAnd : NodeKind::kOr;
    }
    // A node's value does not tell NULL from an error.
    const bool needs_null = operation == Operation::kIsNull || operation == Operation::kIsDistinct;
    if (operation < Operation::kIsNull || needs_null ||
        !std::ranges::all_of(expression.operands, has_node_value)) {
      return NodeKind::kInterpreted;
    }
    const bool is_double = expression.type == Type::kDouble;
    switch (operation) {
      case Operation::kLess:
        return NodeKind::kLess;
      case Operation::kLessOrEqual:
        return NodeKind::kLessOrEqual;
      case Operation::kAdd:
        return is_double ? NodeKind::kAdd : NodeKind::kOperator;
      case Operation::kSubtract:
        return is_double ? NodeKind::kSubtract : NodeKind::kOperator;
      case Operation::kMultiply:
        return is_double ? NodeKind::kMultiply : NodeKind::kOperator;
      default:
        return NodeKind::kOperator;
    }
  }

  void append_node(const Node& node, double initial_value) {
    graph_.nodes_.push_back(node);
    graph_.initial_values_.push_back(initial_value);
  }

  ConditionGraph& graph_;
  std::size_t column_count_;
  absl::flat_hash_map<Bytes, std::uint32_t> indexes_;
};

ConditionGraph::ConditionGraph(std::span<const Rule* const> rules, std::size_t column_count) {
  Builder builder(*this, column_count);
  for (const Rule* rule : rules) {
    roots_.push_back({builder.add_expression(rule->code->condition),
                      builder.add_expression(rule->code->reset_condition)});
  }
}

double ConditionGraph::Evaluation::convert_result(Datum datum) {
  execution_.step_count = 0;
  if (execution_.error) [[unlikely]] {
    execution_.error.reset();
    return kUnknown;
  }
  return to_node_value(datum);
}

double ConditionGraph::Evaluation::compute_value(std::uint32_t index) {
  const Node& node = graph_.nodes_[index];
  if (node.kind == NodeKind::kAnd || node.kind == NodeKind::kOr) {
    // Like the interpreter, it stops at the first operand that decides or fails.
    const double neutral_value = node.kind == NodeKind::kAnd ? 1 : 0;
    double value = neutral_value;
    for (std::uint32_t position = node.left; position < node.right && value == neutral_value;
         ++position) {
      value = get_value(graph_.operand_lists_[position]);
    }
    return value;
  }
  if (node.kind == NodeKind::kColumn || node.kind == NodeKind::kInterpreted) {
    if (node.uses_old_row && !has_old_row_) {
      return kUnknown;
    }
    return node.kind == NodeKind::kColumn
               ? to_node_value(cells_[node.left])
               : convert_result(evaluate_exactly(execution_, *node.expression, cells_));
  }
  const double left = get_value(node.left);
  const double right = get_value(node.right);
  if (std::isunordered(left, right)) {
    return kUnknown;
  }
  switch (node.kind) {
    case NodeKind::kLess:
      return left < right ? 1 : 0;
    case NodeKind::kLessOrEqual:
      return left <= right ? 1 : 0;
    case NodeKind::kAdd:
      return keep_finite(left + right);
    case NodeKind::kSubtract:
      return keep_finite(left - right);
    case NodeKind::kMultiply:
      // An underflow is an error too.
      return left * right == 0 && left != 0 && right != 0 ? kUnknown : keep_finite(left * right);
    default:
      const Expression& expression = *node.expression;
      return convert_result(apply_operator(execution_, expression.operation, expression.type,
                                           to_operand(left, expression.operands.front()->type),
                                           to_operand(right, expression.operands.back()->type)));
  }
}

}  // namespace firmdb::program
