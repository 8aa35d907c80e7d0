// What a site needs for a reader that depends on only some columns: program::UsedColumns.
#pragma once

#include "program/expression.h"
#include "state/attempt.h"

namespace firmdb::participant {

/// Returns program::kAllColumns unless `filter` is a program::UsedColumns.
inline program::ColumnMask get_used_columns(const program::SampleFilter& filter) {
  const auto* const used = std::get_if<program::UsedColumns>(&filter);
  return used != nullptr ? used->mask : program::kAllColumns;
}

/// The columns that an update assigns. A put and a delete write all, and a guard none.
program::ColumnMask get_written_columns(const state::RowOperation& operation);

/// Returns `row` up to the last of `columns`, with NULL in the other columns. It is in `writer`,
/// into which `row` must not point.
ByteView project_row(ByteView row, program::ColumnMask columns, ByteWriter& writer);

/// Whether both rows are absent, or both exist with the same bytes in `columns`. A row that lacks
/// added columns has their defaults from `row_padding`, which is as in program::Table.
bool have_equal_columns(ByteView left, ByteView right, program::ColumnMask columns,
                        ByteView row_padding);

}  // namespace firmdb::participant
