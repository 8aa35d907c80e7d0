#include "session/local_times.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <map>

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

/// A U&'...' literal, which the scanner does not count as a string.
bool is_unicode_string(const sql::Token& token) {
  return token.text.starts_with("U&'") || token.text.starts_with("u&'");
}

[[noreturn]] void throw_zone_error(std::string_view problem, std::size_t position) {
  throw SqlError(Error{Reason::kDataError, fmt::format("{}, or SET timezone = 'UTC'", problem),
                       static_cast<std::uint32_t>(position)});
}

/// Returns the string literals that became timestamps, by descending position. The compiler adds an
/// untyped node of that type to the pool for each.
std::map<std::size_t, std::string_view, std::greater<>> list_timestamp_literals(
    const program::ExpressionPool& pool) {
  std::map<std::size_t, std::string_view, std::greater<>> literals;
  for (const Expression& node : pool.nodes) {
    if (node.is_untyped && node.type == Type::kTimestamp) {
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
    if (node.operation == Operation::kCast && node.type == Type::kTimestamp &&
        node.operands.front()->type == Type::kText) {
      throw_zone_error(
          "a cast from text to timestamptz runs in UTC, not in the session's time zone; pass a "
          "literal or a parameter of type timestamptz",
          node.position);
    }
  }
  for (const auto& [position, literal] : list_timestamp_literals(compiled.code->pool)) {
    const std::optional<WallTime> local_time = parse_local_time(literal);
    if (!local_time) {
      continue;
    }
    const std::string quoted = fmt::format("'{}'", literal);
    if (position == 0 || query.compare(position - 1, quoted.size(), quoted) != 0) {
      throw_zone_error(fmt::format("timestamp {} needs plain single quotes or an offset", quoted),
                       position);
    }
    const WallTime time = get_or_throw(program::resolve_local_time(*local_time, zone));
    constexpr std::string_view kDateCast = "::date";
    if (const std::size_t end = position - 1 + quoted.size();
        absl::AsciiStrToLower(query.substr(end, kDateCast.size())) == kDateCast) {
      query.replace(end, kDateCast.size(), "::timestamptz");
    }
    query.replace(position, literal.size(), program::format_timestamp(time));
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
      if (const std::string_view literal(part.data(), part.size()); parse_local_time(literal)) {
        throw_zone_error(fmt::format("definitions are compiled in UTC, not in the session's time "
                                     "zone; add an offset to '{}'",
                                     literal),
                         token.position + (part.data() - text.data()));
      }
    }
  }
}

}  // namespace firmdb::session
