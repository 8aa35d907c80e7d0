// Operators, functions and casts on known datums, with PostgreSQL's semantics. A failure sets
// Execution::error and returns an unknown datum.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// `type` is the result type. A unary operation takes its operand as both `left` and `right`.
/// Unlike the functions below, this one also accepts NULL, unknown and symbolic operands.
Datum apply_operator(Execution& execution, Operation operation, Type type, Datum left, Datum right);

inline bool is_comparison(Operation operation) {
  return (operation >= Operation::kEqual && operation <= Operation::kLessOrEqual) ||
         (operation >= Operation::kIsDistinct && operation <= Operation::kGreatest);
}

/// `order` is compare_datums(`left`, `right`).
inline Datum apply_comparison(Operation operation, int order, Datum left, Datum right) {
  switch (operation) {
    case Operation::kEqual:
      return make_boolean(order == 0);
    case Operation::kLess:
      return make_boolean(order < 0);
    case Operation::kLessOrEqual:
      return make_boolean(order <= 0);
    case Operation::kLeast:
      return order <= 0 ? left : right;
    case Operation::kGreatest:
      return order >= 0 ? left : right;
    default:
      return make_boolean(order != 0);
  }
}

/// Operation::kAdd to Operation::kShiftRight, with a result in Datum::integer.
Datum apply_integer(Execution& execution, Operation operation, Type type, std::int64_t left,
                    std::int64_t right);

/// Operation::kAdd to Operation::kEpoch.
Datum apply_arithmetic(Execution& execution, Operation operation, Type type, Datum left,
                       Datum right);

/// Operation::kConcatenate to Operation::kUpper.
Datum apply_text_operator(Execution& execution, Operation operation, Datum left, Datum right);

/// Rounds `value` half to even, to an integer, timestamp or interval.
Datum round_to_type(Execution& execution, double value, Type type);

Datum cast_datum(Execution& execution, Datum value, Type type);

/// Returns nullopt unless the number `value` equals a bigint.
std::optional<std::int64_t> to_exact_integer(Execution& execution, Datum value);

/// Converts an untrusted value to `type` without loss. `name` identifies it in the error message.
Datum coerce_value(Execution& execution, const Value& value, Type type, std::string_view name);

Datum set_range_error(Execution& execution, Type type);
Datum set_division_error(Execution& execution);
Datum set_square_root_error(Execution& execution);

}  // namespace firmdb::program
