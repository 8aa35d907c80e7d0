#include "program/value_text.h"
#include "sql/bind_array.h"
#include "sql/binder.h"
#include "sql/compile_limits.h"

namespace firmdb::sql {
namespace {

/// What an aggregate takes from each row. It skips NULL.
struct AggregateInput {
  const Expression* value = nullptr;
  bool is_distinct = false;
  /// The result of array_agg().
  Type array_type = Type::kText;
  /// Expression::is_numeric of its argument.
  bool is_numeric = false;
};

/// Returns a reference to the aggregate's cell in the row of a group.
Expression* add_aggregate(Scope& scope, const AggregateInput& input, program::Aggregate aggregate) {
  Query& query = *scope.aggregating_query;
  const Position position = aggregate.argument->position;
  aggregate.distinct_value = input.is_distinct ? make_equality_key(scope, input.value) : nullptr;
  const auto is_same = [&](const program::Aggregate& other) {
    return other.operation == aggregate.operation && other.type == aggregate.type &&
           other.initial_value.kind == aggregate.initial_value.kind &&
           are_equivalent(other.argument, aggregate.argument) &&
           are_equivalent(other.distinct_value, aggregate.distinct_value);
  };
  const std::size_t index =
      std::ranges::find_if(query.aggregates, is_same) - query.aggregates.begin();
  if (index == query.aggregates.size()) {
    query.aggregates.push_back(aggregate);
  }
  check_limit(query.aggregates.size(), kMaxColumns, "number of aggregates", position);
  Expression* const cell = make_column(scope, aggregate.type, query.cell_count + index, position);
  cell->columns = input.value->columns;
  return cell;
}

const Expression* add_count(Scope& scope, const AggregateInput& input) {
  const Expression* const is_present = make_negation(scope, make_null_test(scope, input.value));
  return add_aggregate(
      scope, input,
      {Operation::kAccumulate, program::make_integer(0), Type::kBigint,
       coerce_expression(scope, is_present, Type::kInteger, CastContext::kExplicit)});
}

const Expression* add_sum(Scope& scope, const AggregateInput& input) {
  const Type type = std::max(input.value->type, Type::kBigint);
  Expression* const sum =
      add_aggregate(scope, input, {Operation::kAccumulate, {}, type, input.value});
  sum->is_numeric = input.value->type == Type::kBigint;
  return sum;
}

bool has_outer_value(const Expression* expression) {
  return expression->operation == Operation::kOuterValue ||
         std::ranges::any_of(expression->operands, has_outer_value);
}

/// The operation that computes the aggregate `name` from merged moments, if it has them.
std::optional<Operation> find_moments_result(std::string_view name) {
  if (name == "stddev" || name == "stddev_samp") {
    return Operation::kStandardDeviation;
  }
  return name == "regr_slope" ? std::optional(Operation::kRegressionSlope) : std::nullopt;
}

/// `arguments` are those of stddev() or regr_slope(). Only the latter rounds them to doubles.
const Expression* make_moments(Scope& scope, ExpressionList arguments) {
  for (const Expression*& argument : arguments) {
    if (arguments.size() > 1 || !program::is_number_type(argument->type)) {
      argument = coerce_expression(scope, argument, Type::kDouble);
    }
  }
  return make_operation(scope, Operation::kMoments, Type::kText, std::move(arguments));
}

AggregateInput bind_input(Scope& scope, const Node& node, std::string_view name) {
  node.check_fields({"funcname", "funcformat", "args", "agg_distinct", "agg_filter",
                     name == "count" ? "agg_star" : ""});
  Query* const query = std::exchange(scope.aggregating_query, nullptr);
  ExpressionList arguments = bind_list(scope, node["args"]);
  const Expression* const filter = bind_typed(scope, node["agg_filter"], Type::kBoolean);
  scope.aggregating_query = query;
  if (node["agg_star"]) {
    arguments.push_back(
        make_constant(scope, Type::kInteger, program::make_integer(1), node.get_position()));
  }
  if (arguments.size() != (name == "regr_slope" ? 2 : 1)) {
    node.throw_error("{}() takes {}", name,
                     name == "regr_slope" ? "two arguments" : "one argument");
  }
  const Expression* value = find_moments_result(name) ? make_moments(scope, arguments)
                                                      : resolve_untyped(scope, arguments.front());
  Type array_type = Type::kText;
  if (name == "array_agg") {
    std::tie(value, array_type) = make_array_item(scope, value);
  }
  if (filter != nullptr) {
    value = make_operation(scope, Operation::kCase, value->type,
                           {filter, value, make_constant(scope, value->type, {}, 0)});
  }
  if (value->columns == 0 && has_outer_value(value)) {
    node.throw_unsupported("an aggregate in a subquery over only the columns of an outer query");
  }
  return {value, static_cast<bool>(node["agg_distinct"]), array_type,
          arguments.front()->is_numeric};
}

}  // namespace

const Expression* try_bind_aggregate(Scope& scope, const Node& node) {
  const std::string_view name = node["funcname"].get_name();
  const std::optional<Operation> moments_result = find_moments_result(name);
  if (name != "count" && name != "sum" && name != "min" && name != "max" && name != "avg" &&
      name != "array_agg" && !moments_result) {
    return nullptr;
  }
  if (scope.aggregating_query == nullptr) {
    node.throw_error("aggregate function {}() is not allowed here", name);
  }
  const AggregateInput input = bind_input(scope, node, name);
  const Expression* const argument = input.value;
  if (name == "count") {
    return add_count(scope, input);
  }
  if (moments_result) {
    return make_operation(
        scope, *moments_result, Type::kDouble,
        {add_aggregate(scope, input, {Operation::kMergeMoments, {}, Type::kText, argument})});
  }
  if (name == "array_agg") {
    Expression* const array = make_operation(
        scope, Operation::kArrayOfItems, input.array_type,
        {add_aggregate(scope, input, {Operation::kAppendItems, {}, Type::kText, argument})});
    array->is_numeric = input.is_numeric;
    return array;
  }
  if (name == "min" || name == "max") {
    check_ordered_type(argument->type, node.get_position());
    const Operation operation = name == "min" ? Operation::kLeast : Operation::kGreatest;
    Expression* const extremum =
        add_aggregate(scope, input, {operation, {}, argument->type, argument});
    extremum->is_numeric = argument->is_numeric;
    return extremum;
  }
  if (!program::is_number_type(argument->type) && argument->type != Type::kInterval) {
    node.throw_error("function {}({}) does not exist", name,
                     program::get_type_name(argument->type));
  }
  if (name == "sum") {
    return add_sum(scope, input);
  }
  const Expression* sum =
      program::is_integer_type(argument->type)
          ? add_aggregate(scope, input, {Operation::kAccumulate, {}, kNumericType, argument})
          : add_sum(scope, input);
  if (sum->type == Type::kDouble) {  // Unlike sum(), it starts at 0, and so is never -0.
    sum = make_operation(scope, Operation::kAdd, Type::kDouble,
                         {sum, make_constant(scope, Type::kDouble, program::make_double(0), 0)});
  }
  return make_binary(scope, node.get_position(), "/", sum, add_count(scope, input));
}

}  // namespace firmdb::sql
