#include "program/queries.h"

#include "program/record_fields.h"
#include "program/result.h"
#include "program/symbol.h"

namespace firmdb::program {
namespace {

bool can_run_lazily(const Execution& execution, const RunQuery& statement) {
  if (!statement.query->can_skip_reads || !execution.context->use_intents) {
    return false;
  }
  if (statement.query->kind == QueryKind::kSelect) {
    return execution.can_defer_selects;
  }
  // A client that continues the transaction would act on an unconfirmed row count.
  return !statement.is_top_level || execution.context->is_final;
}

void assign_targets(Execution& execution, const RunQuery& statement, const QueryResult& result) {
  const bool is_known = !result.found.is_unknown();
  if (is_known && result.rows.empty() && statement.is_strict) {
    execution.set_error(Reason::kDataError, "{}", kNoRowsMessage);
  } else if (is_known && result.rows.size() > 1 &&
             (statement.is_strict || statement.query->kind != QueryKind::kSelect)) {
    execution.set_error(Reason::kDataError, "query returned more than one row");
  }
  clear_record(execution, *statement.query);
  if (is_known && !result.rows.empty()) {
    assign_variables(execution, statement.targets, result.rows.front().cells);
    return;
  }
  for (const Slot target : statement.targets) {
    execution.variables[target] = is_known ? Datum{} : make_unknown();
  }
}

}  // namespace

void run_query_statement(Execution& execution, const RunQuery& statement) {
  QueryResult result;
  run_query(execution, *statement.query, can_run_lazily(execution, statement), result);
  execution.variables[kFoundSlot] = result.found;
  if (statement.is_top_level && !result.found.is_unknown()) {
    execution.result->affected_row_count = result.affected_row_count;
    for (const RowView& row : result.rows) {
      append_result_row(execution, {row.cells, statement.query->outputs.size()});
    }
  } else if (!statement.targets.empty()) {
    assign_targets(execution, statement, result);
  }
}

}  // namespace firmdb::program
