#include "program/value_text.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "program/datum.h"
#include "program/time_text.h"
#include "program/timestamp_parser.h"

namespace firmdb::program {
namespace {

using ParsedValue = std::variant<Value, Error>;

std::string format_double(double value) {
  if (std::isnan(value)) {
    return "NaN";
  }
  if (std::isinf(value)) {
    return value < 0 ? "-Infinity" : "Infinity";
  }
  const bool is_fixed = value == 0 || (std::abs(value) >= 1e-4 && std::abs(value) < 1e15);
  std::array<char, 32> buffer{};
  const auto format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
  return {buffer.data(),
          std::to_chars(buffer.data(), buffer.data() + buffer.size(), value, format).ptr};
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\n\r\f\v";
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

Error make_syntax_error(Type type, std::string_view text) {
  const char* const hint = type == Type::kTimestamp ? "; expected YYYY-MM-DD HH:MM:SS+HH:MM, or a "
                                                      "date with a month name and a four-digit year"
                                                    : "";
  return {Reason::kDataError, fmt::format("invalid input syntax for type {}: \"{:.100}\"{}",
                                          get_type_name(type), text, hint)};
}

template <typename T>
ParsedValue require_value(std::optional<T> value, Type type, std::string_view text) {
  if (!value) {
    return make_syntax_error(type, text);
  }
  return ParsedValue(std::in_place_type<Value>, *value);
}

template <typename Number>
ParsedValue parse_number(Type type, std::string_view text) {
  const bool has_plus_sign = text.starts_with('+') && !text.starts_with("+-");
  const char* const end = text.data() + text.size();
  Number number{};
  const auto result = std::from_chars(text.data() + (has_plus_sign ? 1 : 0), end, number);
  if (result.ptr != end || result.ec == std::errc::invalid_argument) {
    return make_syntax_error(type, text);
  }
  bool is_valid = result.ec == std::errc{};
  if constexpr (std::is_integral_v<Number>) {
    is_valid = is_valid && is_in_range(type, number);
  }
  if (!is_valid) {
    return Error{Reason::kDataError, fmt::format("value \"{:.100}\" is out of range for type {}",
                                                 text, get_type_name(type))};
  }
  return ParsedValue(std::in_place_type<Value>, number);
}

std::optional<bool> parse_boolean(std::string_view text) {
  const auto abbreviates = [&](std::string_view word, std::size_t min_length = 1) {
    return text.size() >= min_length && boost::istarts_with(word, text);
  };
  if (abbreviates("true") || abbreviates("yes") || abbreviates("on", 2) || text == "1") {
    return true;
  }
  if (abbreviates("false") || abbreviates("no") || abbreviates("off", 2) || text == "0") {
    return false;
  }
  return std::nullopt;
}

ParsedValue parse_timestamp_in_zone(std::string_view text, absl::TimeZone zone) {
  const std::optional<ParsedTimestamp> parsed = parse_timestamp(text);
  if (!parsed) {
    return make_syntax_error(Type::kTimestamp, text);
  }
  const auto time = resolve_local_time(parsed->time, parsed->has_offset ? absl::TimeZone() : zone);
  if (const auto* error = std::get_if<Error>(&time)) {
    return *error;
  }
  return Value(std::get<WallTime>(time));
}

}  // namespace

std::string_view get_type_name(Type type) {
  static constexpr std::string_view kNames[] = {"boolean",
                                                "smallint",
                                                "integer",
                                                "bigint",
                                                "double precision",
                                                "text",
                                                "timestamp with time zone",
                                                "interval",
                                                "numeric",
                                                "boolean[]",
                                                "smallint[]",
                                                "integer[]",
                                                "bigint[]",
                                                "double precision[]",
                                                "text[]",
                                                "timestamp with time zone[]",
                                                "interval[]"};
  return kNames[static_cast<std::size_t>(type)];
}

std::string format_row(const Row& row) {
  std::vector<std::string> values;
  std::ranges::transform(row, std::back_inserter(values), format_value);
  return fmt::format("({})", fmt::join(values, ", "));
}

std::string format_value(const Value& value) {
  const Datum datum = to_datum(value);
  switch (datum.kind) {
    case DatumKind::kBoolean:
      return datum.integer != 0 ? "t" : "f";
    case DatumKind::kInteger:
      return std::to_string(datum.integer);
    case DatumKind::kDouble:
      return format_double(datum.real);
    case DatumKind::kText:
      return std::get<std::string>(value);
    case DatumKind::kTimestamp:
      return format_timestamp(std::get<WallTime>(value));
    case DatumKind::kInterval:
      return format_interval(std::get<Duration>(value));
    default:
      return "NULL";
  }
}

std::string format_value_in_zone(const Value& value, absl::TimeZone zone) {
  const auto* time = std::get_if<WallTime>(&value);
  return time != nullptr ? format_timestamp(*time, zone) : format_value(value);
}

std::variant<Value, Error> parse_value(Type type, std::string_view text, absl::TimeZone zone) {
  const std::string_view trimmed = trim_whitespace(text);
  switch (type) {
    case Type::kText:
      return Value(std::string(text));
    case Type::kBoolean:
      return require_value(parse_boolean(trimmed), type, text);
    case Type::kTimestamp:
      return parse_timestamp_in_zone(text, zone);
    case Type::kInterval:
      return require_value(parse_interval(trimmed), type, text);
    case Type::kDouble:
      return parse_number<double>(type, trimmed);
    default:
      return parse_number<std::int64_t>(type, trimmed);
  }
}

}  // namespace firmdb::program
