// Operators and casts of type numeric, whose datums have DatumKind::kNumeric. The operands are
// known and not NULL. A failure sets Execution::error and returns an unknown datum.
#pragma once

#include <string>

#include "program/expression.h"

namespace firmdb::program {

struct Execution;

/// apply_arithmetic() for the result type numeric. An operand may also be an integer. The sum of
/// two integers stays an integer until it overflows, which keeps avg() of integers fast.
Datum apply_numeric(Execution& execution, Operation operation, Datum left, Datum right);

/// Converts an integer, a text, or a double, of which PostgreSQL keeps 15 significant digits.
Datum cast_to_numeric(Execution& execution, Datum value);
/// `type` is double precision or an integer type.
Datum cast_from_numeric(Execution& execution, Datum value, Type type);

/// NaN is the largest value.
int compare_numerics(Datum left, Datum right);
std::string format_numeric(Datum value);
/// Equal values have equal text, which for an integer is that of a bigint.
std::string format_without_scale(Datum numeric);

}  // namespace firmdb::program
