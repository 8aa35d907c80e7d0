#include "program/added_columns.h"

#include "base/codec.h"

namespace firmdb::program {

void pad_row(const Table& table, Row& row) {
  while (row.size() >= table.get_initial_column_count() && row.size() < table.columns.size()) {
    append_value(row, table.code->defaults[row.size()]->constant);
  }
}

void resize_row(const Table& table, Row& row) {
  pad_row(table, row);
  row.resize(std::min(row.size(), table.columns.size()));
}

std::size_t count_stored_cells(const Table& table, const Datum* cells) {
  const auto encode_cell = [](const Datum& cell) {
    ByteWriter writer;
    encode_datum(writer, cell);
    return Bytes(writer.get_view());
  };
  std::size_t count = table.columns.size();
  while (count > table.get_initial_column_count() &&
         encode_cell(cells[count - 1]) == encode_cell(table.code->defaults[count - 1]->constant)) {
    --count;
  }
  return count;
}

Bytes encode_row_padding(const Table& table) {
  ByteWriter writer;
  writer.write_varint(table.get_initial_column_count());
  writer.write_varint(table.added_column_count);
  for (std::size_t index = table.get_initial_column_count(); index < table.columns.size();
       ++index) {
    encode_datum(writer, table.code->defaults[index]->constant);
  }
  return Bytes(writer.get_view());
}

}  // namespace firmdb::program
