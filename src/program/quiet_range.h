// An open interval of one numeric column in which rule conditions are known to be false.
#pragma once

#include <limits>

#include "program/datum.h"

namespace firmdb::program {

/// The default contains no row.
struct QuietRange {
  static constexpr std::uint32_t kAnyColumn = std::numeric_limits<std::uint32_t>::max();
  static constexpr double kInfinity = std::numeric_limits<double>::infinity();

  double low = 0;
  double high = 0;
  /// kAnyColumn: the range contains every row.
  std::uint32_t column = 0;

  /// Rounding an integer to a double is monotonic, so it cannot move a value into the range.
  [[nodiscard]] bool contains(const Datum* cells) const {
    if (column == kAnyColumn) {
      return true;
    }
    const Datum cell = cells[column];
    if (cell.kind != DatumKind::kDouble && cell.kind != DatumKind::kInteger) {
      return false;
    }
    const double value =
        cell.kind == DatumKind::kDouble ? cell.real : static_cast<double>(cell.integer);
    return low < value && value < high;
  }

  /// Keeps only rows that `other`, which has a column, also contains.
  void intersect_with(const QuietRange& other) {
    if (column == kAnyColumn) {
      *this = other;
    } else if (column == other.column) {
      low = std::max(low, other.low);
      high = std::min(high, other.high);
    } else {
      *this = {};
    }
  }
};

}  // namespace firmdb::program
