#include "sql/binder.h"

#include "program/value_text.h"
#include "sql/bind_array.h"
#include "sql/compile_limits.h"
#include "sql/construct_names.h"

namespace firmdb::sql {
namespace {

const Expression* bind_number(Scope& scope, const Node& node) {
  const std::string text = node.get_literal();
  for (const Type type : {Type::kInteger, Type::kBigint}) {
    const auto parsed = program::parse_value(type, text);
    if (const auto* value = std::get_if<Value>(&parsed)) {
      return make_constant(scope, type, program::to_datum(*value), node.get_position());
    }
  }
  return parse_constant(scope, kNumericType, text, node.get_position());
}

Expression* make_untyped(Scope& scope, program::Datum value, Position position) {
  Expression* const literal = make_constant(scope, Type::kText, value, position);
  literal->is_untyped = true;
  return literal;
}

const Expression* bind_constant(Scope& scope, const Node& node) {
  node.check_fields({"ival", "fval", "boolval", "sval", "isnull"});
  if (node["ival"] || node["fval"]) {
    return bind_number(scope, node);
  }
  if (node["boolval"]) {
    return make_constant(scope, Type::kBoolean, program::make_boolean(node.is_true()),
                         node.get_position());
  }
  return make_untyped(scope, node["sval"] ? program::make_text(node.get_text()) : program::Datum{},
                      node.get_position());
}

const Expression* bind_parameter(Scope& scope, const Node& node) {
  const auto number = static_cast<std::size_t>(node["number"].get_integer());
  if (scope.infers_parameters && number > scope.parameter_types.size()) {
    check_limit(number, kMaxParameters, "number of parameters", node.get_position());
    scope.parameter_types.resize(number);
  }
  if (number == 0 || number > scope.parameter_types.size()) {
    node.throw_error("there is no parameter ${}", number);
  }
  const std::optional<Type> type = scope.parameter_types[number - 1];
  Expression* const parameter =
      make_variable(scope, type.value_or(Type::kText), program::kFirstParameterSlot + number - 1,
                    node.get_position());
  parameter->is_untyped = !type;
  return parameter;
}

/// Searches `sources`, then the enclosing queries. Returns nullptr if none has the column.
const Expression* try_bind_column(Scope& scope, std::span<const RowSource> sources,
                                  EnclosingQuery* enclosing, std::string_view qualifier,
                                  std::string_view name, Position position) {
  if (const auto cell_index = find_cell(sources, qualifier, name, position)) {
    return make_cell_reference(scope, sources, *cell_index, position);
  }
  if (enclosing == nullptr || std::ranges::count(sources, qualifier, &RowSource::name) > 0) {
    return nullptr;
  }
  const Expression* const value =
      try_bind_column(scope, enclosing->row_sources, enclosing->parent, qualifier, name, position);
  if (value == nullptr) {
    return nullptr;
  }
  ExpressionList& values = enclosing->outer_values;
  const std::size_t index = find_equivalent(values, value);
  if (index == values.size()) {
    values.push_back(value);
  }
  return make_outer_reference(scope, Operation::kOuterValue, *value, index);
}

const Expression* bind_reference(Scope& scope, const Node& node) {
  std::vector<Node> parts = node["fields"].get_items();
  if (parts.size() == 3 && parts.front().get_text() == "public") {
    parts.erase(parts.begin());
  }
  if (parts.size() > 2 || parts.back().get_type() != "String") {
    node.throw_error("expected a column or variable name");
  }
  const std::string_view name = parts.back().get_text();
  const std::string_view qualifier = parts.size() == 2 ? parts.front().get_text() : "";
  const Variable* variable = find_variable(scope, parts.front().get_text());
  if (variable != nullptr && variable->is_record == qualifier.empty()) {
    variable = nullptr;
  }
  if (const Expression* column = try_bind_column(scope, scope.row_sources, scope.enclosing_query,
                                                 qualifier, name, node.get_position())) {
    if (variable != nullptr) {
      node.throw_error("reference \"{}\" is ambiguous: it is a column and a variable", name);
    }
    return column;
  }
  if (variable == nullptr) {
    node.throw_error("column \"{}{}{}\" does not exist", qualifier, qualifier.empty() ? "" : ".",
                     name);
  }
  const Field& field =
      variable->is_record ? get_record_field(*variable, name, node.get_position()) : *variable;
  Expression* const value = make_variable(scope, field.type, field.slot, node.get_position());
  value->is_numeric = field.is_numeric;
  return value;
}

/// Drivers send a time without an offset as a literal or parameter with a cast to `timestamp`, and
/// a day as a literal with a cast to `date`. Neither type exists otherwise.
bool is_local_time_cast(const Node& node) {
  const std::string_view name = node["typeName"]["names"].get_name();
  const std::string_view literal = node["arg"]["sval"].get_text();
  if (node["typeName"]["typmods"] || node["typeName"]["arrayBounds"]) {
    return false;
  }
  return name == "timestamp" ? !literal.empty() || node["arg"].get_type() == "ParamRef"
                             : name == "date" && literal.size() == sizeof "YYYY-MM-DD" - 1;
}

const Expression* bind_cast(Scope& scope, const Node& node) {
  const Type type =
      is_local_time_cast(node) ? Type::kTimestamp : get_expression_type(node["typeName"]);
  const Expression* const value = bind_typed(scope, node["arg"], type, CastContext::kExplicit);
  if (value->type == type && !value->is_numeric) {
    return value;
  }
  Expression* const cast = make_operation(scope, Operation::kCast, type, {value});
  cast->is_numeric = false;
  return cast;
}

const Expression* bind_logical(Scope& scope, const Node& node) {
  ExpressionList operands;
  for (const Node& argument : node["args"].get_items()) {
    operands.push_back(bind_typed(scope, argument, Type::kBoolean));
  }
  const std::string_view kind = node["boolop"].get_text();
  if (kind == "NOT_EXPR") {
    return make_negation(scope, operands.front());
  }
  return make_operation(scope, kind == "AND_EXPR" ? Operation::kAnd : Operation::kOr,
                        Type::kBoolean, std::move(operands));
}

/// Binds an operand whose NULL the enclosing expression handles.
const Expression* bind_nullable(Scope& scope, const Node& node) {
  const bool accepted_missing_setting = std::exchange(scope.accepts_missing_setting, true);
  const Expression* const expression = bind_expression(scope, node);
  scope.accepts_missing_setting = accepted_missing_setting;
  return expression;
}

const Expression* bind_null_test(Scope& scope, const Node& node) {
  const Expression* const test = make_null_test(scope, bind_nullable(scope, node["arg"]));
  return node["nulltesttype"].get_text() == "IS_NULL" ? test : make_negation(scope, test);
}

const Expression* bind_boolean_test(Scope& scope, const Node& node) {
  const std::string_view kind = node["booltesttype"].get_text();
  const program::Datum expected =
      kind.ends_with("UNKNOWN") ? program::Datum{} : program::make_boolean(kind.ends_with("TRUE"));
  const Expression* const is_distinct =
      make_operation(scope, Operation::kIsDistinct, Type::kBoolean,
                     {bind_typed(scope, node["arg"], Type::kBoolean),
                      make_constant(scope, Type::kBoolean, expected, node.get_position())});
  return kind.starts_with("IS_NOT") ? is_distinct : make_negation(scope, is_distinct);
}

const Expression* bind_case(Scope& scope, const Node& node) {
  const Expression* const subject = node["arg"] ? bind_expression(scope, node["arg"]) : nullptr;
  ExpressionList conditions;
  ExpressionList results;
  for (const Node& branch : node["args"].get_items()) {
    const Expression* const test = bind_expression(scope, branch["expr"]);
    conditions.push_back(subject == nullptr
                             ? coerce_expression(scope, test, Type::kBoolean)
                             : make_binary(scope, branch.get_position(), "=", subject, test));
    results.push_back(bind_expression(scope, branch["result"]));
  }
  if (node["defresult"]) {
    results.push_back(bind_expression(scope, node["defresult"]));
  }
  const Type type = unify_types(scope, results);
  ExpressionList operands;
  for (std::size_t index = 0; index < conditions.size(); ++index) {
    operands.insert(operands.end(), {conditions[index], results[index]});
  }
  operands.push_back(node["defresult"] ? results.back()
                                       : make_constant(scope, type, {}, node.get_position()));
  return make_operation(scope, Operation::kCase, type, std::move(operands));
}

const Expression* bind_coalesce(Scope& scope, const Node& node) {
  const std::vector<Node> arguments = node["args"].get_items();
  ExpressionList operands;
  for (const Node& argument : arguments) {
    operands.push_back(&argument != &arguments.back() ? bind_nullable(scope, argument)
                                                      : bind_expression(scope, argument));
  }
  const Type type = unify_types(scope, operands);
  return make_operation(scope, Operation::kCoalesce, type, std::move(operands));
}

const Expression* bind_extremum(Scope& scope, const Node& node) {
  ExpressionList operands = bind_list(scope, node["args"]);
  const Type type = unify_types(scope, operands);
  check_ordered_type(type, node.get_position());
  const bool is_least = node["op"].get_text() == "IS_LEAST";
  return reduce_operands(scope, is_least ? Operation::kLeast : Operation::kGreatest, type,
                         operands);
}

const Expression* bind_value_function(Scope& scope, const Node& node) {
  node.check_value("op", {"SVFOP_CURRENT_TIMESTAMP"});
  return make_transaction_function(scope, node, Operation::kNow, Type::kTimestamp);
}

using NodeBinder = const Expression* (*)(Scope&, const Node&);

constexpr std::pair<std::string_view, NodeBinder> kBinders[] = {
    {"A_Const", bind_constant},
    {"ColumnRef", bind_reference},
    {"A_Expr", bind_operator},
    {"ParamRef", bind_parameter},
    {"BoolExpr", bind_logical},
    {"FuncCall", bind_function},
    {"TypeCast", bind_cast},
    {"NullTest", bind_null_test},
    {"BooleanTest", bind_boolean_test},
    {"CaseExpr", bind_case},
    {"CoalesceExpr", bind_coalesce},
    {"MinMaxExpr", bind_extremum},
    {"SQLValueFunction", bind_value_function},
    {"SubLink", bind_subquery},
    {"A_ArrayExpr", bind_array},
    {"A_Indirection", bind_subscript},
};

}  // namespace

const Expression* bind_expression(Scope& scope, const Node& node) {
  for (const auto& [type, binder] : kBinders) {
    if (type == node.get_type()) {
      return binder(scope, node);
    }
  }
  node.throw_unsupported(describe_construct(node.get_type()));
}

ExpressionList bind_list(Scope& scope, const Node& list) {
  ExpressionList expressions;
  for (const Node& item : list.get_items()) {
    expressions.push_back(bind_expression(scope, item));
  }
  return expressions;
}

const Expression* bind_typed(Scope& scope, const Node& node, Type type, CastContext context) {
  return node ? coerce_expression(scope, bind_expression(scope, node), type, context) : nullptr;
}

const Expression* reduce_operands(Scope& scope, Operation operation, Type type,
                                  std::span<const Expression*> operands) {
  if (operands.size() == 1) {
    return operands.front();
  }
  const std::size_t half = operands.size() / 2;
  return make_operation(scope, operation, type,
                        {reduce_operands(scope, operation, type, operands.first(half)),
                         reduce_operands(scope, operation, type, operands.subspan(half))});
}

const Expression* make_negation(Scope& scope, const Expression* condition) {
  return make_operation(scope, Operation::kNot, Type::kBoolean, {condition});
}

const Expression* make_null_test(Scope& scope, const Expression* value) {
  return make_operation(scope, Operation::kIsNull, Type::kBoolean, {value});
}

}  // namespace firmdb::sql
