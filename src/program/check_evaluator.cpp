#include "program/check_evaluator.h"

#include "program/operators.h"

namespace firmdb::program {
namespace {

/// nullopt is NULL, or the value after an error.
using WideInteger = std::optional<__int128>;

/// Returns the result operand of a CASE, or nullptr after an error.
const Expression* select_branch(Execution& execution, const ExpressionList& operands,
                                const Datum* cells) {
  for (std::size_t index = 0; index + 1 < operands.size(); index += 2) {
    if (evaluate_exactly(execution, *operands[index], cells).is_boolean(true)) {
      return operands[index + 1];
    }
  }
  return execution.error ? nullptr : operands.back();
}

WideInteger apply_wide_operator(Execution& execution, Operation operation, __int128 left,
                                __int128 right) {
  __int128 result = 0;
  const bool has_overflow =
      operation == Operation::kAdd        ? __builtin_add_overflow(left, right, &result)
      : operation == Operation::kMultiply ? __builtin_mul_overflow(left, right, &result)
                                          : __builtin_sub_overflow(left, right, &result);
  if (has_overflow) {
    execution.set_error(Reason::kDataError, "bigint out of range");
    return std::nullopt;
  }
  return result;
}

WideInteger evaluate_integer(Execution& execution, const Expression& expression,
                             const Datum* cells) {
  const Operation operation = expression.operation;
  const ExpressionList& operands = expression.operands;
  if (operation == Operation::kCase) {
    const Expression* const branch = select_branch(execution, operands, cells);
    return branch != nullptr ? evaluate_integer(execution, *branch, cells) : std::nullopt;
  }
  const bool is_linear = operation == Operation::kAdd || operation == Operation::kSubtract ||
                         operation == Operation::kMultiply || operation == Operation::kNegate ||
                         (operation == Operation::kCast && expression.type >= operands[0]->type);
  if (!is_linear || !is_integer_type(operands.front()->type) ||
      !is_integer_type(operands.back()->type)) {
    const Datum value = evaluate_exactly(execution, expression, cells);
    return value.kind == DatumKind::kInteger ? WideInteger(value.integer) : std::nullopt;
  }
  const WideInteger left =
      operands.size() == 1 ? 0 : evaluate_integer(execution, *operands[0], cells);
  const WideInteger right = evaluate_integer(execution, *operands.back(), cells);
  if (!left || !right) {
    return std::nullopt;
  }
  return operation == Operation::kCast ? right
                                       : apply_wide_operator(execution, operation, *left, *right);
}

Datum compare_integers(Execution& execution, const Expression& comparison, const Datum* cells) {
  const WideInteger left = evaluate_integer(execution, *comparison.operands[0], cells);
  const WideInteger right = evaluate_integer(execution, *comparison.operands[1], cells);
  if (!left || !right) {
    return execution.error ? make_unknown() : Datum{};
  }
  // Comparing the two indicators has the same result as comparing the values.
  return apply_operator(execution, comparison.operation, Type::kBoolean,
                        make_integer(*left > *right ? 1 : 0), make_integer(*left < *right ? 1 : 0));
}

}  // namespace

Datum evaluate_wide_condition(Execution& execution, const Expression& condition,
                              const Datum* cells) {
  const Operation operation = condition.operation;
  const ExpressionList& operands = condition.operands;
  if (operation == Operation::kAnd || operation == Operation::kOr) {
    Datum result = make_boolean(operation == Operation::kAnd);
    for (const Expression* operand : operands) {
      result = combine_conditions(execution, operation, result,
                                  evaluate_wide_condition(execution, *operand, cells));
      if (result.is_unknown() || result.is_boolean(operation == Operation::kOr)) {
        break;
      }
    }
    return result;
  }
  if (operation == Operation::kNot) {
    const Datum value = evaluate_wide_condition(execution, *operands[0], cells);
    return apply_operator(execution, operation, Type::kBoolean, value, value);
  }
  if (operation == Operation::kCase) {
    const Expression* const branch = select_branch(execution, operands, cells);
    return branch != nullptr ? evaluate_wide_condition(execution, *branch, cells) : make_unknown();
  }
  const bool has_integer_operands =
      operation >= Operation::kEqual && operation <= Operation::kLessOrEqual &&
      is_integer_type(operands[0]->type) && is_integer_type(operands[1]->type);
  return has_integer_operands ? compare_integers(execution, condition, cells)
                              : evaluate_exactly(execution, condition, cells);
}

}  // namespace firmdb::program
