#include "program/rule_inputs.h"

#include "program/evaluator.h"
#include "program/value_text.h"

namespace firmdb::program {
namespace {

Error describe_fault(const WindowInput& window, WindowFault fault, const Datum* cells) {
  switch (fault) {
    case WindowFault::kGap:
      return {Reason::kStaleReading, "its samples have a gap longer than valid_for"};
    case WindowFault::kTooFewSamples:
      return {Reason::kStaleReading, "it has too few samples with a value"};
    case WindowFault::kTooManySamples:
      return {Reason::kLimitExceeded, fmt::format("it has over {} samples", kMaxWindowSamples)};
    case WindowFault::kOutOfMemory:
      return {Reason::kLimitExceeded, "the site has reached row_memory_limit_bytes"};
    case WindowFault::kDiscardedSamples:
      return {Reason::kStaleReading, "the site has discarded its earlier samples"};
    case WindowFault::kFailedSample:
      return {Reason::kDataError, "its expression has failed for an earlier sample"};
    default:
      Execution execution;
      evaluate_exactly(execution, *window.argument, cells);
      return execution.error.value_or(Error{Reason::kDataError, "a value is not finite"});
  }
}

}  // namespace

Datum evaluate_with_windows(Execution& execution, const Expression* condition, const Datum* cells) {
  if (condition != nullptr && condition->operation == Operation::kNot) {
    const Datum value = evaluate_with_windows(execution, condition->operands[0], cells);
    return value.kind == DatumKind::kBoolean ? make_boolean(value.integer == 0) : value;
  }
  if (condition == nullptr ||
      (condition->operation != Operation::kAnd && condition->operation != Operation::kOr)) {
    return evaluate_filter(execution, condition, cells);
  }
  const bool absorbing_value = condition->operation == Operation::kOr;
  Datum result = make_boolean(!absorbing_value);
  for (const Expression* operand : condition->operands) {
    const Datum value = evaluate_with_windows(execution, operand, cells);
    if (execution.error || value.is_boolean(absorbing_value)) {
      return value;
    }
    if (!result.is_unknown() && !value.is_boolean(!absorbing_value)) {
      result = value;
    }
  }
  return result;
}

void report_window_fault(Execution& execution, const RuleInputs& inputs, const Datum* cells) {
  for (const WindowInput& window : inputs.windows) {
    const Datum value = cells[window.cell_index];
    if (const auto fault = static_cast<WindowFault>(value.is_unknown() ? value.integer : 0);
        fault != WindowFault::kFilling) {
      const Error error = describe_fault(window, fault, cells);
      execution.set_error(error.reason, "{} over {} is unknown: {}",
                          kWindowFunctionNames.at(static_cast<std::size_t>(window.function)),
                          format_value(window.length), error.message);
      return;
    }
  }
}

Datum evaluate_required_setting(Execution& execution, const Expression& expression,
                                const Datum* cells) {
  const Datum value = evaluate_exactly(execution, *expression.operands[0], cells);
  if (!value.is_null()) [[likely]] {
    return value;
  }
  Row key;
  for (const Expression* operand : std::span(expression.operands).subspan(2)) {
    key.push_back(to_value(evaluate_exactly(execution, *operand, cells)));
  }
  return execution.set_error(Reason::kDataError,
                             "missing setting: the lookup of {}{} returns no row or NULL",
                             expression.operands[1]->constant.get_text(), format_row(key));
}

}  // namespace firmdb::program
