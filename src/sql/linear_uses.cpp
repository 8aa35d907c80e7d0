#include "sql/linear_uses.h"

#include <absl/algorithm/container.h>

namespace firmdb::sql {
namespace {

bool has_integer_operands(const Expression& expression) {
  return absl::c_all_of(expression.operands, [](const Expression* operand) {
    return program::is_integer_type(operand->type);
  });
}

/// A guard can compare one double with a value, also after additions of values.
bool has_one_double_cell(const Expression& expression) {
  const ExpressionList& operands = expression.operands;
  return operands.size() == 2 && operands[0]->type == Type::kDouble &&
         operands[1]->type == Type::kDouble && expression.operation != Operation::kIsDistinct &&
         (operands[0]->columns == 0 || operands[1]->columns == 0);
}

}  // namespace

void LinearUses::add_condition(const Expression& condition) {
  const Operation operation = condition.operation;
  const bool is_comparison =
      operation == Operation::kIsDistinct ||
      (operation >= Operation::kEqual && operation <= Operation::kLessOrEqual);
  for (const Expression* operand : condition.operands) {
    if (operation == Operation::kAnd || operation == Operation::kOr ||
        operation == Operation::kNot) {
      add_condition(*operand);
    } else if (is_comparison &&
               (has_integer_operands(condition) || has_one_double_cell(condition))) {
      add_value(*operand, false);
    } else {
      other_columns |= operand->columns;
    }
  }
  if (operation == Operation::kColumn) {
    other_columns |= condition.columns;
  }
}

void LinearUses::add_value(const Expression& value, bool is_result) {
  const Operation operation = value.operation;
  const ExpressionList& operands = value.operands;
  const bool is_integer = program::is_integer_type(value.type);
  const bool is_sum = operation == Operation::kAdd || operation == Operation::kSubtract;
  if (operation == Operation::kCase) {
    for (std::size_t index = 0; index + 1 < operands.size(); index += 2) {
      add_condition(*operands[index]);
      add_value(*operands[index + 1], is_result);
    }
    add_value(*operands.back(), is_result);
  } else if (operation == Operation::kColumn) {
    result_columns |= is_result ? value.columns : 0;
  } else if (operation == Operation::kVariable && (is_integer || value.type == Type::kDouble)) {
    (is_result ? result_slots : condition_slots).push_back(value.index);
  } else if ((is_sum && has_one_double_cell(value)) ||
             (is_integer && has_integer_operands(value) &&
              (is_sum || operation == Operation::kNegate || operation == Operation::kCast ||
               (operation == Operation::kMultiply && !is_result)))) {
    for (const Expression* operand : operands) {
      add_value(*operand, is_result);
    }
  } else {
    other_columns |= value.columns;
  }
}

}  // namespace firmdb::sql
