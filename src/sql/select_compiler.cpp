#include "sql/compile_limits.h"
#include "sql/construct_names.h"
#include "sql/query_compiler.h"

namespace firmdb::sql {
namespace {

using program::SortKey;

std::string_view derive_column_name(const Node& node) {
  const std::string_view type = node.get_type();
  if (type == "ColumnRef") {
    return node["fields"].get_items().back().get_text();
  }
  if (type == "FuncCall") {
    return node["funcname"].get_name();
  }
  if (type == "TypeCast") {
    const std::string_view inner = derive_column_name(node["arg"]);
    return inner == "?column?" ? node["typeName"]["names"].get_name() : inner;
  }
  if (type == "MinMaxExpr") {
    return node["op"].get_text() == "IS_LEAST" ? "least" : "greatest";
  }
  if (type == "CoalesceExpr") {
    return "coalesce";
  }
  return type == "CaseExpr" ? "case" : "?column?";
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
  if (scope.row_sources.empty() || parts.size() > 2 ||
      (parts.size() == 2 && parts[0].get_text() != scope.row_sources[0].name)) {
    node.throw_error("* does not refer to the table of this query");
  }
  const std::vector<program::Column>& columns = scope.row_sources[0].table->columns;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    add_output(compiled, columns[index].name,
               make_column(scope, columns[index].type, index, node.get_position()));
  }
  return true;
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
    const auto output = std::ranges::find(compiled.columns, name, &ResultColumn::name);
    const bool is_column = query.scan.table != nullptr && find_column(*query.scan.table, name);
    if (output != compiled.columns.end() && (prefers_outputs || !is_column)) {
      return query.outputs[output - compiled.columns.begin()];
    }
  }
  return resolve_untyped(scope, bind_expression(scope, node));
}

SortKey bind_sort_key(Scope& scope, const Node& item, const CompiledQuery& compiled) {
  item.check_fields({"node", "sortby_dir", "sortby_nulls"});
  const bool is_descending = item["sortby_dir"].get_text() == "SORTBY_DESC";
  const std::string_view nulls = item["sortby_nulls"].get_text();
  return {bind_key(scope, item["node"], compiled, true), is_descending,
          nulls == "SORTBY_NULLS_DEFAULT" ? is_descending : nulls == "SORTBY_NULLS_FIRST"};
}

bool are_equivalent(const Expression* left, const Expression* right) {
  return left->operation == right->operation && left->type == right->type &&
         left->index == right->index && left->node_count == right->node_count &&
         to_value(left->constant) == to_value(right->constant) &&
         std::ranges::equal(left->operands, right->operands, are_equivalent);
}

bool is_aggregate(const Query& query, const Expression& expression) {
  return expression.operation == Operation::kColumn &&
         (query.scan.table == nullptr || expression.index >= query.scan.table->columns.size());
}

void check_no_aggregate(const Query& query, const Expression& expression) {
  if (is_aggregate(query, expression)) {
    throw_error(expression.position, "aggregate functions are not allowed in GROUP BY");
  }
  for (const Expression* operand : expression.operands) {
    check_no_aggregate(query, *operand);
  }
}

void check_grouped(const Query& query, const Expression& expression) {
  if (std::ranges::any_of(query.group_keys, [&](const SortKey& key) {
        return are_equivalent(key.value, &expression);
      })) {
    return;
  }
  if (expression.operation == Operation::kColumn && !is_aggregate(query, expression)) {
    throw_error(expression.position,
                "column \"{}\" must appear in GROUP BY or be used in an aggregate function",
                query.scan.table->columns[expression.index].name);
  }
  for (const Expression* operand : expression.operands) {
    check_grouped(query, *operand);
  }
}

/// Validates grouping and adds the columns in use to the scan.
void check_projection(Query& query) {
  ExpressionList expressions = query.outputs;
  std::ranges::transform(query.sort_keys, std::back_inserter(expressions), &SortKey::value);
  if (query.having != nullptr) {
    expressions.push_back(query.having);
  }
  for (const SortKey& key : query.group_keys) {
    check_no_aggregate(query, *key.value);
    query.scan.columns |= key.value->columns;
  }
  for (const Expression* expression : expressions) {
    query.scan.columns |= expression->columns;
    if (query.is_grouped) {
      check_grouped(query, *expression);
    }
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

bool can_limit_reads(const Query& query) {
  const program::Scan& scan = query.scan;
  return !query.is_grouped && scan.filter == nullptr && scan.key_filter == nullptr &&
         !scan.skips_stale_readings && std::ranges::all_of(scan.patterns, [&](const auto& pattern) {
           return has_key_order(query, pattern);
         });
}

void compile_source(Scope& scope, const Node& statement, program::Scan& scan) {
  const std::vector<Node> relations = statement["fromClause"].get_items();
  if (relations.empty()) {
    scan.filter = bind_typed(scope, statement["whereClause"], Type::kBoolean);
    return;
  }
  if (relations.size() > 1) {
    relations[1].throw_unsupported(describe_construct("JoinExpr"));
  }
  relations[0].check_type("RangeVar");
  scan.table = &add_row_source(scope, relations[0]);
  require_privilege(scope, &program::Role::readable_tables, *scan.table);
  plan_scan(scope, statement["whereClause"], scan);
  for (const Node& clause : statement["lockingClause"].get_items()) {
    clause.check_fields({"strength", "waitPolicy"});
    clause.check_value("strength", {"LCS_FORUPDATE", "LCS_FORNOKEYUPDATE"});
    clause.check_value("waitPolicy", {"LockWaitBlock"});
    if (scan.table->kind != program::TableKind::kDurable) {
      relations[0].throw_error("FOR UPDATE requires a durable table");
    }
    require_privilege(scope, &program::Role::updatable_tables, *scan.table);
    scan.is_for_update = true;
  }
}

}  // namespace

void bind_outputs(Scope& scope, const Node& targets, CompiledQuery& compiled) {
  for (const Node& target : targets.get_items()) {
    if (const Node value = target["val"]; !try_expand_star(scope, value, compiled)) {
      add_output(compiled, target["name"] ? target["name"].get_text() : derive_column_name(value),
                 resolve_untyped(scope, bind_expression(scope, value)));
    }
  }
}

CompiledQuery compile_select(Scope& scope, const Node& statement) {
  statement.check_value("op", {"SETOP_NONE"});
  statement.check_value("limitOption", {"LIMIT_OPTION_DEFAULT", "LIMIT_OPTION_COUNT"});
  statement.check_fields({"targetList", "fromClause", "whereClause", "groupClause", "havingClause",
                          "sortClause", "limitOffset", "limitCount", "limitOption", "lockingClause",
                          "op"});
  CompiledQuery compiled;
  Query& query = *compiled.query;
  query.limit = bind_typed(scope, statement["limitCount"], Type::kBigint);
  query.offset = bind_typed(scope, statement["limitOffset"], Type::kBigint);
  compile_source(scope, statement, query.scan);

  scope.aggregating_query = &query;
  bind_outputs(scope, statement["targetList"], compiled);
  query.having = bind_typed(scope, statement["havingClause"], Type::kBoolean);
  for (const Node& item : statement["sortClause"].get_items()) {
    query.sort_keys.push_back(bind_sort_key(scope, item, compiled));
  }
  scope.aggregating_query = nullptr;
  for (const Node& item : statement["groupClause"].get_items()) {
    query.group_keys.push_back({bind_key(scope, item, compiled, false)});
  }
  check_limit(query.sort_keys.size() + query.group_keys.size(), kMaxColumns,
              "number of sort and group keys", statement.get_position());
  query.is_grouped =
      !query.aggregates.empty() || !query.group_keys.empty() || query.having != nullptr;
  check_projection(query);
  query.can_limit_reads = can_limit_reads(query);
  return compiled;
}

}  // namespace firmdb::sql
