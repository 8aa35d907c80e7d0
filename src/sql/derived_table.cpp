#include "sql/derived_table.h"

#include "sql/query_compiler.h"

namespace firmdb::sql {
namespace {

bool has_any_field(const Node& node, Words fields) {
  return std::ranges::any_of(fields, [&](std::string_view field) { return bool(node[field]); });
}

void rename_columns(const std::vector<Node>& names, Table& table) {
  if (names.size() > table.columns.size()) {
    names.back().throw_error("subquery \"{}\" has {} columns for {} names", table.name,
                             table.columns.size(), names.size());
  }
  for (std::size_t index = 0; index < names.size(); ++index) {
    table.columns[index].name = names[index].get_text();
  }
}

}  // namespace

const Table& add_derived_source(Scope& scope, const Node& node) {
  if (node["lateral"]) {
    node.throw_unsupported("LATERAL");
  }
  // A subquery sees only the enclosing queries. A function also sees the earlier tables of its FROM
  // clause, except in a stored definition, which may have been accepted without them.
  std::vector<RowSource> row_sources = scope.row_sources;
  if (node["subquery"] || scope.catalog.is_compiling_stored_definition) {
    scope.row_sources.clear();
  }
  CompiledQuery compiled = compile_subquery(scope, node["subquery"] ? node["subquery"] : node);
  scope.row_sources = std::move(row_sources);
  if (std::ranges::any_of(compiled.query->unnested_arrays, &Expression::columns)) {
    node.throw_unsupported("unnest() of another table of its FROM clause, which is LATERAL,");
  }

  const auto table = std::make_shared<program::DerivedTable>();
  table->name =
      node["alias"] || node["subquery"] ? node["alias"]["aliasname"].get_text() : "unnest";
  table->kind = program::TableKind::kDerived;
  if (compiled.columns.empty()) {
    node.throw_error("subquery \"{}\" needs at least one column", table->name);
  }
  for (ResultColumn& column : compiled.columns) {
    const bool is_numeric = compiled.query->outputs[table->columns.size()]->is_numeric;
    table->columns.push_back(
        {.name = std::move(column.name), .type = column.type, .is_numeric = is_numeric});
  }
  rename_columns(node["alias"]["colnames"].get_items(), *table);
  table->query = std::move(compiled.query);
  scope.pool.derived_tables.push_front(table);
  scope.row_sources.push_back({table->name, table.get()});
  return *table;
}

Node find_counted_select(const Node& statement, const Table& table) {
  const std::vector<Node> targets = statement["targetList"].get_items();
  if (table.kind != program::TableKind::kDerived || targets.size() != 1 ||
      !targets[0]["val"]["agg_star"] || targets[0]["val"]["agg_filter"] ||
      has_any_field(statement, {"whereClause", "groupClause", "havingClause", "sortClause",
                                "distinctClause", "lockingClause"})) {
    return {};
  }
  const Node select = statement["fromClause"].get_items()[0]["subquery"];
  const Query& query = *static_cast<const program::DerivedTable&>(table).query;
  const bool keeps_row_count =
      !query.is_grouped && query.unnested_arrays.empty() &&
      !has_any_field(select, {"distinctClause", "limitCount", "limitOffset", "lockingClause"});
  return keeps_row_count ? select : Node();
}

}  // namespace firmdb::sql
