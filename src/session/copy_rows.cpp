#include "session/copy_rows.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "program/value_text.h"
#include "session/sql_error.h"

namespace firmdb::session {
namespace {

bool is_column_name(const std::optional<std::string>& field, const program::Column& column) {
  return field && absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(*field), column.name);
}

}  // namespace

std::vector<program::ColumnIndex> resolve_copy_columns(const program::Table& table,
                                                       const sql::CopyOptions& options) {
  std::vector<program::ColumnIndex> columns(options.columns.empty() ? table.columns.size() : 0);
  std::iota(columns.begin(), columns.end(), 0);
  for (const std::string& name : options.columns) {
    const auto found = std::ranges::find(table.columns, name, &program::Column::name);
    if (found == table.columns.end()) {
      throw SqlError(sqlstate::kUndefinedColumn,
                     fmt::format("table \"{}\" has no column \"{}\"", table.name, name));
    }
    const auto index = static_cast<program::ColumnIndex>(found - table.columns.begin());
    if (std::ranges::count(columns, index) > 0) {
      throw SqlError(sqlstate::kSyntaxError, fmt::format("column \"{}\" is listed twice", name));
    }
    columns.push_back(index);
  }
  return columns;
}

std::vector<ResultColumn> describe_copy_columns(const program::Table& table,
                                                const sql::CopyOptions& options) {
  std::vector<ResultColumn> columns;
  for (const program::ColumnIndex index : resolve_copy_columns(table, options)) {
    columns.push_back({table.columns[index].name, table.columns[index].type});
  }
  return columns;
}

std::size_t count_required_fields(const program::Table& table, const sql::CopyOptions& options) {
  return options.columns.empty() ? table.get_initial_column_count() : options.columns.size();
}

CopyRowReader::CopyRowReader(std::string_view data, const program::Table& table,
                             const sql::CopyOptions& options)
    : table_(table),
      options_(options),
      columns_(resolve_copy_columns(table, options)),
      required_field_count_(count_required_fields(table, options)),
      reader_(data, options) {
  if (options.has_header && reader_.read_record(fields_)) {
    check_field_count();
    // Blank lines may precede the header, or be the header.
    has_unread_record_ = get_line_number() > 1 && has_valid_values();
    if (!has_unread_record_) {
      check_header();
    }
  }
}

bool CopyRowReader::has_valid_values() {
  // One value that is not text suffices, so that an invalid one beside it is reported.
  for (std::size_t index = 0; index < fields_.size(); ++index) {
    if (table_.columns[columns_[index]].type != Type::kText && fields_[index] &&
        std::holds_alternative<Value>(program::parse_value(table_.columns[columns_[index]].type,
                                                           *fields_[index], options_.time_zone))) {
      return true;
    }
  }
  return false;
}

void CopyRowReader::check_header() const {
  for (std::size_t index = 0; index < fields_.size(); ++index) {
    const program::Column& expected = table_.columns[columns_[index]];
    const auto is_named = [&](const auto& column) {
      return is_column_name(fields_[index], column);
    };
    if (!is_named(expected) && std::ranges::any_of(table_.columns, is_named)) {
      throw_copy_error(
          get_line_number(),
          fmt::format("header field {} is \"{}\" but would be loaded into \"{}\"; list "
                      "the columns in the file's order after the table name",
                      index + 1, *fields_[index], expected.name));
    }
  }
}

void CopyRowReader::check_field_count() {
  if (fields_.size() >= required_field_count_ && fields_.size() <= columns_.size()) {
    required_field_count_ = fields_.size();
    columns_.resize(fields_.size());
    return;
  }
  std::string problem =
      fmt::format("expected {} fields, found {}", columns_.size(), fields_.size());
  const std::string first_field = fields_.front().value_or("");
  if (const auto offset = first_field.find_first_of(",;|\t"); offset != std::string::npos) {
    const char delimiter = first_field[offset];
    problem += fmt::format("; the file may need WITH (FORMAT csv, DELIMITER {})",
                           delimiter == '\t' ? "E'\\t'" : fmt::format("'{}'", delimiter));
  }
  throw_copy_error(get_line_number(), problem);
}

Value CopyRowReader::parse_field(std::size_t index) {
  const program::Column& column = table_.columns[columns_[index]];
  // Some programs quote every field, so an empty one is NULL where it cannot be text.
  if (!fields_[index] || (fields_[index]->empty() && column.type != Type::kText)) {
    return Null{};
  }
  auto parsed = program::parse_value(column.type, *fields_[index], options_.time_zone);
  if (const auto* error = std::get_if<Error>(&parsed)) {
    const bool is_header = !options_.has_header && is_column_name(fields_[index], column);
    throw_copy_error(get_line_number(),
                     fmt::format("column \"{}\": {}{}", column.name, error->message,
                                 is_header ? "; use the HEADER option to skip this line" : ""));
  }
  return std::get<Value>(std::move(parsed));
}

bool CopyRowReader::read_row(Row& row) {
  if (!std::exchange(has_unread_record_, false) && !reader_.read_record(fields_)) {
    return false;
  }
  check_field_count();
  row.clear();
  row.reserve(fields_.size());
  for (std::size_t index = 0; index < fields_.size(); ++index) {
    row.push_back(parse_field(index));
  }
  return true;
}

}  // namespace firmdb::session
