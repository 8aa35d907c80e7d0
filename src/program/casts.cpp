#include <cmath>

#include "program/arrays.h"
#include "program/numeric.h"
#include "program/operators.h"
#include "program/utf8.h"
#include "program/value_text.h"

namespace firmdb::program {
namespace {

Datum cast_through_text(Execution& execution, Datum value, Type type) {
  if (!execution.charge_steps(
          value.kind == DatumKind::kInteger ? 4 : kTextCastSteps + value.text_bytes)) {
    return make_unknown();
  }
  const std::string text = format_value(to_value(value));
  if (type == Type::kText) {
    return make_text(execution.arena.copy_text(text));
  }
  const auto parsed = parse_value(type, text);
  if (const auto* error = std::get_if<Error>(&parsed)) {
    return execution.set_error(error->reason, "{}", error->message);
  }
  return to_datum(std::get<Value>(parsed));
}

bool is_lossless_cast(Datum value, Type type) {
  if (value.kind == DatumKind::kDouble && is_integer_type(type)) {
    return value.real == std::trunc(value.real);
  }
  return value.kind == get_datum_kind(type) || value.kind == DatumKind::kText ||
         type == Type::kText || (value.kind == DatumKind::kInteger && is_number_type(type));
}

[[gnu::noinline]] Datum convert_value(Execution& execution, const Value& value, Type type,
                                      std::string_view name) {
  const Datum datum = to_datum(value);
  if (datum.is_null()) {
    return datum;
  }
  if (datum.kind == DatumKind::kText) {
    if (const std::optional<std::size_t> offset = find_invalid_utf8(datum.get_text())) {
      return execution.set_error(Reason::kDataError,
                                 "the text for \"{}\" has NUL or invalid UTF-8 at byte {}", name,
                                 *offset + 1);
    }
  }
  if (datum.kind == DatumKind::kDouble && type == kNumericType) {
    // The shortest text of a double is the decimal that the client wrote, and converts back to it.
    return cast_to_numeric(execution, make_text(format_value(value)));
  }
  if (!is_lossless_cast(datum, type)) {
    return execution.set_error(Reason::kInvalidRequest, "value {} for \"{}\" is not of type {}",
                               format_value(value), name, get_type_name(type));
  }
  return cast_datum(execution, datum, type);
}

}  // namespace

Datum cast_datum(Execution& execution, Datum value, Type type) {
  if (is_array_type(type)) [[unlikely]] {
    return cast_to_array(execution, value.get_text(), type);
  }
  if (value.kind == get_datum_kind(type)) {
    const bool is_valid =
        type == Type::kDouble || type == Type::kText || is_in_range(type, value.integer);
    return is_valid ? value : set_range_error(execution, type);
  }
  if (value.kind == DatumKind::kInteger && type == Type::kDouble) {
    return make_double(static_cast<double>(value.integer));
  }
  if (value.kind == DatumKind::kInteger && type == Type::kBoolean) {
    return make_boolean(value.integer != 0);
  }
  if (value.kind == DatumKind::kDouble && is_integer_type(type)) {
    return round_to_type(execution, value.real, type);
  }
  if (value.kind == DatumKind::kBoolean && is_integer_type(type)) {
    return make_integer(value.integer);
  }
  if (value.kind == DatumKind::kBoolean && type == Type::kText) {
    return make_text(value.integer != 0 ? "true" : "false");
  }
  if (type == kNumericType) {
    return cast_to_numeric(execution, value);
  }
  if (value.kind == DatumKind::kNumeric && type != Type::kText) {
    return cast_from_numeric(execution, value, type);
  }
  return cast_through_text(execution, value, type);
}

Datum coerce_value(Execution& execution, const Value& value, Type type, std::string_view name) {
  const auto* const integer = std::get_if<std::int64_t>(&value);
  if (integer != nullptr && is_integer_type(type) && is_in_range(type, *integer)) {
    return make_integer(*integer);
  }
  return convert_value(execution, value, type, name);
}

}  // namespace firmdb::program
