// Values in PostgreSQL's text format, with DateStyle ISO, IntervalStyle postgres and TimeZone UTC.
// Thread-safe.
#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "firmdb/outcome.h"

namespace firmdb::program {

/// Returns the SQL name, such as "double precision".
std::string_view get_type_name(Type type);

/// A boolean is "t" or "f". NULL has no text format and yields "NULL".
std::string format_value(const Value& value);

/// Fails with Reason::kDataError if `text` is malformed or out of range for `type`.
std::variant<Value, Error> parse_value(Type type, std::string_view text);

}  // namespace firmdb::program
