#include "sql/query_compiler.h"

#include <absl/algorithm/container.h>

#include "program/key_ranges.h"
#include "sql/bind_array.h"
#include "sql/compile_limits.h"
#include "sql/intent_analysis.h"
#include "sql/scan_planner.h"

namespace firmdb::sql {
namespace {

using program::ColumnIndex;
using program::ColumnUpdate;
using program::ConflictAction;
using program::QueryKind;
using program::Role;

const Expression* bind_column_value(Scope& scope, const Node& node, const Table& table,
                                    ColumnIndex column) {
  return node.get_type() == "SetToDefault" ? table.code->defaults[column]
                                           : bind_typed(scope, node, table.columns[column].type);
}

/// Resolves the ResTarget or IndexElem nodes `targets` to distinct columns.
std::vector<ColumnIndex> get_columns(const Table& table, const std::vector<Node>& targets) {
  std::vector<ColumnIndex> columns;
  for (const Node& target : targets) {
    target.check_fields({"name", "val", "ordering", "nulls_ordering"});
    const ColumnIndex column = get_column(table, target["name"].get_text(), target.get_position());
    if (absl::c_linear_search(columns, column)) {
      target.throw_error("column \"{}\" specified more than once", table.columns[column].name);
    }
    columns.push_back(column);
  }
  return columns;
}

void compile_set_clause(Scope& scope, const Node& clause, Query& query) {
  const Table& table = *query.scan.table;
  const std::vector<Node> targets = clause.get_items();
  for (const ColumnIndex column : get_columns(table, targets)) {
    const Node& target = targets[query.updates.size()];
    if (absl::c_linear_search(table.primary_key, column)) {
      target.throw_unsupported("updating a primary key column");
    }
    query.updates.push_back({column, bind_column_value(scope, target["val"], table, column)});
  }
  std::ranges::sort(query.updates, {}, &ColumnUpdate::column);
}

/// Returns the columns that receive the `value_count` values of each row of an INSERT.
std::vector<ColumnIndex> get_insert_columns(const Table& table, const Node& statement,
                                            std::size_t value_count) {
  std::vector<ColumnIndex> columns = get_columns(table, statement["cols"].get_items());
  if (columns.empty()) {
    columns.resize(std::min(value_count, table.columns.size()));
    absl::c_iota(columns, 0);
  }
  return columns;
}

void check_value_count(std::size_t value_count, std::size_t column_count, Position position) {
  if (value_count != column_count) {
    throw_error(position, "INSERT has {} values for {} columns", value_count, column_count);
  }
}

void compile_insert_source(Scope& scope, const Node& statement, Query& query) {
  const Table& table = *query.scan.table;
  std::vector<Type> types;
  for (const ColumnIndex column : get_insert_columns(table, statement, table.columns.size())) {
    types.push_back(table.columns[column].type);
  }
  query.source = compile_query(scope, statement["selectStmt"], types).query;
  const ExpressionList& outputs = query.source->outputs;
  const std::vector<ColumnIndex> columns = get_insert_columns(table, statement, outputs.size());
  check_value_count(outputs.size(), columns.size(), statement["relation"].get_position());
  ExpressionList& cells = query.rows.emplace_back(table.code->defaults);
  for (std::size_t index = 0; index < columns.size(); ++index) {
    cells[columns[index]] = coerce_expression(
        scope, make_column(scope, outputs[index]->type, index, outputs[index]->position),
        types[index], CastContext::kAssignment);
  }
  scope.has_column_reference = false;  // None so far was to the table written.
}

void compile_values(Scope& scope, const Node& statement, Query& query) {
  const Table& table = *query.scan.table;
  const Node values = statement["selectStmt"];
  if (!values) {
    query.rows.push_back(table.code->defaults);
    return;
  }
  if (!values["valuesLists"]) {
    compile_insert_source(scope, statement, query);
    return;
  }
  values.check_fields({"valuesLists", "limitOption", "op"});
  const std::vector<Node> rows = values["valuesLists"].get_items();
  check_limit(rows.size() * table.columns.size(), kMaxInsertValues, "number of inserted values",
              statement.get_position());
  charge_compiled_bytes(scope, rows.size() * table.columns.size() * sizeof(void*),
                        statement.get_position());
  const std::vector<ColumnIndex> columns =
      get_insert_columns(table, statement, rows[0].get_items().size());
  for (const Node& row : rows) {
    const std::vector<Node> items = row.get_items();
    check_value_count(items.size(), columns.size(), items.back().get_position());
    ExpressionList& cells = query.rows.emplace_back(table.code->defaults);
    for (std::size_t index = 0; index < columns.size(); ++index) {
      cells[columns[index]] = bind_column_value(scope, items[index], table, columns[index]);
    }
  }
}

bool replaces_whole_row(const Query& query) {
  const Table& table = *query.scan.table;
  return query.scan.filter == nullptr &&
         query.updates.size() + table.primary_key.size() == table.columns.size() &&
         std::ranges::all_of(query.updates, [&](const ColumnUpdate& update) {
           return update.value->operation == Operation::kColumn &&
                  update.value->index == table.columns.size() + update.column;
         });
}

/// Whether a client's statement has ON CONFLICT ON CONSTRAINT firmdb_restore DO NOTHING.
bool is_restore(const Scope& scope, const Node& statement) {
  const Node clause = statement["onConflictClause"];
  return scope.infers_parameters && clause["infer"]["conname"].get_text() == "firmdb_restore" &&
         clause["action"].get_text() == "ONCONFLICT_NOTHING";
}

void compile_conflict_clause(Scope& scope, const Node& clause, Query& query) {
  const Table& table = *query.scan.table;
  const Node target = clause["infer"];
  target.check_fields({"indexElems"});
  if (target && !absl::c_is_permutation(get_columns(table, target["indexElems"].get_items()),
                                        table.primary_key)) {
    target.throw_error("the ON CONFLICT columns must be the primary key of {}", table.name);
  }
  if (clause["action"].get_text() == "ONCONFLICT_NOTHING") {
    query.conflict_action = ConflictAction::kIgnore;
    return;
  }
  require_privilege(scope, &Role::updatable_tables, table);
  scope.row_sources.push_back({"excluded", &table, table.columns.size(), true});
  compile_set_clause(scope, clause["targetList"], query);
  query.scan.filter = bind_typed(scope, clause["whereClause"], Type::kBoolean);
  scope.row_sources.pop_back();
  query.conflict_action =
      replaces_whole_row(query) ? ConflictAction::kReplace : ConflictAction::kUpdate;
}

void check_writable(const Scope& scope, const Node& statement, const Table& table) {
  // A client compiles a plain INSERT of readings to publish its rows; the executor rejects it.
  const bool is_publish = scope.infers_parameters && statement.get_type() == "InsertStmt" &&
                          !statement["onConflictClause"] && !statement["returningList"];
  if (table.kind == program::TableKind::kReading && !is_publish &&
      statement.get_type() != "DeleteStmt") {
    statement["relation"].throw_error("{}", program::kReadingWriteMessage);
  }
  const bool changes_hold_off =
      table.id == program::kHoldOffsTable &&
      (statement.get_type() == "DeleteStmt" || is_restore(scope, statement));
  if (table.kind == program::TableKind::kSystem && !changes_hold_off) {
    statement["relation"].throw_error("system table {} is read-only", table.name);
  }
}

// Invariant (P3): no transaction uses a value of an expired reading.
void check_retirement_columns(const Node& statement, const Query& query) {
  const Table& table = *query.scan.table;
  program::ColumnMask columns = query.scan.filter != nullptr ? query.scan.filter->columns : 0;
  for (const Expression* output : query.outputs) {
    columns |= output->columns;
  }
  columns &= ~program::get_column_bit(table.time_column);
  for (const program::ColumnIndex column : table.primary_key) {
    columns &= ~program::get_column_bit(column);
  }
  if (columns != 0) {
    statement["relation"].throw_error(
        "DELETE on reading table {} can use only its primary key and {}, not column {}", table.name,
        table.columns[table.time_column].name, table.columns[std::countr_zero(columns)].name);
  }
}

/// Returns Query::used_columns.
program::ColumnMask find_used_columns(const Query& query) {
  // The outputs and the constraints see the assigned values.
  program::ColumnMask columns = query.intent_columns;
  for (const Expression* output : query.outputs) {
    columns |= output->columns;
  }
  columns &= ~query.updated_columns | program::get_column_bit(program::kLastMaskBit);
  for (const ColumnUpdate& update : query.updates) {
    columns |= update.value->columns;
  }
  return columns | (query.scan.filter != nullptr ? query.scan.filter->columns : 0);
}

CompiledQuery compile_modification(Scope& scope, const Node& statement, QueryKind kind,
                                   program::PrivilegeSet privilege) {
  statement.check_fields({"relation", "cols", "selectStmt", "onConflictClause", "override",
                          "targetList", "whereClause", "returningList"});
  statement.check_value("override", {"OVERRIDING_NOT_SET"});
  const Table& table = get_table(scope.catalog, statement["relation"]);
  check_writable(scope, statement, table);
  require_privilege(scope, privilege, table);
  scope.can_write = true;
  scope.has_column_reference = false;

  CompiledQuery compiled;
  Query& query = *compiled.query;
  query.kind = kind;
  query.scan = {
      .table = &table,
      .is_for_update = true,
      .retires_sensors = kind == QueryKind::kDelete && table.kind == program::TableKind::kReading};
  query.cell_count = table.columns.size();
  if (kind == QueryKind::kInsert) {
    compile_values(scope, statement, query);
  }
  add_row_source(scope, statement["relation"]);
  if (kind != QueryKind::kInsert) {
    Conditions conditions;
    bind_conditions(scope, statement["whereClause"], conditions);
    if (const bool has_is_fresh = !conditions.fresh_columns.empty();
        (has_is_fresh || !conditions.last_known_columns.empty()) && query.scan.retires_sensors) {
      statement["relation"].throw_error("DELETE cannot use {}(): compare {} with a time",
                                        has_is_fresh ? "is_fresh" : "last_known",
                                        table.columns[table.time_column].name);
    }
    plan_scan(scope, conditions.conjuncts, query.scan);
    query.scan.columns = program::kAllColumns;
    query.scan.skips_unreachable_sites = !conditions.reachable_columns.empty();
  } else if (is_restore(scope, statement)) {
    query.conflict_action = ConflictAction::kIgnore;
    query.is_restore = true;
  } else if (const Node clause = statement["onConflictClause"]) {
    compile_conflict_clause(scope, clause, query);
  }
  // PostgreSQL infers the types of parameters in this order.
  bind_outputs(scope, statement["returningList"], compiled);
  if (kind == QueryKind::kUpdate) {
    compile_set_clause(scope, statement["targetList"], query);
  }
  resolve_outputs(scope, compiled);
  if (query.scan.retires_sensors) {
    check_retirement_columns(statement, query);
  }
  if (scope.has_column_reference) {
    require_privilege(scope, &Role::readable_tables, table);
  }
  if (kind == QueryKind::kUpdate) {
    derive_intents(scope, query);
  }
  if (kind != QueryKind::kInsert) {
    query.used_columns = find_used_columns(query);
  }
  return compiled;
}

CompiledQuery dispatch_query(Scope& scope, const Node& statement,
                             std::span<const Type> output_types) {
  if (statement.get_type() == "InsertStmt") {
    return compile_modification(scope, statement, QueryKind::kInsert, &Role::insertable_tables);
  }
  if (statement.get_type() == "UpdateStmt") {
    return compile_modification(scope, statement, QueryKind::kUpdate, &Role::updatable_tables);
  }
  if (statement.get_type() == "DeleteStmt") {
    return compile_modification(scope, statement, QueryKind::kDelete, &Role::deletable_tables);
  }
  if (is_unnest_query(statement)) {
    return compile_unnest(scope, statement);
  }
  statement.check_type("SelectStmt");
  return compile_select(scope, statement, output_types);
}

/// Returns the distinct elements of `items` from `first_index` on.
template <typename T>
std::vector<T> list_distinct_items(const std::vector<T>& items, std::size_t first_index) {
  std::vector<T> result(items.begin() + first_index, items.end());
  std::ranges::sort(result);
  result.erase(std::ranges::unique(result).begin(), result.end());
  return result;
}

bool is_pageable(const Query& query) {
  const auto is_range = [&](const program::KeyPattern& pattern) {
    return pattern.prefix.size() < query.scan.table->key_columns.size();
  };
  const auto has_pages = [](const Table* table) {
    return table->kind == program::TableKind::kDurable || program::is_event_log(table->id);
  };
  return absl::c_any_of(query.scan.patterns, is_range) && absl::c_all_of(query.tables, has_pages);
}

void mark_named_rows(Query& query) {
  query.scan.names_rows = query.kind == QueryKind::kSelect && names_rows(query.scan);
  for (program::Join& join : query.joins) {
    join.scan.names_rows = names_rows(join.scan);
  }
  query.is_point_select = query.scan.names_rows && query.scan.patterns.size() == 1 &&
                          query.joins.empty() && !query.is_grouped && query.having == nullptr &&
                          query.sort_keys.empty() && query.distinct_keys.empty() &&
                          query.limit == nullptr && query.offset == nullptr;
}

}  // namespace

CompiledQuery compile_query(Scope& scope, const Node& statement,
                            std::span<const Type> output_types) {
  const std::size_t slot_count = scope.used_slots.size();
  const std::size_t table_count = scope.selected_tables.size();
  CompiledQuery compiled = dispatch_query(scope, statement, output_types);
  scope.row_sources.clear();
  scope.star_cells.clear();
  Query& query = *compiled.query;
  query.variable_slots = list_distinct_items(scope.used_slots, slot_count);
  query.tables = list_distinct_items(scope.selected_tables, table_count);
  if (query.kind != QueryKind::kSelect) {
    query.reads_own_table = absl::c_linear_search(query.tables, query.scan.table);
    query.tables.push_back(query.scan.table);
  }
  query.is_pageable = is_pageable(query);
  mark_named_rows(query);
  return compiled;
}

CompiledQuery compile_subquery(Scope& scope, const Node& statement) {
  check_limit(++scope.subquery_depth, kMaxSubqueryDepth, "nesting depth of subqueries",
              statement.get_position());
  std::vector<std::size_t> star_cells = std::exchange(scope.star_cells, {});
  CompiledQuery compiled = compile_query(scope, statement);
  scope.star_cells = std::move(star_cells);
  --scope.subquery_depth;
  if (scope.enclosing_query != nullptr) {
    compiled.query->outer_value_count = scope.enclosing_query->outer_values.size();
  }
  return compiled;
}

}  // namespace firmdb::sql
