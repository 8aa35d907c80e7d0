// The part of a mapping file that every connector shares: a table, and what fills its columns.
// Functions throw config::ConfigError.
#pragma once

#include <functional>
#include <memory>

#include "config/toml_reader.h"
#include "program/catalog.h"

namespace firmdb::connect {

using TablePointer = std::shared_ptr<const program::Table>;
/// Returns nullptr if there is no such table.
using TableLookup = std::function<TablePointer(const std::string& name)>;

/// A column whose value comes from the device.
struct MappedColumn {
  std::size_t index = 0;
  Type type = Type::kDouble;
  /// As written in the file.
  std::string source;
  double scale = 1;
};

struct RowMapping {
  TablePointer table;
  /// A row of the table, with NULL in the mapped columns.
  Row constants;
  std::vector<MappedColumn> columns;
};

/// Interprets `column.source`, and reports a problem through `location`. It is called in the order
/// of RowMapping::columns.
using SourceReader =
    std::function<void(const MappedColumn& column, const config::TomlValue& location)>;

TablePointer read_table_name(const config::TomlValue& name, program::TableKind kind,
                             const TableLookup& find_table);
/// Each column of `table` must be in either `columns` or `constants`, except for trailing ones that
/// ALTER TABLE has added.
RowMapping read_row_mapping(const TablePointer& table, const config::TomlValue& columns,
                            const std::optional<config::TomlValue>& constants,
                            const SourceReader& read_source);
/// Such as "phasor(site = 0, hz = frequency)".
std::string format_row_mapping(const RowMapping& mapping);

inline bool is_integer_type(Type type) {
  return type == Type::kSmallint || type == Type::kInteger || type == Type::kBigint;
}

}  // namespace firmdb::connect
