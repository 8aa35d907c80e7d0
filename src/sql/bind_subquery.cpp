#include "sql/bind_array.h"
#include "sql/bind_rule_input.h"
#include "sql/query_compiler.h"

namespace firmdb::sql {
namespace {

using program::SubqueryKind;

SubqueryKind get_kind(const Node& node) {
  node.check_value("subLinkType", {"EXPR_SUBLINK", "EXISTS_SUBLINK", "ANY_SUBLINK"});
  if (node["operName"] && node["operName"].get_name() != "=") {
    node.throw_unsupported("ANY (subquery) with an operator other than =");
  }
  if (node["testexpr"]) {
    return SubqueryKind::kIn;
  }
  return node["subLinkType"].get_text() == "EXISTS_SUBLINK" ? SubqueryKind::kExists
                                                            : SubqueryKind::kScalar;
}

/// Sets `outer_values` to what the query takes from the enclosing queries.
std::unique_ptr<Query> compile_nested_select(Scope& scope, const Node& node,
                                             ExpressionList& outer_values) {
  EnclosingQuery* const parent = scope.enclosing_query;
  EnclosingQuery enclosing{std::exchange(scope.row_sources, {}), parent};
  Query* const aggregating_query = std::exchange(scope.aggregating_query, nullptr);
  const bool had_column_reference = scope.has_column_reference;
  scope.enclosing_query = &enclosing;

  std::unique_ptr<Query> query = compile_subquery(scope, node["subselect"]).query;

  scope.enclosing_query = parent;
  scope.row_sources = std::move(enclosing.row_sources);
  scope.aggregating_query = aggregating_query;
  scope.has_column_reference = had_column_reference || !enclosing.outer_values.empty();
  outer_values = std::move(enclosing.outer_values);
  return query;
}

}  // namespace

const Expression* bind_subquery(Scope& scope, const Node& node) {
  if (scope.rule_inputs != nullptr) {
    return bind_setting_lookup(scope, node);
  }
  if (scope.code == nullptr) {
    node.throw_error(
        "a subquery is not supported in a DEFAULT, a CHECK constraint or a rule that is not on a "
        "reading table; use a procedure");
  }
  program::Subquery subquery{{.operation = Operation::kSubquery,
                              .type = Type::kBoolean,
                              .index = scope.subquery_count++,
                              .position = node.get_position()},
                             get_kind(node)};
  const ExpressionList subject =
      node["testexpr"] ? bind_fields(scope, node["testexpr"]) : ExpressionList();
  ExpressionList operands;
  std::unique_ptr<Query> query = compile_nested_select(scope, node, operands);
  ExpressionList& outputs = query->outputs;
  const std::size_t column_count = std::max<std::size_t>(subject.size(), 1);
  if (subquery.kind == SubqueryKind::kExists) {
    outputs.clear();
  } else if (outputs.size() != column_count) {
    node.throw_error("subquery returns {} columns instead of {}", outputs.size(), column_count);
  } else if (subquery.kind == SubqueryKind::kScalar) {
    subquery.type = outputs[0]->type;
    subquery.is_numeric = outputs[0]->is_numeric;
  }
  for (std::size_t index = 0; index < subject.size(); ++index) {
    std::array pair{subject[index], outputs[index]};
    unify_types(scope, pair);
    operands.push_back(make_equality_key(scope, pair[0]));
    outputs[index] = make_equality_key(scope, pair[1]);
  }
  if (subquery.kind != SubqueryKind::kIn && query->limit == nullptr) {
    // The second row of a scalar subquery is an error.
    const int row_limit = subquery.kind == SubqueryKind::kScalar ? 2 : 1;
    query->limit = make_constant(scope, Type::kBigint, program::make_integer(row_limit), 0);
  }
  subquery.query = std::move(query);
  return make_subquery(scope, subquery, std::move(operands));
}

}  // namespace firmdb::sql
