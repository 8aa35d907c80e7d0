// Evaluates scalar subqueries, EXISTS and IN.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// The result may be unknown, but not symbolic.
Datum evaluate_subquery(Execution& execution, const Subquery& subquery, const Datum* row);

/// Returns the result rows of an IN `subquery` that does not refer to the current row, or nullopt
/// if they are unknown. They are valid until the end of the statement.
std::optional<std::span<const Datum* const>> list_subquery_rows(Execution& execution,
                                                                const Subquery& subquery);

}  // namespace firmdb::program
