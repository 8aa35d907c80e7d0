// Extracts the conditions on the time column of a history relation. The functions throw
// CompileError.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

/// Removes from `conjuncts` those that the result enforces. Their row is one of `table`.
program::SampleTimes take_sample_times(const Table& table, ExpressionList& conjuncts);

bool uses_cell(const Expression& expression, std::size_t cell_index);

/// Fails if `condition` uses the time column of `scan`, which is in the cell `time_cell`, although
/// the scan has no start. The condition could select discarded samples without an error.
void check_range_start(const Scope& scope, const program::Scan& scan, const Expression& condition,
                       std::size_t time_cell);

/// Returns SampleTimes::named_frames for the `conjuncts` that take_sample_times() has left.
std::vector<program::NamedFrames> list_named_frames(Scope& scope, const program::Scan& scan,
                                                    const ExpressionList& conjuncts);

}  // namespace firmdb::sql
