// Strict reading of TOML files. Every function throws ConfigError, whose message starts with
// "file:line:", if the input is not what it asks for. Not thread-safe.
#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "config/config_error.h"
#include "firmdb/types.h"

namespace firmdb::config {

class TomlTable;
/// When the reader returns, any key that it has not asked for is reported as unknown.
using TableReader = std::function<void(TomlTable&)>;

/// A view of one value, valid until read_toml_text() returns.
class TomlValue {
 public:
  TomlValue(const toml::node& node, std::string key_path);

  /// Bounds are inclusive.
  template <typename Integer>
  [[nodiscard]] Integer get_integer(std::int64_t minimum, std::int64_t maximum) const {
    return static_cast<Integer>(get_int64(minimum, maximum));
  }
  /// Accepts integers and floats.
  [[nodiscard]] double get_number(double minimum, double maximum) const;
  [[nodiscard]] Duration get_milliseconds(double minimum_ms, double maximum_ms) const;
  [[nodiscard]] bool get_boolean() const;
  [[nodiscard]] std::string get_string() const;
  /// Returns the enumerator whose value is the index of this string in `names`, ignoring case.
  template <typename Enumeration>
  [[nodiscard]] Enumeration get_enumerator(std::initializer_list<std::string_view> names) const {
    return static_cast<Enumeration>(get_name_index(names));
  }
  [[nodiscard]] std::vector<TomlValue> get_array() const;
  [[nodiscard]] std::vector<TomlValue> get_array(std::size_t expected_size) const;
  void read_table(const TableReader& reader) const;

  [[nodiscard]] bool is_table() const { return node_->is_table(); }
  /// Throws "file:line: key `problem`".
  [[noreturn]] void throw_error(std::string_view problem) const;

 private:
  [[nodiscard]] std::int64_t get_int64(std::int64_t minimum, std::int64_t maximum) const;
  [[nodiscard]] std::size_t get_name_index(std::initializer_list<std::string_view> names) const;
  [[noreturn]] void throw_mismatch(std::string_view expected) const;

  const toml::node* node_;
  std::string key_path_;
};

class TomlTable {
 public:
  TomlTable(const toml::table& table, std::string key_prefix);

  /// Throws if `key` is missing.
  TomlValue get_value(std::string_view key);
  std::optional<TomlValue> find_value(std::string_view key);
  /// Throws for a key that was not passed to the two functions above, and suggests the nearest one.
  void reject_unknown_keys() const;

 private:
  [[noreturn]] void throw_unknown_key(const toml::key& key) const;

  const toml::table* table_;
  std::string key_prefix_;
  std::vector<std::string> known_keys_;
};

/// Returns the contents of a regular file of at most 16 MiB.
std::string read_config_text(const std::filesystem::path& path);

/// `source_name` replaces the file name in errors.
void read_toml_text(std::string_view text, const std::string& source_name,
                    const TableReader& reader);

}  // namespace firmdb::config
