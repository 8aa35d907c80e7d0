// Decides a condition on rows that have not been read: it predicts the value, and adds the
// speculative guards under which the prediction is right (journal/speculative-guards.md).
#pragma once

#include "program/row_store.h"
#include "program/symbol.h"

namespace firmdb::program {

inline bool is_speculative(Datum datum) {
  return datum.is_symbolic() && datum.symbol->is_speculative;
}

/// Lets conditions speculate on `value`, which is a cell of `row` or its existence. If the run may
/// not speculate, or reads the row anyway, returns the exact value or an unknown one.
Datum make_speculative(Execution& execution, RowHandle& row, Datum value);

/// Returns true, unknown, or a known value that is not true. `is_likely` is the prediction if
/// ExecutionContext::predictions allow both. A condition that no guards can verify reads its rows.
/// Without `has_else`, a run in which it is not true only omits work.
Datum decide_condition(Execution& execution, Datum condition, bool is_likely, bool has_else = true);

/// Like resolve_datum(), but a cell that has a prediction is guarded to equal it instead of being
/// read.
Datum decide_value(Execution& execution, Datum value);

/// Adds guards that the arithmetic `symbol` does not overflow its type. Returns false, having added
/// nothing, if it may.
bool try_guard_range(Execution& execution, const Symbol& symbol);

/// If `value` is the committed `column` of `row` plus an amount, returns that amount or a register.
std::optional<Datum> extract_increment(Execution& execution, Datum value, const RowHandle& row,
                                       ColumnIndex column);

/// Updates ExecutionContext::predictions after a read. `column` may be kExistenceColumn.
void record_read_cell(Execution& execution, const RowHandle& row, ColumnIndex column, Datum value);

}  // namespace firmdb::program
