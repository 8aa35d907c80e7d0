// A NaN marks missing data in a reading's column of any type, so that a table needs no float8
// column for it. Invariant: no reader sees a NaN in a column of another type.
#pragma once

#include <cmath>

#include "program/catalog.h"

namespace firmdb::program {

inline bool is_missing_marker(const Table& table, std::size_t column, const Value& value) {
  const auto* number = std::get_if<double>(&value);
  return number != nullptr && std::isnan(*number) && table.kind == TableKind::kReading &&
         column != table.time_column && column != table.site_column &&
         std::ranges::count(table.primary_key, column) == 0;
}

/// Replaces each marker by NULL, except in a float8 column.
inline void clear_missing_markers(const Table& table, Row& row) {
  for (std::size_t column = 0; column < std::min(row.size(), table.columns.size()); ++column) {
    if (table.columns[column].type != Type::kDouble &&
        is_missing_marker(table, column, row[column])) {
      row[column] = Null();
    }
  }
}

}  // namespace firmdb::program
