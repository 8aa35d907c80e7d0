// Values in PostgreSQL's text format, with DateStyle ISO and IntervalStyle postgres. A
// default-constructed absl::TimeZone is UTC. Thread-safe.
#pragma once

#include <absl/time/time.h>

#include <string>
#include <string_view>
#include <variant>

#include "firmdb/outcome.h"

namespace firmdb::program {

/// Returns the SQL name, such as "double precision".
std::string_view get_type_name(Type type);

/// A boolean is "t" or "f". NULL has no text format and yields "NULL".
std::string format_value(const Value& value);
std::string format_value_in_zone(const Value& value, absl::TimeZone zone);

/// Such as "(3, north)".
std::string format_row(const Row& row);

/// Fails with Reason::kDataError if `text` is malformed or out of range for `type`. `zone` applies
/// to a timestamp without an offset.
std::variant<Value, Error> parse_value(Type type, std::string_view text, absl::TimeZone zone = {});

}  // namespace firmdb::program
