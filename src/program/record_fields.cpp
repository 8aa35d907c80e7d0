#include "program/record_fields.h"

#include "program/arrays.h"
#include "program/evaluator.h"
#include "program/operators.h"
#include "program/value_text.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kSlotsPerStep = 16;

bool is_number(Datum value) {
  return value.kind == DatumKind::kInteger || value.kind == DatumKind::kDouble ||
         value.kind == DatumKind::kNumeric;
}

}  // namespace

void clear_record(Execution& execution, const Query& query) {
  if (query.record_slots == nullptr) [[likely]] {
    return;
  }
  execution.step_count += query.record_slots->size() / kSlotsPerStep;
  for (const Slot slot : *query.record_slots) {
    execution.variables[slot] = make_text(kAbsentField);
  }
}

Datum evaluate_record_field(Execution& execution, const Expression& field) {
  Datum value = evaluate_lazily(execution, *field.operands[0]);
  if (value.is_symbolic() && value.symbol->type == field.type) {
    return value;
  }
  value = resolve_datum(execution, value);
  if (value.is_null() || value.is_unknown()) {
    return value;
  }
  const std::string_view name = field.operands[1]->constant.get_text();
  if (value.kind == DatumKind::kText && value.get_text() == kAbsentField) {
    return execution.set_error(Reason::kDataError,
                               "record is unassigned, or its last query lacks the field {}", name);
  }
  if (is_number(value) && is_integer_type(field.type)) {
    if (const std::optional<std::int64_t> integer = to_exact_integer(execution, value)) {
      return cast_datum(execution, make_integer(*integer), field.type);
    }
  } else if (value.kind == get_datum_kind(field.type)) {
    // Text and the arrays of all types have one datum kind.
    return field.operands.size() > 2 ? cast_to_array(execution, value.get_text(), field.type)
                                     : value;
  } else if (is_number(value) && is_number_type(field.type)) {
    return cast_datum(execution, value, field.type);
  }
  return execution.set_error(Reason::kDataError,
                             "value {:.100} of record field {} is not of type {}",
                             format_value(to_value(value)), name, get_type_name(field.type));
}

}  // namespace firmdb::program
