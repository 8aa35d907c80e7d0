// Builds a program's result. A column that an intent only returns decides nothing, so its site
// sends the value after the commit instead of a read: journal/returned-values.md.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Returns the column that `output` is, apart from a cast that keeps every value, or nullopt.
std::optional<ColumnIndex> find_bare_column(const Expression& output);

/// Appends a row to Execution::result. Its symbolic cells are NULL until finish_result().
void append_result_row(Execution& execution, std::span<const Datum> cells);

/// Appends the row of the OUT and INOUT parameters of `code`, if it has any.
void append_output_parameters(Execution& execution, const Code& code, const Datum* variables);

/// Adds each symbolic cell of the result to Write::returned_columns, or else reads its rows. Call
/// it after the transaction's last write.
void finish_result(Execution& execution);

}  // namespace firmdb::program
