#include "connect/row_mapping.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <limits>

#include "program/value_text.h"

namespace firmdb::connect {
namespace {

using config::TomlTable;
using config::TomlValue;

constexpr double kMaxNumber = std::numeric_limits<double>::max();

/// Returns the entry of `entries` for each column of `table`.
std::vector<std::optional<TomlValue>> list_column_entries(const program::Table& table,
                                                          const std::optional<TomlValue>& entries) {
  std::vector<std::optional<TomlValue>> values(table.columns.size());
  if (entries) {
    entries->read_table([&](TomlTable& entry_table) {
      for (std::size_t index = 0; index < values.size(); ++index) {
        values[index] = entry_table.find_value(table.columns[index].name);
      }
    });
  }
  return values;
}

Value read_constant(const TomlValue& value, Type type) {
  if (type == Type::kBoolean) {
    return value.get_boolean();
  }
  if (type == Type::kDouble) {
    return value.get_number(-kMaxNumber, kMaxNumber);
  }
  auto parsed = program::parse_value(
      type, is_integer_type(type)
                ? fmt::to_string(value.get_integer<std::int64_t>(INT64_MIN, INT64_MAX))
                : value.get_string());
  if (const auto* error = std::get_if<Error>(&parsed)) {
    value.throw_error("is invalid: " + error->message);
  }
  return std::get<Value>(std::move(parsed));
}

MappedColumn read_mapped_column(const TomlValue& value, std::size_t index, Type type) {
  MappedColumn column{index, type};
  if (!value.is_table()) {
    column.source = value.get_string();
    return column;
  }
  value.read_table([&](TomlTable& entry) {
    column.source = entry.get_value("source").get_string();
    column.scale = entry.get_value("scale").get_number(-kMaxNumber, kMaxNumber);
  });
  if (type != Type::kDouble && type != Type::kTimestamp) {
    value.throw_error(
        fmt::format("has a scale, but its column has type {}", program::get_type_name(type)));
  }
  return column;
}

}  // namespace

TablePointer read_table_name(const TomlValue& name, program::TableKind kind,
                             const TableLookup& find_table) {
  TablePointer table = find_table(name.get_string());
  if (table == nullptr) {
    // SQL folds a name that is not quoted.
    table = find_table(absl::AsciiStrToLower(name.get_string()));
  }
  if (table == nullptr || table->kind != kind) {
    name.throw_error(fmt::format("must name a {} table, but \"{}\" {}",
                                 kind == program::TableKind::kReading ? "reading" : "durable",
                                 name.get_string(), table ? "is not one" : "does not exist"));
  }
  return table;
}

RowMapping read_row_mapping(const TablePointer& table, const TomlValue& columns,
                            const std::optional<TomlValue>& constants,
                            const SourceReader& read_source) {
  const auto sources = list_column_entries(*table, columns);
  const auto values = list_column_entries(*table, constants);
  std::size_t column_count = table->columns.size();
  while (column_count > table->get_initial_column_count() && !sources[column_count - 1] &&
         !values[column_count - 1]) {
    --column_count;
  }
  RowMapping mapping{table, Row(column_count)};
  for (std::size_t index = 0; index < column_count; ++index) {
    const program::Column& column = table->columns[index];
    if (sources[index] && values[index]) {
      values[index]->throw_error("is also in columns; remove one of the two");
    } else if (values[index]) {
      mapping.constants[index] = read_constant(*values[index], column.type);
    } else if (sources[index]) {
      mapping.columns.push_back(read_mapped_column(*sources[index], index, column.type));
      read_source(mapping.columns.back(), *sources[index]);
    } else {
      constants.value_or(columns).throw_error(
          fmt::format("lacks column \"{}\" of table \"{}\"; add it to columns or constants",
                      column.name, table->name));
    }
  }
  return mapping;
}

std::string format_row_mapping(const RowMapping& mapping) {
  std::vector<std::string> texts(mapping.constants.size());
  std::ranges::transform(mapping.constants, texts.begin(), program::format_value);
  for (const MappedColumn& column : mapping.columns) {
    texts[column.index] =
        column.scale == 1 ? column.source : fmt::format("{} * {}", column.source, column.scale);
  }
  for (std::size_t index = 0; index < texts.size(); ++index) {
    texts[index] = fmt::format("{} = {}", mapping.table->columns[index].name, texts[index]);
  }
  return fmt::format("{}({})", mapping.table->name, fmt::join(texts, ", "));
}

}  // namespace firmdb::connect
