#include "session/local_times.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <map>

#include "program/arrays.h"
#include "program/code.h"
#include "program/time_text.h"
#include "program/timestamp_parser.h"
#include "session/sql_error.h"
#include "sql/tokens.h"

namespace firmdb::session {
namespace {

using program::Expression;
using program::Operation;

std::optional<WallTime> parse_local_time(std::string_view text) {
  const auto parsed = program::parse_timestamp(text);
  return parsed && !parsed->has_offset ? std::optional(parsed->time) : std::nullopt;
}

bool has_timestamps(Type type) {
  return type == Type::kTimestamp || type == program::get_array_type(Type::kTimestamp);
}

/// Returns the elements of `literal` if it is an array, and otherwise `literal` alone.
Row list_values(std::string_view literal) {
  return program::parse_array(literal).value_or(Row{std::string(literal)});
}

std::optional<WallTime> find_local_time(const Value& value) {
  const auto* const text = std::get_if<std::string>(&value);
  return text != nullptr ? parse_local_time(*text) : std::nullopt;
}

bool has_local_time(std::string_view literal) {
  return std::ranges::any_of(list_values(literal),
                             [](const Value& value) { return find_local_time(value).has_value(); });
}

/// `literal` is a timestamp, or an array of them.
std::string resolve_local_times(std::string_view literal, absl::TimeZone zone) {
  Row values = list_values(literal);
  for (Value& value : values) {
    if (const std::optional<WallTime> local_time = find_local_time(value)) {
      value =
          program::format_timestamp(get_or_throw(program::resolve_local_time(*local_time, zone)));
    }
  }
  return parse_local_time(literal) ? std::get<std::string>(values.front())
                                   : program::format_array(values);
}

/// A U&'...' literal, which the scanner does not count as a string.
bool is_unicode_string(const sql::Token& token) {
  return token.text.starts_with("U&'") || token.text.starts_with("u&'");
}

[[noreturn]] void throw_zone_error(std::string_view problem, std::size_t position) {
  throw SqlError(Error{Reason::kDataError, fmt::format("{}, or SET timezone = 'UTC'", problem),
                       static_cast<std::uint32_t>(position)});
}

/// Returns the string literals that became timestamps or arrays of them, by descending position.
/// The compiler adds an untyped node of that type to the pool for each.
std::map<std::size_t, std::string_view, std::greater<>> list_timestamp_literals(
    const program::ExpressionPool& pool) {
  std::map<std::size_t, std::string_view, std::greater<>> literals;
  for (const Expression& node : pool.nodes) {
    if (node.is_untyped && has_timestamps(node.type)) {
      literals.emplace(node.position, node.constant.get_text());
    }
  }
  return literals;
}

}  // namespace

bool may_have_local_times(std::string_view query) {
  // A year and a day.
  constexpr int kMinDateDigits = 5;
  const auto may_have_date = [](const sql::Token& token) {
    return is_unicode_string(token) ||
           (token.kind == sql::TokenKind::kString &&
            std::ranges::count_if(token.text, absl::ascii_isdigit) >= kMinDateDigits);
  };
  return absl::StrContains(absl::AsciiStrToLower(std::string(query)), "timestamp") ||
         std::ranges::any_of(sql::scan_tokens(query, 1), may_have_date);
}

std::string add_offsets(std::string query, const program::Program& compiled, absl::TimeZone zone) {
  for (const Expression& node : compiled.code->pool.nodes) {
    if (node.operation == Operation::kCast && has_timestamps(node.type) &&
        !has_timestamps(node.operands.front()->type)) {
      throw_zone_error(
          "a cast from text to timestamptz runs in UTC, not in the session's time zone; pass a "
          "literal or a parameter of type timestamptz",
          node.position);
    }
  }
  for (const auto& [position, literal] : list_timestamp_literals(compiled.code->pool)) {
    if (!has_local_time(literal)) {
      continue;
    }
    const std::string quoted = fmt::format("'{}'", literal);
    if (position == 0 || query.compare(position - 1, quoted.size(), quoted) != 0) {
      throw_zone_error(fmt::format("timestamp {} needs plain single quotes or an offset", quoted),
                       position);
    }
    constexpr std::string_view kDateCast = "::date";
    if (const std::size_t end = position - 1 + quoted.size();
        absl::AsciiStrToLower(query.substr(end, kDateCast.size())) == kDateCast) {
      query.replace(end, kDateCast.size(), "::timestamptz");
    }
    query.replace(position, literal.size(), resolve_local_times(literal, zone));
  }
  return query;
}

void check_no_local_times(std::string_view script) {
  for (const sql::Token& token : sql::scan_tokens(script, 1)) {
    if (token.kind != sql::TokenKind::kString && !is_unicode_string(token)) {
      continue;
    }
    // Splitting also finds the strings inside a procedure's body.
    const absl::string_view text(token.text.data(), token.text.size());
    for (const absl::string_view part : absl::StrSplit(text, absl::ByAnyChar("'$"))) {
      if (const std::string_view literal(part.data(), part.size()); has_local_time(literal)) {
        throw_zone_error(fmt::format("definitions are compiled in UTC, not in the session's time "
                                     "zone; add an offset to '{}'",
                                     literal),
                         token.position + (part.data() - text.data()));
      }
    }
  }
}

}  // namespace firmdb::session
