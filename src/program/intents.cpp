#include "program/intents.h"

#include <algorithm>

#include "program/double_guards.h"
#include "program/evaluator.h"
#include "program/guards.h"
#include "program/operators.h"
#include "program/rule_index.h"
#include "program/speculation.h"
#include "program/template_recorder.h"

namespace firmdb::program {
namespace {

const Assignment* find_assignment(const Write* write, ColumnIndex column) {
  if (write == nullptr) {
    return nullptr;
  }
  const auto entry = std::ranges::find(write->assignments, column, &Assignment::column);
  return entry == write->assignments.end() ? nullptr : &*entry;
}

/// Returns the current value of `column`. Any write of `row` is a WriteKind::kUpdate.
Datum get_lazy_cell(Execution& execution, RowHandle& row, ColumnIndex column) {
  const Type type = row.table->columns[column].type;
  const Datum committed = make_symbolic(execution, {.type = type, .column = column, .row = &row});
  const Assignment* const assignment = find_assignment(execution.store->find_write(row), column);
  if (assignment == nullptr) {
    return committed;
  }
  return make_null_unless_exists(execution, row,
                                 apply_assignment(execution, *assignment, type, committed), type);
}

Datum* get_lazy_cells(Execution& execution, RowHandle& row, ColumnMask columns) {
  const std::size_t column_count = row.table->columns.size();
  auto* const cells = execution.arena.allocate_array<Datum>(column_count);
  for (std::size_t column = 0; columns != 0 && column < column_count; ++column) {
    if ((columns & get_column_bit(column)) != 0) {
      cells[column] = get_lazy_cell(execution, row, column);
    }
  }
  return cells;
}

/// Returns a copy of `cells` on whose `columns` conditions may speculate.
Datum* make_speculative_cells(Execution& execution, RowHandle& row, const Datum* cells,
                              ColumnMask columns) {
  const std::size_t column_count = row.table->columns.size();
  auto* const copies = execution.arena.allocate_array<Datum>(column_count);
  for (std::size_t column = 0; column < column_count; ++column) {
    if ((columns & get_column_bit(column)) != 0) {
      copies[column] = make_speculative(execution, row, cells[column]);
    }
  }
  return copies;
}

/// Changes `next` so that it alone has the effect of `earlier` followed by `next`.
bool compose_assignments(Execution& execution, const Assignment& earlier, Type type,
                         Assignment& next) {
  if (execution.recorder != nullptr) {
    return false;  // The operands are placeholders.
  }
  // A site checks only the final value for overflow, so an earlier sum must not be undone.
  if (earlier.kind >= AssignmentKind::kAdd16 && earlier.kind <= AssignmentKind::kAdd64 &&
      (next.kind != earlier.kind ||
       (to_datum(earlier.operand).integer < 0) != (to_datum(next.operand).integer < 0))) {
    return false;
  }
  if (next.kind == AssignmentKind::kSet) {
    return true;
  }
  // Two roundings differ from one.
  if (earlier.kind != AssignmentKind::kSet &&
      (earlier.kind != next.kind || next.kind == AssignmentKind::kAddDouble)) {
    return false;
  }
  next.operand = to_value(apply_assignment(execution, next, type, to_datum(earlier.operand)));
  next.kind = earlier.kind;
  return true;
}

/// The cells of a row that is being updated. Only `columns` are set.
struct UpdatedCells {
  ColumnMask columns = 0;
  /// Before the SET clause is applied to them, and then after it.
  Datum* cells = nullptr;
  /// Speculative; nullptr if neither an operand nor a rule uses any.
  const Datum* old_cells = nullptr;
};

/// Returns the operand of an assignment of `value`, and changes `kind` if that is an addition.
Datum to_operand(Execution& execution, const RowHandle& row, ColumnIndex column, Datum value,
                 AssignmentKind& kind) {
  const Type type = row.table->columns[column].type;
  if (kind == AssignmentKind::kSet && is_speculative(value) &&
      (is_integer_type(type) || type == Type::kDouble) &&
      find_assignment(execution.store->find_write(row), column) == nullptr) {
    if (const std::optional<Datum> amount = extract_increment(execution, value, row, column)) {
      kind = type == Type::kDouble ? AssignmentKind::kAddDouble : get_addition_kind(type);
      value = *amount;
    }
  }
  return execution.recorder == nullptr ? resolve_datum(execution, value)
                                       : execution.recorder->record_operand(value);
}

/// Evaluates the SET clause to `assignments`, and applies it to `updated.cells`.
bool evaluate_assignments(Execution& execution, const Query& query, RowHandle& row,
                          const UpdatedCells& updated, std::vector<Assignment>& assignments,
                          bool& has_unknown_operand) {
  const std::vector<Column>& columns = row.table->columns;
  assignments.reserve(query.updates.size());
  for (const ColumnUpdate& update : query.updates) {
    const Datum value = evaluate_lazily(execution, *update.intent_operand, updated.old_cells);
    AssignmentKind kind = update.intent_kind;
    if (kind == AssignmentKind::kSet && is_speculative(value) && updated.old_cells != nullptr &&
        is_speculative(updated.old_cells[update.column]) &&
        value.symbol == updated.old_cells[update.column].symbol) {
      continue;  // A CASE keeps the value.
    }
    const Datum operand = to_operand(execution, row, update.column, value, kind);
    const Column& column = columns[update.column];
    const bool is_set = kind == AssignmentKind::kSet;
    has_unknown_operand = operand.is_unknown();
    // A large value needs the rest of the row to check kMaxRowBytes.
    if (has_unknown_operand || (operand.is_null() && (column.is_not_null || !is_set)) ||
        operand.text_bytes * columns.size() > kMaxRowBytes) {
      return false;
    }
    if (kind == AssignmentKind::kAddDouble &&
        !is_safe_addend(execution, execution.recorder == nullptr
                                       ? operand
                                       : execution.recorder->get_operand(operand))) {
      return false;
    }
    Assignment& assignment = assignments.emplace_back();
    assignment.column = update.column;
    assignment.kind = kind;
    store_value(operand, assignment.operand);
    if ((updated.columns & get_column_bit(update.column)) != 0) {
      Datum& cell = updated.cells[update.column];
      cell = apply_assignment(execution, assignment, column.type, cell);
    }
    const Assignment* earlier = find_assignment(execution.store->find_write(row), update.column);
    if (earlier != nullptr && !compose_assignments(execution, *earlier, column.type, assignment)) {
      return false;
    }
  }
  return true;
}

bool guard_constraints(Execution& execution, const Query& query, const Datum* cells) {
  return std::ranges::all_of(query.scan.table->code->checks, [&](const CheckConstraint& check) {
    if ((check.condition->columns & query.updated_columns) == 0) {
      return true;
    }
    const Datum holds = evaluate_lazily(execution, *check.condition, cells);
    return holds.is_null() ||
           add_guards(execution, holds, true, Reason::kConstraintViolation, check.message);
  });
}

/// Guards that the row passes the WHERE clause, if the statement requires that. Updates `found`.
bool guard_selection(Execution& execution, const Query& query, const Datum* cells, Datum& found) {
  if (query.scan.filter != nullptr) {
    const Datum passes = evaluate_lazily(execution, *query.scan.filter, cells);
    return add_guards(execution, passes, true, *query.not_found_error) &&
           add_guards(execution, std::exchange(found, make_boolean(true)), true,
                      *query.not_found_error);
  }
  return !query.requires_rows || add_guards(execution, std::exchange(found, make_boolean(true)),
                                            true, Reason::kDataError, kNoRowsMessage);
}

Datum* evaluate_returning(Execution& execution, const Query& query, RowHandle& row,
                          const Datum* cells) {
  if (query.is_speculative) {
    cells = make_speculative_cells(execution, row, cells, query.intent_columns);
  }
  Datum* const outputs = evaluate_list(execution, query.outputs, cells);
  for (std::size_t index = 0; index < query.outputs.size(); ++index) {
    outputs[index] =
        make_null_unless_exists(execution, row, outputs[index], query.outputs[index]->type);
  }
  return outputs;
}

/// Completes NEW and OLD. A column that is not assigned has the same symbol in both.
void set_rule_cells(Execution& execution, const std::vector<Assignment>& assignments,
                    const UpdatedCells& updated, LazyUpdate& update) {
  const std::size_t column_count = update.row->table->columns.size();
  for (std::size_t column = 0; column < column_count; ++column) {
    if ((update.columns & get_column_bit(column)) != 0 && update.cells[column].is_null()) {
      update.cells[column_count + column] = updated.old_cells[column];
      update.cells[column] = std::ranges::count(assignments, column, &Assignment::column) > 0
                                 ? make_speculative(execution, *update.row, updated.cells[column])
                                 : updated.old_cells[column];
    }
  }
}

/// Removes the guards from `first_index` on. A value that the run has cached may depend on a
/// speculative one, which therefore stays.
void discard_guards(Execution& execution, std::size_t first_index) {
  std::vector<GuardedError>& guards = execution.effects->guards;
  guards.erase(std::remove_if(guards.begin() + static_cast<std::ptrdiff_t>(first_index),
                              guards.end(), std::not_fn(&GuardedError::is_speculative)),
               guards.end());
}

}  // namespace

void select_lazily(Execution& execution, const Query& query, const ReadPlan& plan,
                   QueryResult& result) {
  const Table& table = *query.scan.table;
  for (const PlannedRead& read : plan) {
    RowHandle& row =
        execution.store->get_handle(table, read.request.site, read.request.range.begin);
    Datum found = get_lazy_existence(execution, row);
    if (found.is_boolean(true)) {
      result.rows.push_back(
          {execution.store->decode_put(table, *execution.store->find_write(row))});
    } else if (found.is_symbolic()) {
      if (!query.is_grouped && !guard_selection(execution, query, nullptr, found)) {
        found = resolve_datum(execution, found);
      }
      if (query.is_speculative && !query.is_grouped) {
        found = make_speculative(execution, row, found);
      }
      if (!found.is_boolean(false)) {
        Datum* const cells = get_lazy_cells(execution, row, query.scan.columns);
        result.rows.push_back({query.is_speculative ? make_speculative_cells(execution, row, cells,
                                                                             query.scan.columns)
                                                    : cells});
      }
      result.found = query.is_grouped ? make_boolean(true) : found;
    }
  }
}

bool try_update_lazily(Execution& execution, const Query& query, RowHandle& row,
                       QueryResult& result, LazyUpdate& update) {
  Datum found = get_lazy_existence(execution, row);
  if (!found.is_symbolic() || !execution.charge_steps(query.updates.size())) {
    return false;
  }
  row.is_for_update = true;
  const std::size_t guard_count = execution.effects->guards.size();
  if (const RuleIndex* rules = row.table->rule_index;
      rules != nullptr && rules->has_rules(RuleEvent::kUpdate)) {
    update = find_update_rules(execution, row);
  }
  const ColumnMask old_columns = query.operand_columns | update.columns;
  const ColumnMask columns = query.intent_columns | old_columns;
  Datum* const cells = get_lazy_cells(execution, row, columns);
  const UpdatedCells updated{
      columns, cells,
      old_columns != 0 ? make_speculative_cells(execution, row, cells, old_columns) : nullptr};
  std::vector<Assignment> assignments;
  const bool is_intent = guard_selection(execution, query, cells, found) &&
                         evaluate_assignments(execution, query, row, updated, assignments,
                                              update.has_unknown_operand) &&
                         guard_constraints(execution, query, cells);
  const bool has_outputs = is_intent && !query.outputs.empty();
  Datum* const outputs = has_outputs ? evaluate_returning(execution, query, row, cells) : nullptr;
  if (!is_intent || execution.error) {
    // An error counts only if the row exists.
    execution.is_error_speculative = execution.error.has_value();
    discard_guards(execution, guard_count);
    return false;
  }
  if (!update.rules.empty()) {
    update.found = found;
    set_rule_cells(execution, assignments, updated, update);
  }
  if (query.is_speculative) {
    found = make_speculative(execution, row, found);
  }
  execution.store->assign_columns(row, std::move(assignments));
  if (has_outputs) {
    result.rows.push_back({outputs});
    row.returning_query = &query;
    row.returned_values = outputs;
  }
  result.found = combine_conditions(execution, Operation::kOr, result.found, found);
  ++result.affected_row_count;
  return true;
}

ColumnMask list_intent_columns(const Execution& execution, const ReadPlan& plan) {
  ColumnMask columns = 0;
  for (const Write& write : execution.store->get_visible_writes()) {
    ColumnMask intent_columns = 0;
    for (const Assignment& assignment : write.assignments) {
      intent_columns |=
          assignment.kind != AssignmentKind::kSet ? get_column_bit(assignment.column) : 0;
    }
    if ((intent_columns & ~columns) != 0 && std::ranges::any_of(plan, [&](const PlannedRead& read) {
          return read.request.site == write.site && read.request.range.contains(write.key);
        })) {
      columns |= intent_columns;
    }
  }
  return columns;
}

}  // namespace firmdb::program
