// ADD COLUMN rewrites no row. A stored row may therefore end before its table's added columns,
// which then have their defaults, or have columns that an older catalog version lacks.
#pragma once

#include "program/code.h"

namespace firmdb::program {

/// Sets those of `cells` that a row of `value_count` values lacks. The text points into `table`.
inline void fill_added_cells(const Table& table, std::size_t value_count, std::span<Datum> cells) {
  for (std::size_t index = value_count; index < cells.size(); ++index) [[unlikely]] {
    cells[index] = table.code->defaults[index]->constant;
  }
}

/// Decodes the leading columns of a stored `row` of `table`.
inline void decode_table_cells(const Table& table, ByteView row, std::span<Datum> cells) {
  if (table.added_column_count == 0) [[likely]] {
    decode_cells(row, cells);
    return;
  }
  const std::size_t value_count = ByteReader(row).read_varint();
  decode_cells(row, cells.first(std::min(value_count, cells.size())));
  fill_added_cells(table, value_count, cells);
}

/// Appends the defaults of the added columns that `row` lacks, unless it lacks other columns too.
void pad_row(const Table& table, Row& row);

/// Like pad_row(), and also removes the values of columns that `table` does not have yet.
void resize_row(const Table& table, Row& row);

/// The number of `cells` without the trailing added columns that have their defaults.
std::size_t count_stored_cells(const Table& table, const Datum* cells);

/// Returns the value of Table::row_padding.
Bytes encode_row_padding(const Table& table);

}  // namespace firmdb::program
