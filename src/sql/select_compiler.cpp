#include <functional>

#include "program/row_order.h"
#include "sql/bind_array.h"
#include "sql/compile_limits.h"
#include "sql/derived_table.h"
#include "sql/grouping_checks.h"
#include "sql/join_planner.h"
#include "sql/query_compiler.h"

namespace firmdb::sql {
namespace {

using program::SortKey;

std::string_view derive_column_name(const Node& node, bool uses_else_name);

/// Returns an empty name if `node` has none that a cast or a CASE around it would keep.
std::string_view find_own_name(const Node& node, bool uses_else_name) {
  const std::string_view type = node.get_type();
  if (type == "ColumnRef") {
    return node["fields"].get_items().back().get_text();
  }
  if (type == "FuncCall") {
    return node["funcname"].get_name();
  }
  if (type == "TypeCast") {
    const std::string_view inner = find_own_name(node["arg"], uses_else_name);
    return inner == "?column?" ? "" : inner;
  }
  if (type == "CaseExpr") {
    return uses_else_name ? find_own_name(node["defresult"], true) : "case";
  }
  if (type == "MinMaxExpr") {
    return node["op"].get_text() == "IS_LEAST" ? "least" : "greatest";
  }
  if (node["subLinkType"].get_text() == "EXPR_SUBLINK") {
    const Node target = node["subselect"]["targetList"].get_items().front();
    return target["name"] ? target["name"].get_text()
                          : derive_column_name(target["val"], uses_else_name);
  }
  if (node["subLinkType"].get_text() == "EXISTS_SUBLINK") {
    return "exists";
  }
  if (type == "A_ArrayExpr" || type == "A_Indirection") {
    return type == "A_ArrayExpr" ? "array" : find_own_name(node["arg"], uses_else_name);
  }
  if (type == "A_Expr" && node["kind"].get_text() == "AEXPR_NULLIF") {
    return "nullif";
  }
  return type == "CoalesceExpr" ? "coalesce" : "";
}

std::string_view derive_column_name(const Node& node, bool uses_else_name) {
  if (const std::string_view name = find_own_name(node, uses_else_name); !name.empty()) {
    return name;
  }
  if (node.get_type() == "TypeCast") {
    return node["typeName"]["names"].get_name();
  }
  return node.get_type() == "CaseExpr" ? "case" : "?column?";
}

void add_output(CompiledQuery& compiled, std::string_view name, const Expression* value) {
  compiled.query->outputs.push_back(value);
  compiled.columns.push_back({std::string(name), value->type});
  check_limit(compiled.columns.size(), kMaxColumns, "number of result columns", value->position);
}

/// Adds all columns if `node` is * or table.*.
bool try_expand_star(Scope& scope, const Node& node, CompiledQuery& compiled) {
  const std::vector<Node> parts = node["fields"].get_items();
  if (parts.empty() || parts.back().get_type() != "A_Star") {
    return false;
  }
  std::vector<std::size_t> cells = scope.star_cells;
  if (parts.size() > 1 || cells.empty()) {
    const auto source =
        parts.size() == 1
            ? scope.row_sources.begin()
            : std::ranges::find(scope.row_sources, parts[0].get_text(), &RowSource::name);
    if (source == scope.row_sources.end() || parts.size() > 2) {
      node.throw_error("* does not refer to a table of this query");
    }
    cells = source->list_cells();
  }
  for (const std::size_t cell_index : cells) {
    const program::Column& column = get_cell_column(scope.row_sources, cell_index);
    const RowSource& source = scope.row_sources[get_source_index(scope.row_sources, cell_index)];
    if (cell_index - source.first_cell >= source.table->get_initial_column_count()) {
      compiled.added_column_outputs.push_back(compiled.columns.size());
    }
    add_output(compiled, column.name,
               make_cell_reference(scope, scope.row_sources, cell_index, node.get_position()));
  }
  return true;
}

/// Returns nullptr if no output has the name `name`.
const Expression* find_output(const Node& node, std::string_view name,
                              const CompiledQuery& compiled) {
  const Expression* found = nullptr;
  for (std::size_t index = 0; index < compiled.columns.size(); ++index) {
    if (compiled.columns[index].name != name) {
      continue;
    }
    const Expression* const output = compiled.query->outputs[index];
    found = found == nullptr ? output : found;
    // Without a join the first one is used, because stored procedures may rely on it.
    if (!compiled.query->joins.empty() && !are_equivalent(found, output)) {
      node.throw_error("\"{}\" is ambiguous: several result columns have this name", name);
    }
  }
  return found;
}

/// Binds an item of ORDER BY or GROUP BY, which may be the name or number of an output.
const Expression* bind_key(Scope& scope, const Node& node, const CompiledQuery& compiled,
                           bool prefers_outputs) {
  const Query& query = *compiled.query;
  if (node.get_type() == "A_Const") {
    if (node.get_integer() < 1 || std::cmp_greater(node.get_integer(), query.outputs.size())) {
      node.throw_error("position {} is not in the select list", node.get_literal());
    }
    return query.outputs[node.get_integer() - 1];
  }
  if (const std::vector<Node> parts = node["fields"].get_items(); parts.size() == 1) {
    const std::string_view name = parts[0].get_text();
    if (prefers_outputs || !find_cell(scope.row_sources, "", name, node.get_position())) {
      if (const Expression* output = find_output(node, name, compiled)) {
        return output;
      }
    }
  }
  return resolve_untyped(scope, bind_expression(scope, node));
}

SortKey bind_sort_key(Scope& scope, const Node& item, const CompiledQuery& compiled) {
  item.check_fields({"node", "sortby_dir", "sortby_nulls"});
  const bool is_descending = item["sortby_dir"].get_text() == "SORTBY_DESC";
  const std::string_view nulls = item["sortby_nulls"].get_text();
  const Expression* const value = bind_key(scope, item["node"], compiled, true);
  check_ordered_type(value->type, item["node"].get_position());
  return {value, is_descending,
          nulls == "SORTBY_NULLS_DEFAULT" ? is_descending : nulls == "SORTBY_NULLS_FIRST"};
}

void bind_distinct_keys(Scope& scope, const Node& clause, const CompiledQuery& compiled) {
  if (!clause) {
    return;
  }
  Query& query = *compiled.query;
  const std::vector<Node> items = clause.get_items();
  check_limit(items.size(), kMaxColumns, "number of DISTINCT ON keys", clause.get_position());
  const bool has_keys = !items.front().get_type().empty();
  ExpressionList& keys = query.distinct_keys;
  if (!has_keys) {
    keys = query.outputs;
  }
  for (const Node& item : has_keys ? items : std::vector<Node>()) {
    keys.push_back(bind_key(scope, item, compiled, true));
  }
  ExpressionList sorted_keys;
  const auto is_sorted = [&](const Expression* key) {
    return find_equivalent(sorted_keys, key) < sorted_keys.size();
  };
  for (const SortKey& key : query.sort_keys) {
    if (find_equivalent(keys, key.value) < keys.size()) {
      sorted_keys.push_back(key.value);
    } else if (!has_keys) {
      throw_error(key.value->position,
                  "for SELECT DISTINCT, ORDER BY expressions must appear in the select list");
    } else if (std::ranges::all_of(keys, is_sorted)) {
      return;
    } else {
      throw_error(key.value->position,
                  "DISTINCT ON expressions must match the initial ORDER BY expressions");
    }
  }
}

/// Calls `visit(scan, first_cell)` for each table of `query`.
template <typename Visitor>
void visit_scans(Query& query, Visitor visit) {
  if (query.scan.table != nullptr) {
    visit(query.scan, query.first_cell);
  }
  for (program::Join& join : query.joins) {
    visit(join.scan, join.first_cell);
  }
}

/// Makes the scans of `query` decode the cells that `expressions` use.
void add_used_columns(Query& query, const ExpressionList& expressions) {
  for (const Expression* expression : expressions) {
    visit_scans(query, [&](program::Scan& scan, std::size_t first_cell) {
      // The arithmetic shift repeats the last bit, which stands for all further cells.
      scan.columns |= static_cast<std::int64_t>(expression->columns) >>
                      std::min(first_cell, program::kLastMaskBit);
    });
  }
}

/// Whether the rows of `pattern` at one site are already in the order of `query`.
bool has_key_order(const Query& query, const program::KeyPattern& pattern) {
  const std::span<const program::ColumnIndex> columns = query.scan.table->key_columns;
  std::size_t ordered_count = pattern.prefix.size();
  for (const SortKey& key : query.sort_keys) {
    if (key.value->operation != Operation::kColumn) {
      return false;
    }
    const std::size_t index = std::ranges::find(columns, key.value->index) - columns.begin();
    if (key.value->index == query.scan.table->site_column || index < ordered_count) {
      continue;
    }
    if (index != ordered_count++ || key.is_descending) {
      return false;
    }
  }
  return true;
}

bool has_descending_time_order(const Query& query) {
  return !query.sort_keys.empty() && query.sort_keys[0].is_descending &&
         query.sort_keys[0].value->operation == Operation::kColumn &&
         query.sort_keys[0].value->index == query.scan.table->time_column;
}

bool can_limit_reads(const Query& query) {
  const program::Scan& scan = query.scan;
  if (query.is_grouped || !query.joins.empty() || !query.distinct_keys.empty() ||
      scan.filter != nullptr) {
    return false;
  }
  if (scan.needs_stored_rows()) {
    return scan.history != nullptr && scan.history->frames.empty() &&
           has_descending_time_order(query);
  }
  return scan.key_filter == nullptr && !scan.skips_stale_readings &&
         std::ranges::all_of(scan.patterns,
                             [&](const auto& pattern) { return has_key_order(query, pattern); });
}

/// Calls `bind_select_list()` between FROM and WHERE, because a parameter has the type of its first
/// use in PostgreSQL's order of clauses.
void compile_source(Scope& scope, const Node& statement, Query& query,
                    const std::function<void()>& bind_select_list) {
  FromClause clause = bind_from_clause(scope, statement);
  if (scope.row_sources.size() == 1) {
    // Counting the subquery's input instead keeps no rows, so it works for a table of any size.
    if (const Node select = find_counted_select(statement, *scope.row_sources.back().table)) {
      scope.row_sources.clear();
      compile_source(scope, select, query, bind_select_list);
      return;
    }
  }
  if (!scope.row_sources.empty()) {
    const RowSource& last_source = scope.row_sources.back();
    query.cell_count = last_source.first_cell + last_source.table->columns.size();
  }
  bind_select_list();
  bind_conditions(scope, statement["whereClause"], clause.conditions);
  const ExpressionList& conjuncts = clause.conditions.conjuncts;
  if (scope.row_sources.empty()) {
    query.scan.filter = make_conjunction(scope, conjuncts);
    return;
  }
  if (scope.row_sources.size() == 1) {
    const ExpressionList& last_known_columns = clause.conditions.last_known_columns;
    query.scan = make_scan(scope.row_sources.back(), !clause.conditions.fresh_columns.empty(),
                           last_known_columns.empty() ? nullptr : last_known_columns.front());
    query.scan.skips_unreachable_sites = !clause.conditions.reachable_columns.empty();
    plan_scan(scope, conjuncts, query.scan);
    return;
  }
  plan_joins(scope, clause, query);
  add_used_columns(query, conjuncts);
  add_used_columns(query, clause.conditions.reachable_columns);
  for (const std::optional<Conditions>& conditions : clause.left_join_conditions) {
    if (conditions) {
      add_used_columns(query, conditions->conjuncts);
    }
  }
}

void compile_limit_clause(Scope& scope, const Node& statement, Query& query) {
  // These cannot refer to the query's columns or aggregates.
  std::vector<RowSource> row_sources = std::exchange(scope.row_sources, {});
  scope.aggregating_query = nullptr;
  query.offset = bind_typed(scope, statement["limitOffset"], Type::kBigint);
  query.limit = bind_typed(scope, statement["limitCount"], Type::kBigint);
  scope.aggregating_query = &query;
  scope.row_sources = std::move(row_sources);
}

void compile_locking_clause(Scope& scope, const Node& statement, Query& query) {
  for (const Node& clause : statement["lockingClause"].get_items()) {
    visit_scans(query, [&](program::Scan& scan, std::size_t /*first_cell*/) {
      clause.check_fields({"strength", "waitPolicy"});
      clause.check_value("strength", {"LCS_FORUPDATE", "LCS_FORNOKEYUPDATE"});
      clause.check_value("waitPolicy", {"LockWaitBlock"});
      if (scan.table->kind != program::TableKind::kDurable) {
        statement["fromClause"].get_items()[0].throw_error("FOR UPDATE requires a durable table");
      }
      require_privilege(scope, &program::Role::updatable_tables, *scan.table);
      scan.is_for_update = true;
    });
  }
}

}  // namespace

void CompiledQuery::drop_added_outputs(std::size_t count) {
  std::vector<std::size_t>& indexes = added_column_outputs;
  if (count >= columns.size() || count + indexes.size() < columns.size()) {
    return;
  }
  const bool are_of_one_table = indexes.back() - indexes.front() + 1 == indexes.size();
  if (!are_of_one_table && count + indexes.size() != columns.size()) {
    return;
  }
  for (; columns.size() > count; indexes.pop_back()) {
    columns.erase(columns.begin() + indexes.back());
    query->outputs.erase(query->outputs.begin() + indexes.back());
  }
}

void bind_outputs(Scope& scope, const Node& targets, CompiledQuery& compiled,
                  std::span<const Type> output_types) {
  // Elsewhere, another name could make a reference in a stored procedure ambiguous.
  const bool uses_else_name = scope.infers_parameters && scope.subquery_depth == 0;
  for (const Node& target : targets.get_items()) {
    if (const Node value = target["val"]; !try_expand_star(scope, value, compiled)) {
      const Expression* output = bind_expression(scope, value);
      // WHERE could make it an integer, which would lose the fraction that the column stores.
      if (const std::size_t index = compiled.columns.size(); output->is_untyped &&
                                                             index < output_types.size() &&
                                                             output_types[index] == Type::kDouble) {
        output = coerce_expression(scope, output, Type::kDouble);
      }
      add_output(
          compiled,
          target["name"] ? target["name"].get_text() : derive_column_name(value, uses_else_name),
          output);
    }
  }
}

void resolve_outputs(Scope& scope, CompiledQuery& compiled, std::span<const Type> output_types) {
  for (std::size_t index = 0; index < compiled.columns.size(); ++index) {
    const Expression*& output = compiled.query->outputs[index];
    const bool is_inferred = is_untyped_parameter(*output) &&
                             scope.parameter_types[output->index - program::kFirstParameterSlot];
    if (output->is_untyped && !is_inferred && index < output_types.size()) {
      output = coerce_expression(scope, output, output_types[index]);
    }
    output = resolve_untyped(scope, output);
    compiled.columns[index].type = output->type;
  }
}

CompiledQuery compile_select(Scope& scope, const Node& statement,
                             std::span<const Type> output_types) {
  statement.check_value("op", {"SETOP_NONE"});
  statement.check_value("limitOption", {"LIMIT_OPTION_DEFAULT", "LIMIT_OPTION_COUNT"});
  statement.check_fields({"targetList", "fromClause", "whereClause", "groupClause", "havingClause",
                          "sortClause", "limitOffset", "limitCount", "limitOption", "lockingClause",
                          "distinctClause", "op"});
  CompiledQuery compiled;
  Query& query = *compiled.query;
  compile_source(scope, statement, query, [&] {
    scope.aggregating_query = &query;
    bind_outputs(scope, statement["targetList"], compiled, output_types);
    scope.aggregating_query = nullptr;
  });
  compile_locking_clause(scope, statement, query);

  scope.aggregating_query = &query;
  query.having = bind_typed(scope, statement["havingClause"], Type::kBoolean);
  compile_limit_clause(scope, statement, query);
  resolve_outputs(scope, compiled, output_types);
  for (const Node& item : statement["sortClause"].get_items()) {
    query.sort_keys.push_back(bind_sort_key(scope, item, compiled));
  }
  bind_distinct_keys(scope, statement["distinctClause"], compiled);
  scope.aggregating_query = nullptr;
  for (const Node& item : statement["groupClause"].get_items()) {
    query.group_keys.push_back({bind_key(scope, item, compiled, false)});
  }
  check_limit(query.sort_keys.size() + query.group_keys.size(), kMaxColumns,
              "number of sort and group keys", statement.get_position());
  query.is_grouped =
      !query.aggregates.empty() || !query.group_keys.empty() || query.having != nullptr;
  ExpressionList results = program::list_key_values(query.sort_keys);
  results.insert(results.begin(), query.outputs.begin(), query.outputs.end());
  results.insert(results.end(), query.distinct_keys.begin(), query.distinct_keys.end());
  if (query.having != nullptr) {
    results.push_back(query.having);
  }
  check_grouping(scope.row_sources, query, results);
  for (const Expression*& key : query.distinct_keys) {
    key = make_equality_key(scope, key);
  }
  for (SortKey& key : query.group_keys) {
    key.value = make_equality_key(scope, key.value);
  }
  add_used_columns(query, results);
  add_used_columns(query, program::list_key_values(query.group_keys));
  query.can_limit_reads = can_limit_reads(query);
  return compiled;
}

}  // namespace firmdb::sql
