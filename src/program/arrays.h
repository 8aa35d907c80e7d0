// One-dimensional arrays. Their datum is text: PostgreSQL's array literal in its canonical form, so
// equal elements other than 0 and -0 have equal bytes, and an array is an argument or a result like
// any text.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// The literal of `elements`, such as {1,NULL,"a b"}.
std::string format_array(const Row& elements);

/// Returns the texts and NULLs in any `literal`, or nullopt if it is malformed.
std::optional<Row> parse_array(std::string_view literal);

/// Converts any literal to the canonical one of the array type `type`.
Datum cast_to_array(Execution& execution, std::string_view literal, Type type);

/// `array` is of the array type `type`, and known. NULL has no elements. The result is in the
/// arena, and incomplete after an error.
std::span<const Datum> list_elements(Execution& execution, Datum array, Type type);

/// Operation::kNormalizeZeros, for a known `array` that is not NULL.
Datum normalize_zeros(Execution& execution, Datum array);

/// Operation::kArrayItem to Operation::kSubscript, for known operands that may be NULL.
Datum apply_array_operator(Execution& execution, Operation operation, Type type, Datum left,
                           Datum right);

}  // namespace firmdb::program
