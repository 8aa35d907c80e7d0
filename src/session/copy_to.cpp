#include "session/copy_to.h"

#include "program/added_columns.h"
#include "session/copy_rows.h"
#include "session/event_scanner.h"
#include "session/table_scanner.h"

namespace firmdb::session {
namespace {

/// Starts the text or CSV format. The arguments must outlive the result.
RowWriter begin_text_output(const std::vector<ResultColumn>& columns,
                            const sql::CopyOptions& options, Frontend& frontend) {
  RowWriter write_row = [&, fields = CopyFields(), line = std::string()](const Row& row) mutable {
    fields.clear();
    for (const Value& value : row) {
      fields.push_back(format_copy_field(value, options.time_zone));
    }
    format_copy_record(fields, options, line);
    frontend.write_copy_row(line);
  };
  frontend.begin_copy_output(columns.size());
  if (options.has_header) {
    Row names;
    std::ranges::transform(columns, std::back_inserter(names), &ResultColumn::name);
    write_row(names);
  }
  return write_row;
}

template <typename Scanner>
std::uint64_t export_pages(Scanner scanner, const program::Table& table,
                           const sql::CopyOptions& options, Frontend& frontend) {
  const std::vector<program::ColumnIndex> indexes = resolve_copy_columns(table, options);
  const std::vector<ResultColumn> columns = describe_copy_columns(table, options);
  const RowWriter write_row = options.is_binary ? frontend.begin_binary_copy_output(columns)
                                                : begin_text_output(columns, options, frontend);
  std::uint64_t row_count = 0;
  Row values;
  while (auto rows = scanner.read_page()) {
    for (Row& row : *rows) {
      program::pad_row(table, row);
      values.clear();
      for (const program::ColumnIndex index : indexes) {
        values.push_back(index < row.size() ? std::move(row[index]) : Value());
      }
      write_row(values);
    }
    row_count += rows->size();
  }
  return row_count;
}

}  // namespace

std::uint64_t export_table(Client& client, const program::Table& table,
                           const sql::CopyOptions& options, Frontend& frontend) {
  return program::is_event_log(table.id)
             ? export_pages(EventScanner(client, table, frontend), table, options, frontend)
             : export_pages(TableScanner(client, table.name, table.id), table, options, frontend);
}

}  // namespace firmdb::session
