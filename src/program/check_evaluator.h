// Evaluates a CHECK on a whole row with the same result as its guards (guards.h), whose integer
// arithmetic is exact.
#pragma once

#include "program/evaluator.h"

namespace firmdb::program {

/// Like evaluate_exactly() on known `cells`, but the sums, differences and products that
/// `condition` compares have 128 bits.
Datum evaluate_wide_condition(Execution& execution, const Expression& condition,
                              const Datum* cells);

/// Has the result of evaluate_wide_condition(), which it calls only after an error.
inline Datum evaluate_check(Execution& execution, const Expression& condition, const Datum* cells) {
  const bool has_earlier_error = execution.error.has_value();
  const bool had_unknown_value = execution.has_unknown_value;
  const Datum result = evaluate_exactly(execution, condition, cells);
  if (execution.error && !has_earlier_error && execution.error->reason == Reason::kDataError &&
      execution.recorder == nullptr) [[unlikely]] {
    execution.error.reset();
    execution.has_unknown_value = had_unknown_value;
    return evaluate_wide_condition(execution, condition, cells);
  }
  return result;
}

}  // namespace firmdb::program
