#include "sql/expression_builder.h"

#include <functional>

#include "program/evaluator.h"
#include "program/operators.h"
#include "program/timestamp_parser.h"
#include "program/value_text.h"
#include "sql/compile_limits.h"

namespace firmdb::sql {
namespace {

using program::is_integer_type;
using program::is_number_type;

/// Folding repeat() must not make a small statement large.
constexpr std::uint32_t kMaxFoldedBytes = 4096;

Expression* add_node(Scope& scope, Operation operation, Type type, Position position) {
  // With its list link and a reference to it.
  charge_compiled_bytes(scope, sizeof(Expression) + (2 * sizeof(void*)), position);
  Expression& node = scope.pool.nodes.emplace_front();
  node.operation = operation;
  node.type = type;
  node.position = position;
  return &node;
}

/// An expression that fails is left to fail when, and if, it is evaluated.
[[gnu::noinline]] Expression* fold_constant(Scope& scope, Expression* node) {
  program::Execution execution;
  const program::Datum value = program::evaluate_exactly(execution, *node);
  if (execution.error || value.text_bytes > kMaxFoldedBytes) {
    return node;
  }
  Expression* const constant = make_constant(scope, node->type, value, node->position);
  constant->is_numeric = node->is_numeric;
  return constant;
}

/// For the types that no Value has.
[[gnu::noinline]] const Expression* cast_constant(Scope& scope, Type type, std::string_view text,
                                                  Position position) {
  program::Execution execution;
  const program::Datum value = program::cast_datum(execution, program::make_text(text), type);
  if (execution.error) {
    throw CompileError{{execution.error->reason, execution.error->message, position}};
  }
  return make_constant(scope, type, value, position);
}

bool is_number_array(Type type) {
  return program::is_array_type(type) && is_number_type(program::get_element_type(type));
}

bool can_cast(Type source, Type target, CastContext context) {
  if (program::is_array_type(source) && program::is_array_type(target)) {
    // The elements are converted through their text, which would not round a double.
    const Type from = program::get_element_type(source);
    const Type to = program::get_element_type(target);
    return (from == Type::kText || (is_integer_type(from) && is_number_type(to))) &&
           can_cast(from, to, context);
  }
  if (is_number_type(source) && is_number_type(target)) {
    return get_wider_type(source, target) == target || context >= CastContext::kAssignment;
  }
  if (target == Type::kText) {
    return context >= CastContext::kAssignment;
  }
  return context == CastContext::kExplicit &&
         (source == Type::kText || (source == Type::kBoolean && target == Type::kInteger) ||
          (source == Type::kInteger && target == Type::kBoolean));
}

const Expression* assign_type(Scope& scope, const Expression& untyped, Type type) {
  if (untyped.operation == Operation::kVariable) {
    std::optional<Type>& inferred =
        scope.parameter_types[untyped.index - program::kFirstParameterSlot];
    inferred = inferred.value_or(type);
    return make_variable(scope, *inferred, untyped.index, untyped.position);
  }
  if (untyped.constant.is_null()) {
    return make_constant(scope, type, {}, untyped.position);
  }
  if (type == Type::kTimestamp || type == program::get_array_type(Type::kTimestamp)) {
    // No expression uses this node. It lets a session find the literal after constant folding.
    make_constant(scope, type, untyped.constant, untyped.position)->is_untyped = true;
  }
  return parse_constant(scope, type, untyped.constant.get_text(), untyped.position);
}

/// Call it before `expression` becomes text for lack of a context.
void record_default_type(Scope& scope, const Expression& expression) {
  if (is_untyped_parameter(expression) &&
      !scope.parameter_types[expression.index - program::kFirstParameterSlot]) {
    scope.default_text_parameters.insert(expression.index);
  }
}

/// Unlike with ==, a NaN equals itself.
bool are_identical(program::Datum left, program::Datum right) {
  return left.kind == program::DatumKind::kDouble && right.kind == left.kind
             ? program::compare_datums(left, right) == 0
             : to_value(left) == to_value(right);
}

}  // namespace

Expression* make_constant(Scope& scope, Type type, program::Datum value, Position position) {
  if (value.kind == program::DatumKind::kText || value.kind == program::DatumKind::kNumeric) {
    charge_compiled_bytes(scope, value.text_bytes, position);
    value.text = scope.pool.texts.emplace_front(value.get_text()).data();
  }
  Expression* const node = add_node(scope, Operation::kConstant, type, position);
  node->constant = value;
  return node;
}

Expression* make_variable(Scope& scope, Type type, Slot slot, Position position) {
  scope.used_slots.push_back(slot);
  Expression* const node = add_node(scope, Operation::kVariable, type, position);
  node->index = slot;
  node->is_numeric = type == Type::kBigint && scope.sum_parameters.contains(slot);
  return node;
}

Expression* make_column(Scope& scope, Type type, std::size_t cell_index, Position position) {
  scope.has_column_reference = true;
  Expression* const node = add_node(scope, Operation::kColumn, type, position);
  node->index = cell_index;
  node->columns = program::get_column_bit(cell_index);
  return node;
}

Expression* make_cell_reference(Scope& scope, std::span<const RowSource> sources,
                                std::size_t cell_index, Position position) {
  const program::Column& column = get_cell_column(sources, cell_index);
  Expression* const node = make_column(scope, column.type, cell_index, position);
  node->is_numeric = column.is_numeric;
  return node;
}

Expression* make_outer_reference(Scope& scope, Operation operation, const Expression& value,
                                 std::size_t index) {
  Expression* const node = add_node(scope, operation, value.type, value.position);
  node->index = index;
  node->is_numeric = value.is_numeric;
  return node;
}

void set_operands(Expression& node, ExpressionList operands) {
  std::size_t node_count = 1;
  node.columns = 0;
  for (const Expression* operand : operands) {
    node.columns |= operand->columns;
    node_count += operand->node_count;
  }
  check_limit(node_count, kMaxExpressionNodes, "expression size", node.position);
  node.node_count = node_count;
  node.operands = std::move(operands);
}

const Expression* make_subquery(Scope& scope, const program::Subquery& subquery,
                                ExpressionList operands) {
  const auto node = std::make_shared<program::Subquery>(subquery);
  set_operands(*node, std::move(operands));
  return scope.pool.subqueries.emplace_front(node).get();
}

Expression* make_operation(Scope& scope, Operation operation, Type type, ExpressionList operands) {
  Expression& node = *add_node(scope, operation, type, operands.front()->position);
  const bool is_constant = std::ranges::all_of(operands, [](const Expression* operand) {
    return operand->operation == Operation::kConstant;
  });
  node.is_numeric = (type == Type::kBigint || type == program::get_array_type(Type::kBigint)) &&
                    std::ranges::any_of(operands, &Expression::is_numeric);
  set_operands(node, std::move(operands));
  const bool is_costly =
      operation == Operation::kLike ||
      (operation == Operation::kRepeat && node.operands[1]->constant.integer > kMaxFoldedBytes);
  return is_constant && !is_costly ? fold_constant(scope, &node) : &node;
}

bool are_equivalent(const Expression* left, const Expression* right) {
  if (left == nullptr || right == nullptr) {
    return left == right;
  }
  return left->operation == right->operation && left->type == right->type &&
         left->index == right->index && left->node_count == right->node_count &&
         are_identical(left->constant, right->constant) &&
         std::ranges::equal(left->operands, right->operands, are_equivalent);
}

std::size_t find_equivalent(const ExpressionList& list, const Expression* expression) {
  return std::ranges::find_if(list, std::bind_front(are_equivalent, expression)) - list.begin();
}

const Expression* parse_constant(Scope& scope, Type type, std::string_view text,
                                 Position position) {
  if (type >= kNumericType) {
    return cast_constant(scope, type, text, position);
  }
  const auto parsed = type == Type::kTimestamp && scope.catalog.is_compiling_stored_definition
                          ? program::parse_value(type, program::pad_short_year(text))
                          : program::parse_value(type, text);
  if (const auto* error = std::get_if<Error>(&parsed)) {
    throw CompileError{{error->reason, error->message, position}};
  }
  return make_constant(scope, type, program::to_datum(std::get<Value>(parsed)), position);
}

Type get_wider_type(Type left, Type right) {
  return left == Type::kDouble || right == Type::kDouble ? Type::kDouble : std::max(left, right);
}

bool is_numeric(const Expression& expression) {
  return expression.type == kNumericType ||
         (expression.is_numeric && expression.type == Type::kBigint);
}

bool is_untyped_parameter(const Expression& expression) {
  return expression.is_untyped && expression.operation == Operation::kVariable;
}

void mark_sum_parameters(Scope& scope, std::span<const Expression* const> operands) {
  const auto is_sum = [](const Expression* operand) {
    return operand->is_numeric && operand->type == Type::kBigint;
  };
  if (std::ranges::none_of(operands, is_sum) ||
      std::ranges::count(operands, Type::kDouble, &Expression::type) > 0) {
    return;
  }
  for (const Expression* operand : operands) {
    if (is_untyped_parameter(*operand) &&
        !scope.parameter_types[operand->index - program::kFirstParameterSlot]) {
      scope.sum_parameters.insert(operand->index);
    }
  }
}

void infer_number_parameters(Scope& scope, std::span<const Expression*> operands) {
  mark_sum_parameters(scope, operands);
  std::optional<Type> widest;
  for (const Expression* operand : operands) {
    if (!operand->is_untyped && is_number_type(operand->type)) {
      const Type type = is_numeric(*operand) ? kNumericType : operand->type;
      widest = get_wider_type(widest.value_or(type), type);
    }
  }
  for (const Expression*& operand : operands) {
    if (widest && is_untyped_parameter(*operand)) {
      operand = assign_type(scope, *operand, *widest);
    }
  }
}

const Expression* coerce_expression(Scope& scope, const Expression* expression, Type type,
                                    CastContext context) {
  if (expression->is_untyped) {
    expression = assign_type(scope, *expression, type);
  }
  const Type source = expression->type;
  if (source == type || (is_integer_type(source) && is_integer_type(type) && source < type)) {
    return expression;
  }
  // A stored definition may pass a quotient of sums, which was a bigint when it was accepted.
  const bool is_former_integer = scope.catalog.is_compiling_stored_definition &&
                                 ((source == kNumericType && type == Type::kBigint) ||
                                  (is_number_array(source) && is_number_array(type)));
  if (!can_cast(source, type, context) && !is_former_integer) {
    throw_error(expression->position, "expected type {}, but the expression has type {}",
                program::get_type_name(type), program::get_type_name(source));
  }
  Expression* const cast = make_operation(scope, Operation::kCast, type, {expression});
  cast->is_numeric = false;
  return cast;
}

const Expression* resolve_untyped(Scope& scope, const Expression* expression) {
  if (scope.subquery_depth > 0) {
    record_default_type(scope, *expression);
  }
  return expression->is_untyped ? assign_type(scope, *expression, Type::kText) : expression;
}

Type unify_types(Scope& scope, std::span<const Expression*> expressions) {
  mark_sum_parameters(scope, expressions);
  std::optional<Type> common;
  for (const Expression* expression : expressions) {
    if (!expression->is_untyped &&
        (!common || (is_number_type(*common) && is_number_type(expression->type)) ||
         (is_number_array(*common) && is_number_array(expression->type)))) {
      common = get_wider_type(common.value_or(expression->type), expression->type);
    }
  }
  // An earlier use, such as $1 || 'a', may have made them text.
  const bool are_text_parameters =
      scope.infers_parameters && common == Type::kText &&
      std::ranges::all_of(expressions, [](const Expression* expression) {
        return expression->operation == Operation::kVariable;
      });
  for (const Expression*& expression : expressions) {
    if (are_text_parameters) {
      scope.default_text_parameters.insert(expression->index);
    }
    if (!common) {
      record_default_type(scope, *expression);
    }
    expression = coerce_expression(scope, expression, common.value_or(Type::kText));
  }
  return common.value_or(Type::kText);
}

}  // namespace firmdb::sql
