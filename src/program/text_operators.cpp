#include <absl/strings/ascii.h>

#include <algorithm>

#include "program/operators.h"
#include "program/utf8.h"

namespace firmdb::program {
namespace {

void skip_character(std::string_view& text) {
  do {
    text.remove_prefix(1);
  } while (!text.empty() && !is_character_start(text.front()));
}

/// Consumes the first element of `pattern`, which is not '%', and its match in `text`.
bool match_element(std::string_view& text, std::string_view& pattern) {
  if (pattern.starts_with('_')) {
    skip_character(text);
    pattern.remove_prefix(1);
    return true;
  }
  const std::size_t index = pattern.starts_with('\\') ? 1 : 0;
  if (index >= pattern.size() || pattern[index] != text.front()) {
    return false;
  }
  text.remove_prefix(1);
  pattern.remove_prefix(index + 1);
  return true;
}

Datum match_like(Execution& execution, std::string_view text, std::string_view pattern) {
  // Backtracking to the most recent '%' suffices.
  std::optional<std::string_view> retry_pattern;
  std::string_view retry_text;
  while (!text.empty()) {
    if (!execution.charge_steps(1)) {
      return make_unknown();
    }
    if (pattern == "\\") {
      return execution.set_error(Reason::kDataError,
                                 "LIKE pattern must not end with escape character");
    }
    if (pattern.starts_with('%')) {
      pattern.remove_prefix(1);
      retry_pattern = pattern;
      retry_text = text;
    } else if (!match_element(text, pattern)) {
      if (!retry_pattern) {
        return make_boolean(false);
      }
      skip_character(retry_text);
      text = retry_text;
      pattern = *retry_pattern;
    }
  }
  execution.charge_bytes(pattern.size());
  return make_boolean(pattern.find_first_not_of('%') == std::string_view::npos);
}

/// Returns `count` copies of `text` followed by `suffix`.
Datum build_text(Execution& execution, std::string_view text, std::int64_t count,
                 std::string_view suffix) {
  const std::size_t repeated_bytes = text.size() * std::max<std::int64_t>(count, 0);
  const std::size_t byte_count = repeated_bytes + suffix.size();
  if (!execution.charge_bytes(byte_count)) {
    return make_unknown();
  }
  char* const buffer = execution.arena.allocate_array<char>(byte_count);
  for (std::size_t size = text.copy(buffer, repeated_bytes); size < repeated_bytes; size *= 2) {
    std::copy_n(buffer, std::min(size, repeated_bytes - size), buffer + size);
  }
  suffix.copy(buffer + repeated_bytes, suffix.size());
  return make_text({buffer, byte_count});
}

Datum convert_case(Execution& execution, std::string_view text, bool is_upper) {
  char* const buffer = execution.arena.allocate_array<char>(text.size());
  std::ranges::transform(text, buffer, is_upper ? absl::ascii_toupper : absl::ascii_tolower);
  return make_text({buffer, text.size()});
}

}  // namespace

Datum apply_text_operator(Execution& execution, Operation operation, Datum left, Datum right) {
  const std::string_view text = left.get_text();
  switch (operation) {
    case Operation::kConcatenate:
      return build_text(execution, text, 1, right.get_text());
    case Operation::kRepeat:
      return build_text(execution, text, right.integer, "");
    case Operation::kLike:
      return match_like(execution, text, right.get_text());
    case Operation::kLength:
      return make_integer(static_cast<std::int64_t>(count_characters(text)));
    default:
      return convert_case(execution, text, operation == Operation::kUpper);
  }
}

}  // namespace firmdb::program
