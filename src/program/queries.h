// Runs query plans.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

inline constexpr std::string_view kNoRowsMessage = "query returned no rows";

struct QueryResult {
  /// The values of Query::outputs.
  RowList rows;
  /// Whether a row was returned or affected. If unknown, the other members are meaningless. If
  /// symbolic, they assume that the rows exist, and the outputs are NULL otherwise.
  Datum found = make_boolean(false);
  std::uint64_t affected_row_count = 0;
};

/// `is_lazy` permits a symbolic result and requires Query::can_skip_reads.
void run_select(Execution& execution, const Query& query, bool is_lazy, QueryResult& result);

/// Runs an INSERT, UPDATE or DELETE, then the rules that it fires.
void run_modification(Execution& execution, const Query& query, bool is_lazy, QueryResult& result);

inline void run_query(Execution& execution, const Query& query, bool is_lazy, QueryResult& result) {
  if (query.kind == QueryKind::kSelect) {
    run_select(execution, query, is_lazy, result);
  } else {
    run_modification(execution, query, is_lazy, result);
  }
}

inline void assign_variables(Execution& execution, std::span<const Slot> targets,
                             const Datum* cells) {
  Datum* const variables = execution.variables;
  for (const Slot target : targets) {
    variables[target] = *cells++;
  }
}

/// Runs a query statement, and stores its result in variables or in Execution::result.
void run_query_statement(Execution& execution, const RunQuery& statement);

}  // namespace firmdb::program
