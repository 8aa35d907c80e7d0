// Record variables that may be unassigned, or whose queries differ in their fields. Each field name
// has one slot, which holds the value of the last assignment in the type that it had there.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// The value of an absent field. It is not UTF-8, so no text equals it.
inline constexpr std::string_view kAbsentField = "absent\xff";

/// Marks all fields as absent, if `query` has Query::record_slots.
void clear_record(Execution& execution, const Query& query);

/// Evaluates Operation::kRecordField. Fails if the field is absent, or its value would change.
/// `field` has a third operand if it is an array, and another query assigns it another type.
Datum evaluate_record_field(Execution& execution, const Expression& field);

}  // namespace firmdb::program
