// Runs UPDATE and SELECT on rows named by full key without reading them:
// journal/symbolic-execution.md.
#pragma once

#include "program/key_ranges.h"
#include "program/queries.h"
#include "program/update_rules.h"

namespace firmdb::program {

/// A SELECT of more rows reads them.
inline constexpr std::size_t kMaxLazyRows = 64;

/// Fills `result` with one row of symbolic cells for each key of `plan`.
void select_lazily(Execution& execution, const Query& query, const ReadPlan& plan,
                   QueryResult& result);

/// Updates `row` by an intent and guards. Returns false, having changed nothing, if the update
/// needs the row's exact value. Fills `update` if the table has ON UPDATE rules.
bool try_update_lazily(Execution& execution, const Query& query, RowHandle& row,
                       QueryResult& result, LazyUpdate& update);

/// Returns the columns on which earlier statements have intents within the ranges of `plan`.
ColumnMask list_intent_columns(const Execution& execution, const ReadPlan& plan);

}  // namespace firmdb::program
