#include "program/update_rules.h"

#include "program/evaluator.h"
#include "program/key.h"
#include "program/rule_index.h"
#include "program/speculation.h"
#include "program/statement_trace.h"
#include "program/template_recorder.h"
#include "program/triggers.h"

namespace firmdb::program {
namespace {

void set_key_cells(Execution& execution, const RowHandle& row, Datum* cells) {
  const Table& table = *row.table;
  const Row key = decode_key(table, row.site, row.key);
  for (std::size_t index = 0; index < key.size(); ++index) {
    const Datum value = to_datum(key[index]);
    cells[table.primary_key[index]] = value.kind == DatumKind::kText
                                          ? make_text(execution.arena.copy_text(value.get_text()))
                                          : value;
  }
}

/// Returns whether `rule` fires; false also after an error and while a row is unknown.
bool decide_rule(Execution& execution, const Rule& rule, const LazyUpdate& update) {
  const Expression* const condition = rule.code->condition;
  Datum holds = condition != nullptr ? evaluate_lazily(execution, *condition, update.cells)
                                     : make_boolean(true);
  if (holds.is_symbolic() || holds.is_boolean(true)) {
    holds = combine_conditions(execution, Operation::kAnd,
                               make_speculative(execution, *update.row, update.found), holds);
  }
  holds = decide_condition(execution, holds, false, false);
  // An error counts only if the row exists, and that of a separate rule does not abort the writer.
  execution.is_error_speculative = execution.error.has_value();
  return holds.is_boolean(true) && !execution.error;
}

/// Returns `update.cells`, with the exact values of those that the action of `rule` uses.
const Datum* resolve_action_cells(Execution& execution, const Rule& rule,
                                  const LazyUpdate& update) {
  const std::size_t cell_count = 2 * update.row->table->columns.size();
  Datum* const cells = execution.arena.copy_array(update.cells, cell_count);
  const ColumnMask columns = get_action_columns(rule.code->action);
  for (std::size_t index = 0; index < cell_count; ++index) {
    if ((columns & get_column_bit(index)) != 0) {
      cells[index] = decide_value(execution, cells[index]);
    }
  }
  return cells;
}

}  // namespace

LazyUpdate find_update_rules(Execution& execution, RowHandle& row) {
  const Table& table = *row.table;
  const std::size_t column_count = table.columns.size();
  LazyUpdate update{.row = &row, .cells = execution.arena.allocate_array<Datum>(2 * column_count)};
  if (execution.recorder != nullptr) {
    update.rules = execution.recorder->record_update_rules(row, update.cells);
  } else {
    set_key_cells(execution, row, update.cells);
    update.rules = find_armed_rules(execution, table, RuleEvent::kUpdate, update.cells);
  }
  std::copy_n(update.cells, column_count, update.cells + column_count);
  ColumnMask cells = 0;
  for (const Rule* rule : update.rules) {
    cells |= get_used_cells(*rule);
  }
  const ColumnMask columns = select_row_columns(table, cells);
  for (std::size_t column = 0; column < column_count; ++column) {
    if (update.cells[column].is_null() && (columns & get_column_bit(column)) != 0) {
      update.columns |= get_column_bit(column);
    }
  }
  return update;
}

void fire_update_rules(Execution& execution, const LazyUpdate& update) {
  for (const Rule* rule : update.rules) {
    const TracedStep step(execution, *rule);
    if (!execution.charge_steps(1) || !decide_rule(execution, *rule, update)) {
      continue;
    }
    if (execution.recorder != nullptr) {
      execution.recorder->reject_path();
    } else if (const TriggerCall& action = rule->code->action; action.is_inline()) {
      // An immediate child takes symbolic arguments.
      run_inline_rule(execution, *rule,
                      action.coupling == Coupling::kImmediate
                          ? update.cells
                          : resolve_action_cells(execution, *rule, update));
    } else if (const Datum* const cells = resolve_action_cells(execution, *rule, update);
               !execution.error) {
      fire_separate_rule(execution, *rule, nullptr, cells);
    }
  }
}

}  // namespace firmdb::program
