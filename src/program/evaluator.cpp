#include "program/evaluator.h"

#include "base/assert.h"
#include "program/lookups.h"
#include "program/operators.h"
#include "program/record_fields.h"
#include "program/rule_inputs.h"
#include "program/speculation.h"
#include "program/subquery.h"
#include "program/template_recorder.h"
#include "program/value_text.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kMaxMessageCharacters = 1000;

Datum evaluate_context_function(Execution& execution, Operation operation) {
  if (operation == Operation::kNow) {
    return to_datum(execution.context->started_at);
  }
  const TransactionInfo* const transaction = execution.context->transaction;
  if (transaction == nullptr) {
    return execution.set_error(Reason::kInvalidRequest, "function requires a transaction");
  }
  switch (operation) {
    case Operation::kEventTime:
      return make_datum(DatumKind::kTimestamp, transaction->event_time.time_since_epoch().count());
    case Operation::kTransactionId:
      return make_text(execution.arena.copy_text(to_string(transaction->id)));
    case Operation::kCurrentCriticality:
      return make_integer(transaction->criticality);
    default:
      return make_integer(execution.context->requested_site.value_or(transaction->id.get_home()));
  }
}

Datum evaluate_logical(Execution& execution, const Expression& expression, const Datum* row) {
  const bool absorbing_value = expression.operation == Operation::kOr;
  Datum result = make_boolean(!absorbing_value);
  for (const Expression* operand : expression.operands) {
    const Datum value = evaluate_lazily(execution, *operand, row);
    if (execution.error && result.is_symbolic()) {
      // The error counts only if the earlier operands do not short-circuit.
      execution.is_error_speculative = true;
      return make_unknown();
    }
    if (value.is_boolean(!absorbing_value)) {
      continue;
    }
    result = combine_conditions(execution, expression.operation, result, value);
    if (result.is_unknown() || result.is_boolean(absorbing_value)) {
      break;
    }
  }
  return result;
}

Datum evaluate_case(Execution& execution, const ExpressionList& operands, const Datum* row) {
  for (std::size_t index = 0; index + 1 < operands.size(); index += 2) {
    Datum condition = evaluate_lazily(execution, *operands[index], row);
    if (!condition.is_known()) {
      condition = decide_condition(execution, condition, false);
    }
    if (condition.is_unknown()) {
      return condition;
    }
    if (condition.is_boolean(true)) {
      return evaluate_lazily(execution, *operands[index + 1], row);
    }
  }
  return evaluate_lazily(execution, *operands.back(), row);
}

Datum evaluate_coalesce(Execution& execution, const ExpressionList& operands, const Datum* row) {
  for (const Expression* operand : operands) {
    if (const Datum value = evaluate_exactly(execution, *operand, row); !value.is_null()) {
      return value;
    }
  }
  return {};
}

[[gnu::noinline]] Datum evaluate_special_form(Execution& execution, const Expression& expression,
                                              const Datum* row) {
  FIRMDB_ASSERT(expression.operation > Operation::kColumn);
  if (!execution.charge_steps(1 + expression.operands.size() / 4)) {
    return make_unknown();
  }
  switch (expression.operation) {
    case Operation::kAnd:
    case Operation::kOr:
      return evaluate_logical(execution, expression, row);
    case Operation::kCase:
      return evaluate_case(execution, expression.operands, row);
    case Operation::kCoalesce:
      return evaluate_coalesce(execution, expression.operands, row);
    case Operation::kOuterValue:
      return execution.store->get_lookups().outer_values[expression.index];
    case Operation::kSubquery:
      return evaluate_subquery(execution, static_cast<const Subquery&>(expression), row);
    case Operation::kRecordField:
      return evaluate_record_field(execution, expression);
    case Operation::kRequiredSetting:
      return evaluate_required_setting(execution, expression, row);
    default:
      return evaluate_context_function(execution, expression.operation);
  }
}

/// Whether evaluate_record_field() would return `value` as it is. Text may mark an absent field.
bool has_field_type(Datum value, Type type) {
  return value.is_null() ||
         (value.kind == get_datum_kind(type) && value.kind != DatumKind::kText &&
          (value.kind != DatumKind::kInteger || is_in_range(type, value.integer)));
}

bool are_integers(Datum left, Datum right) {
  return left.kind == DatumKind::kInteger && right.kind == DatumKind::kInteger;
}

[[gnu::always_inline]] inline Datum apply_to_integers(Execution& execution,
                                                      const Expression& expression, Datum left,
                                                      Datum right) {
  const Operation operation = expression.operation;
  if (is_comparison(operation)) {
    return apply_comparison(operation, compare_numbers(left.integer, right.integer), left, right);
  }
  if (operation >= Operation::kAdd && operation <= Operation::kShiftRight &&
      is_integer_type(expression.type)) {
    return apply_integer(execution, operation, expression.type, left.integer, right.integer);
  }
  return apply_operator(execution, operation, expression.type, left, right);
}

[[gnu::noinline]] Datum evaluate_tree(Execution& execution, const Expression& expression,
                                      const Datum* row) {
  if (execution.recorder != nullptr) [[unlikely]] {
    if (const auto value = execution.recorder->get_values().record_expression(expression, row)) {
      return *value;
    }
  }
  if (expression.operation < Operation::kIsNull) {
    return evaluate_special_form(execution, expression, row);
  }
  if (++execution.step_count > execution.max_steps && !execution.charge_steps(0)) [[unlikely]] {
    return make_unknown();
  }
  const ExpressionList& operands = expression.operands;
  const Datum left = evaluate_lazily(execution, *operands[0], row);
  const Datum right = operands.size() == 1 ? left : evaluate_lazily(execution, *operands[1], row);
  return are_integers(left, right)
             ? apply_to_integers(execution, expression, left, right)
             : apply_operator(execution, expression.operation, expression.type, left, right);
}

}  // namespace

Datum evaluate_operation(Execution& execution, const Expression& expression, const Datum* row) {
  if (expression.operation == Operation::kRecordField && expression.index != 0 &&
      execution.step_count < execution.max_steps && execution.recorder == nullptr) {
    if (const Datum value = execution.variables[expression.index];
        has_field_type(value, expression.type) && !execution.error) {
      ++execution.step_count;
      return value;
    }
  }
  // The most frequent operation is an operator on two integers that are not subexpressions.
  const ExpressionList& operands = expression.operands;
  if (expression.operation > Operation::kIsNull && execution.step_count < execution.max_steps) {
    const Datum* const left = find_leaf_value(execution, *operands.front(), row);
    const Datum* const right = find_leaf_value(execution, *operands.back(), row);
    if (left != nullptr && right != nullptr && are_integers(*left, *right)) {
      ++execution.step_count;
      return apply_to_integers(execution, expression, *left, *right);
    }
  }
  if (expression.operation == Operation::kJoinedColumn) {
    ++execution.step_count;
    return execution.store->get_lookups().joined_row[expression.index];
  }
  return evaluate_tree(execution, expression, row);
}

Datum* evaluate_list(Execution& execution, const ExpressionList& expressions, const Datum* row) {
  auto* const values = execution.arena.allocate_uninitialized<Datum>(expressions.size());
  Datum* next_value = values;
  for (const Expression* expression : expressions) {
    *next_value++ = evaluate_lazily(execution, *expression, row);
  }
  return values;
}

std::optional<std::string> format_raise_message(Execution& execution, const Raise& raise) {
  std::string message = raise.fragments.front();
  for (std::size_t index = 0; index < raise.arguments.size(); ++index) {
    const Datum argument = evaluate_exactly(execution, *raise.arguments[index]);
    if (argument.is_unknown() || !execution.charge_bytes(message.size() + argument.text_bytes)) {
      return std::nullopt;
    }
    message += fmt::format("{:.{}}{}", format_value(to_value(argument)), kMaxMessageCharacters,
                           raise.fragments[index + 1]);
  }
  return message;
}

}  // namespace firmdb::program
