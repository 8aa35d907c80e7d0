#include "program/arrays.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <cstring>

#include "program/lookups.h"
#include "program/numeric.h"
#include "program/operators.h"
#include "program/row_store.h"
#include "program/value_text.h"

namespace firmdb::program {
namespace {

constexpr std::string_view kSpaces = " \t\n\r\v\f";
constexpr std::string_view kNullToken = "NULL";
/// Finding an element in a literal takes as long as copying this many bytes for each of its own.
constexpr std::size_t kScanCostFactor = 4;
constexpr std::size_t kStepsPerParsedElement = 4;

std::string_view trim_spaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kSpaces), text.size()));
  return text.substr(0, text.find_last_not_of(kSpaces) + 1);
}

bool is_null_token(std::string_view token) {
  return absl::EqualsIgnoreCase({token.data(), token.size()},
                                {kNullToken.data(), kNullToken.size()});
}

/// Calls `visit(token)` for each element between the braces of `literal`, until it returns false. A
/// token keeps its quotes, escapes and spaces.
template <typename Visitor>
void visit_tokens(std::string_view literal, Visitor visit) {
  const std::string_view body = literal.substr(1, literal.size() - 2);
  bool is_quoted = false;
  std::size_t start = 0;
  for (std::size_t index = 0; index < body.size(); ++index) {
    if (body[index] == '\\') {
      ++index;
    } else if (body[index] == '"') {
      is_quoted = !is_quoted;
    } else if (body[index] == ',' && !is_quoted) {
      if (!visit(body.substr(start, index - start))) {
        return;
      }
      start = index + 1;
    }
  }
  if (start > 0 || !trim_spaces(body).empty()) {
    visit(body.substr(start));
  }
}

/// Returns nullopt if `token` is malformed. It is trimmed, and not NULL.
std::optional<std::string> unescape_token(std::string_view token) {
  const bool is_quoted = token.starts_with('"');
  if (token.empty() || (is_quoted && (token.size() < 2 || !token.ends_with('"')))) {
    return std::nullopt;
  }
  token = is_quoted ? token.substr(1, token.size() - 2) : token;
  std::string text;
  for (std::size_t index = 0; index < token.size(); ++index) {
    const char character = token[index];
    if (character == '"' || (!is_quoted && (character == '{' || character == '}')) ||
        (character == '\\' && ++index == token.size())) {
      return std::nullopt;
    }
    text += token[index];
  }
  return text;
}

Datum set_literal_error(Execution& execution, std::string_view literal) {
  return execution.set_error(
      Reason::kDataError,
      "malformed array literal \"{:.100}\": expected one dimension, such as {{1,2}}", literal);
}

/// The text of the result is in the arena.
Datum parse_element(Execution& execution, std::string_view literal, std::string_view token,
                    Type type) {
  token = trim_spaces(token);
  if (is_null_token(token)) {
    return {};
  }
  const std::optional<std::string> text = unescape_token(token);
  if (!text) {
    return set_literal_error(execution, literal);
  }
  execution.charge_steps(kStepsPerParsedElement + (text->size() / kBytesPerStep));
  if (type == Type::kText) {
    return make_text(execution.arena.copy_text(*text));
  }
  const auto parsed = parse_value(type, *text);
  const auto* const error = std::get_if<Error>(&parsed);
  return error != nullptr ? execution.set_error(error->reason, "{}", error->message)
                          : to_datum(std::get<Value>(parsed));
}

std::string format_element(const Value& value) {
  std::string text = format_value(value);
  if (std::holds_alternative<Null>(value) ||
      (!text.empty() && !is_null_token(text) && text.find_first_of(kSpaces) == std::string::npos &&
       text.find_first_of("{},\"\\") == std::string::npos)) {
    return text;
  }
  std::string quoted = "\"";
  for (const char character : text) {
    quoted.append(character == '"' || character == '\\' ? 1 : 0, '\\') += character;
  }
  return quoted += '"';
}

/// The state of array_agg() is a buffer that starts with the size of its used part. Each item in it
/// is a comma and a token.
using ItemsHeader = std::uint32_t;

std::string_view get_items(Datum buffer) {
  ItemsHeader byte_count = 0;
  std::memcpy(&byte_count, buffer.text, sizeof byte_count);
  return {buffer.text + sizeof byte_count, byte_count};
}

/// Only a buffer that this function has grown has spare capacity, and only one aggregate has that
/// buffer. So it can change in place, which makes array_agg() linear.
Datum append_items(Execution& execution, Datum buffer, std::string_view items) {
  const std::string_view old_items = buffer.is_null() ? std::string_view() : get_items(buffer);
  const auto byte_count = static_cast<ItemsHeader>(old_items.size() + items.size());
  if (sizeof byte_count + byte_count > buffer.text_bytes) {
    const std::size_t capacity = sizeof byte_count + byte_count + old_items.size();
    if (!execution.charge_bytes(capacity)) {
      return make_unknown();
    }
    char* const data = execution.arena.allocate_array<char>(capacity);
    old_items.copy(data + sizeof byte_count, old_items.size());
    buffer = make_text({data, capacity});
  }
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): see above.
  char* const data = const_cast<char*>(buffer.text);
  std::memcpy(data, &byte_count, sizeof byte_count);
  items.copy(data + sizeof byte_count + old_items.size(), items.size());
  return buffer;
}

Datum store_literal(Execution& execution, std::string_view literal) {
  return execution.charge_bytes(literal.size()) ? make_text(execution.arena.copy_text(literal))
                                                : make_unknown();
}

Datum concatenate_arrays(Execution& execution, Datum left, Datum right) {
  if (left.is_null() || right.is_null() || left.get_text() == "{}" || right.get_text() == "{}") {
    return right.is_null() || (!left.is_null() && right.get_text() == "{}") ? left : right;
  }
  return store_literal(execution,
                       fmt::format("{},{}", left.get_text().substr(0, left.text_bytes - 1),
                                   right.get_text().substr(1)));
}

/// Returns nullptr unless `literal` is long, and this run has searched it before.
const absl::flat_hash_set<std::string_view>* find_token_set(Execution& execution,
                                                            std::string_view literal) {
  constexpr std::size_t kMinIndexedBytes = 64;
  if (literal.size() < kMinIndexedBytes || execution.store == nullptr) {
    return nullptr;
  }
  const auto [entry, is_first] =
      execution.store->get_lookups().array_tokens.try_emplace(literal.data());
  absl::flat_hash_set<std::string_view>& tokens = entry->second;
  if (!is_first && tokens.empty()) {
    visit_tokens(literal, [&](std::string_view token) {
      tokens.insert(token);
      return execution.charge_steps(1);
    });
  }
  return is_first ? nullptr : &tokens;
}

Datum test_containment(Execution& execution, Datum subject, std::string_view literal) {
  if (literal == "{}" || subject.is_null()) {
    return literal == "{}" ? make_boolean(false) : subject;
  }
  const auto* const tokens = find_token_set(execution, literal);
  if (!execution.charge_bytes(tokens != nullptr ? subject.text_bytes
                                                : kScanCostFactor * literal.size())) {
    return make_unknown();
  }
  const auto has_token = [&](std::string_view expected) {
    bool is_found = tokens != nullptr && tokens->contains(expected);
    if (tokens == nullptr) {
      visit_tokens(literal,
                   [&](std::string_view token) { return !(is_found = token == expected); });
    }
    return is_found;
  };
  const bool is_zero = subject.kind == DatumKind::kDouble && subject.real == 0;
  const std::string token = subject.kind == DatumKind::kNumeric ? format_without_scale(subject)
                                                                : format_element(to_value(subject));
  if (is_zero ? has_token("0") || has_token("-0") : has_token(token)) {
    return make_boolean(true);
  }
  return has_token(kNullToken) ? Datum() : make_boolean(false);
}

}  // namespace

std::string format_array(const Row& elements) {
  std::string literal = "{";
  for (const Value& element : elements) {
    literal.append(literal.size() > 1 ? "," : "").append(format_element(element));
  }
  return literal += '}';
}

std::span<const Datum> list_elements(Execution& execution, Datum array, Type type) {
  std::vector<Datum> elements;
  if (!array.is_null()) {
    visit_tokens(array.get_text(), [&](std::string_view token) {
      elements.push_back(parse_element(execution, array.get_text(), token, get_element_type(type)));
      return execution.charge_steps(1);
    });
  }
  return {execution.arena.copy_array(elements.data(), elements.size()), elements.size()};
}

Datum cast_to_array(Execution& execution, std::string_view literal, Type type) {
  literal = trim_spaces(literal);
  if (!literal.starts_with('{') || !literal.ends_with('}')) {
    return set_literal_error(execution, literal);
  }
  const std::span elements = list_elements(execution, make_text(literal), type);
  return execution.error ? make_unknown()
                         : store_literal(execution, format_array(to_row(elements)));
}

std::optional<Row> parse_array(std::string_view literal) {
  Execution execution;
  execution.max_steps = SIZE_MAX;
  const Type type = get_array_type(Type::kText);
  const Datum array = cast_to_array(execution, literal, type);
  return array.is_known() ? std::optional(to_row(list_elements(execution, array, type)))
                          : std::nullopt;
}

Datum normalize_zeros(Execution& execution, Datum array) {
  // No other token ends in -0: an exponent is never 0.
  return store_literal(execution, absl::StrReplaceAll({array.text, array.text_bytes},
                                                      {{"-0,", "0,"}, {"-0}", "0}"}}));
}

Datum apply_array_operator(Execution& execution, Operation operation, Type type, Datum left,
                           Datum right) {
  switch (operation) {
    case Operation::kArrayItem:
      return append_items(execution, {}, "," + format_element(to_value(left)));
    case Operation::kAppendItems:
      return right.is_null() ? left : append_items(execution, left, get_items(right));
    case Operation::kArrayOfItems:
      return left.is_null()
                 ? left
                 : store_literal(execution, fmt::format("{{{}}}", get_items(left).substr(1)));
    case Operation::kConcatenateArrays:
      return concatenate_arrays(execution, left, right);
    case Operation::kArrayContains:
      return left.is_null() ? left : test_containment(execution, right, left.get_text());
    default:
      break;
  }
  if (left.is_null()) {
    return {};
  }
  if (!execution.charge_bytes(kScanCostFactor * left.text_bytes)) {
    return make_unknown();
  }
  std::int64_t count = 0;
  Datum element;
  visit_tokens(left.get_text(), [&](std::string_view token) {
    if (++count == right.integer && operation == Operation::kSubscript && !right.is_null()) {
      element = parse_element(execution, left.get_text(), token, type);
      return false;
    }
    return true;
  });
  return operation == Operation::kSubscript ? element : make_integer(count);
}

}  // namespace firmdb::program
