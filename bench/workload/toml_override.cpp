#include "bench/workload/toml_override.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace firmdb::bench {
namespace {

toml::node* find_child(toml::node& parent, const std::string& key) {
  if (toml::table* const table = parent.as_table()) {
    return table->get(key);
  }
  std::size_t index = 0;
  return parent.is_array() && absl::SimpleAtoi(key, &index) ? parent.as_array()->get(index)
                                                            : nullptr;
}

/// Returns a table whose only key is "value".
toml::table parse_value(const std::string& text) {
  for (const std::string& literal : {text, "'''" + text + "'''"}) {
    try {
      return toml::parse("value = " + literal, std::string_view("command line"));
    } catch (const toml::parse_error&) {
      continue;
    }
  }
  throw config::ConfigError(fmt::format("override value {} is not valid TOML", text));
}

void apply_override(toml::table& root, const std::string& assignment) {
  const std::size_t separator = assignment.find('=');
  if (separator == std::string::npos) {
    throw config::ConfigError(fmt::format("override '{}' is not path=value", assignment));
  }
  const std::vector<std::string> keys = absl::StrSplit(assignment.substr(0, separator), '.');
  toml::node* parent = &root;
  for (std::size_t index = 0; parent != nullptr && index + 1 < keys.size(); ++index) {
    parent = find_child(*parent, keys[index]);
  }
  if (parent == nullptr || (!parent->is_table() && find_child(*parent, keys.back()) == nullptr)) {
    throw config::ConfigError(fmt::format("the path of override '{}' does not exist", assignment));
  }
  toml::table holder = parse_value(assignment.substr(separator + 1));
  if (toml::table* const table = parent->as_table()) {
    toml::key key(keys.back(), holder.get("value")->source());
    table->insert_or_assign(std::move(key), std::move(*holder.get("value")));
  } else {
    toml::array& array = *parent->as_array();
    array.replace(array.cbegin() + std::stol(keys.back()), std::move(*holder.get("value")));
  }
}

}  // namespace

void read_overridden_toml(std::string_view text, const std::string& source_name,
                          const std::vector<std::string>& overrides,
                          const config::TableReader& reader) {
  toml::table root;
  try {
    root = toml::parse(text, source_name);
  } catch (const toml::parse_error& error) {
    throw config::ConfigError(
        fmt::format("{}:{}: {}", source_name, error.source().begin.line, error.description()));
  }
  for (const std::string& assignment : overrides) {
    apply_override(root, assignment);
  }
  config::TomlTable table(root, "");
  reader(table);
  table.reject_unknown_keys();
}

}  // namespace firmdb::bench
