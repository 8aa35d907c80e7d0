// Finds the variables and columns that an expression uses only in linear arithmetic.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

/// A variable is listed once for each such occurrence.
struct LinearUses {
  /// In comparisons that select a branch, which speculative guards can verify.
  std::vector<Slot> condition_slots;
  /// In sums that are the result, or the result of a CASE.
  std::vector<Slot> result_slots;
  program::ColumnMask result_columns = 0;
  /// The columns that are neither in such a comparison nor in such a sum.
  program::ColumnMask other_columns = 0;

  void add_condition(const Expression& condition);
  void add_value(const Expression& value, bool is_result);
};

}  // namespace firmdb::sql
