#include "config/toml_reader.h"
#include "base/milliseconds.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <boost/algorithm/string/predicate.hpp>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <fstream>
#include <numeric>
#include <sstream>
#include <system_error>
#include <utility>

namespace firmdb::config {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{16} << 20U;

[[noreturn]] void throw_at_source(const toml::source_region& source, std::string_view message) {
  throw ConfigError(fmt::format("{}:{}: {}", source.path ? *source.path : "",
                                std::max(source.begin.line, 1U), message));
}

/// Levenshtein distance, ignoring case.
std::size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<std::size_t> distances(right.size() + 1);
  std::iota(distances.begin(), distances.end(), 0);
  for (const char character : left) {
    std::size_t diagonal = distances[0]++;
    for (std::size_t index = 1; index < distances.size(); ++index) {
      const bool is_equal = absl::ascii_tolower(character) == absl::ascii_tolower(right[index - 1]);
      const std::size_t distance =
          std::min({diagonal + (is_equal ? 0 : 1), distances[index] + 1, distances[index - 1] + 1});
      diagonal = std::exchange(distances[index], distance);
    }
  }
  return distances.back();
}

bool is_similar_key(std::string_view actual, std::string_view expected) {
  constexpr std::size_t kMinPrefixLength = 4;
  return compute_edit_distance(actual, expected) <= std::max<std::size_t>(2, expected.size() / 4) ||
         (actual.size() >= kMinPrefixLength && boost::istarts_with(expected, actual));
}

}  // namespace

TomlValue::TomlValue(const toml::node& node, std::string key_path)
    : node_(&node), key_path_(std::move(key_path)) {}

std::int64_t TomlValue::get_int64(std::int64_t minimum, std::int64_t maximum) const {
  const std::optional<std::int64_t> value = node_->value_exact<std::int64_t>();
  if (!value || *value < minimum || *value > maximum) {
    throw_mismatch(fmt::format("an integer from {} to {}", minimum, maximum));
  }
  return *value;
}

double TomlValue::get_number(double minimum, double maximum) const {
  const std::optional<double> value = node_->value<double>();
  if (!value || std::isnan(*value) || *value < minimum || *value > maximum) {
    throw_mismatch(fmt::format("a number from {} to {}", minimum, maximum));
  }
  return *value;
}

Duration TomlValue::get_milliseconds(double minimum_ms, double maximum_ms) const {
  return std::chrono::round<Duration>(Milliseconds(get_number(minimum_ms, maximum_ms)));
}

bool TomlValue::get_boolean() const {
  if (!node_->is_boolean()) {
    throw_mismatch("true or false");
  }
  return node_->as_boolean()->get();
}

std::string TomlValue::get_string() const {
  if (!node_->is_string()) {
    throw_mismatch("a string");
  }
  return node_->as_string()->get();
}

std::size_t TomlValue::get_name_index(std::initializer_list<std::string_view> names) const {
  const std::string_view text = node_->value_or(std::string_view());
  const auto* match = std::ranges::find_if(
      names, [&](std::string_view name) { return boost::iequals(name, text); });
  if (match == names.end()) {
    throw_mismatch(fmt::format("one of \"{}\"", fmt::join(names, "\", \"")));
  }
  return static_cast<std::size_t>(match - names.begin());
}

std::vector<TomlValue> TomlValue::get_array() const {
  if (!node_->is_array()) {
    throw_mismatch("an array");
  }
  std::vector<TomlValue> elements;
  for (const toml::node& element : *node_->as_array()) {
    elements.emplace_back(element, fmt::format("{}[{}]", key_path_, elements.size()));
  }
  return elements;
}

std::vector<TomlValue> TomlValue::get_array(std::size_t expected_size) const {
  std::vector<TomlValue> elements = get_array();
  if (elements.size() != expected_size) {
    throw_error(fmt::format("must have {} elements, not {}", expected_size, elements.size()));
  }
  return elements;
}

void TomlValue::read_table(const TableReader& reader) const {
  if (!is_table()) {
    throw_mismatch("a table");
  }
  TomlTable table(*node_->as_table(), key_path_.empty() ? "" : key_path_ + ".");
  reader(table);
  table.reject_unknown_keys();
}

void TomlValue::throw_error(std::string_view problem) const {
  throw_at_source(node_->source(), fmt::format("{} {}", key_path_, problem));
}

void TomlValue::throw_mismatch(std::string_view expected) const {
  std::ostringstream actual;
  if (node_->is_value()) {
    actual << toml::node_view(node_);
  } else {
    actual << (is_table() ? "a table" : "an array");
  }
  throw_error(fmt::format("must be {}, not {:.80}", expected, actual.str()));
}

TomlTable::TomlTable(const toml::table& table, std::string key_prefix)
    : table_(&table), key_prefix_(std::move(key_prefix)) {}

TomlValue TomlTable::get_value(std::string_view key) {
  if (std::optional<TomlValue> value = find_value(key)) {
    return *std::move(value);
  }
  for (const auto& [candidate, node] : *table_) {
    if (std::ranges::count(known_keys_, candidate.str()) == 0 && is_similar_key(candidate, key)) {
      throw_at_source(candidate.source(),
                      fmt::format("missing key {0}{1}; is {0}{2} a misspelling of it?", key_prefix_,
                                  key, candidate.str()));
    }
  }
  throw_at_source(table_->source(), fmt::format("missing key {}{}", key_prefix_, key));
}

std::optional<TomlValue> TomlTable::find_value(std::string_view key) {
  if (std::ranges::count(known_keys_, key) == 0) {
    known_keys_.emplace_back(key);
  }
  const toml::node* node = table_->get(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  return TomlValue(*node, key_prefix_ + std::string(key));
}

void TomlTable::reject_unknown_keys() const {
  for (const auto& [key, node] : *table_) {
    if (std::ranges::count(known_keys_, key.str()) == 0) {
      throw_unknown_key(key);
    }
  }
}

void TomlTable::throw_unknown_key(const toml::key& key) const {
  const auto nearest = std::ranges::min_element(
      known_keys_, {}, [&](const std::string& known) { return compute_edit_distance(key, known); });
  const std::string hint = nearest != known_keys_.end() && is_similar_key(key, *nearest)
                               ? fmt::format("did you mean {}?", *nearest)
                               : fmt::format("the keys are {}", fmt::join(known_keys_, ", "));
  throw_at_source(key.source(), fmt::format("unknown key {}{}; {}", key_prefix_, key.str(), hint));
}

namespace {

/// Returns the offset after the string that starts at `start`.
std::size_t find_string_end(std::string_view text, std::size_t start) {
  const char quote = text[start];
  const std::string delimiter(text.substr(start).starts_with(std::string(3, quote)) ? 3 : 1, quote);
  for (std::size_t index = start + delimiter.size(); index < text.size(); ++index) {
    if (quote == '"' && text[index] == '\\') {
      ++index;
    } else if (text.substr(index).starts_with(delimiter)) {
      // A multi-line string may end with quotes of its own.
      return delimiter.size() == 1 ? index + 1
                                   : std::min(text.find_first_not_of(quote, index), text.size());
    }
  }
  return text.size();
}

/// toml++ bounds the nesting of values, but overflows the stack on a key with very many parts.
void check_key_depth(std::string_view text, const std::string& source_name) {
  constexpr std::size_t kMaxKeyDots = 16;
  std::size_t dot_count = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index = find_string_end(text, index) - 1;
    } else if (character == '#') {
      index = std::min(text.find('\n', index), text.size()) - 1;
    } else if (character == '=' || character == ',' || character == '\n') {
      dot_count = 0;
    } else if (character == '.' && ++dot_count > kMaxKeyDots) {
      throw ConfigError(fmt::format("{}:{}: a key has more than {} dots", source_name,
                                    1 + std::ranges::count(text.substr(0, index), '\n'),
                                    kMaxKeyDots));
    }
  }
}

}  // namespace

std::string read_config_text(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t byte_count = std::filesystem::file_size(path, error);
  if (!error && byte_count > kMaxFileBytes) {
    throw ConfigError(fmt::format("{}: larger than {} bytes", path.string(), kMaxFileBytes));
  }
  if (!error) {
    if (std::ifstream file(path, std::ios::binary); file) {
      return {std::istreambuf_iterator<char>(file), {}};
    }
    error.assign(errno, std::generic_category());
  }
  throw ConfigError(fmt::format("cannot read {}: {}", path.string(), error.message()));
}

void read_toml_text(std::string_view text, const std::string& source_name,
                    const TableReader& reader) {
  check_key_depth(text, source_name);
  try {
    const toml::table root = toml::parse(text, std::string_view(source_name));
    TomlValue(root, "").read_table(reader);
  } catch (const toml::parse_error& error) {
    throw_at_source(error.source(), error.description());
  }
}

}  // namespace firmdb::config
