// Record variables whose queries differ in their fields. Each field name has one slot, which holds
// the value of the last assignment in the type that it had there.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Marks all fields as absent, if `query` has Query::record_slots.
void clear_record(Execution& execution, const Query& query);

/// Evaluates Operation::kRecordField. Fails if the field is absent, or its value would change.
Datum evaluate_record_field(Execution& execution, const Expression& field);

}  // namespace firmdb::program
