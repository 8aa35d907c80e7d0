#include <numbers>

#include "program/trigonometry.h"
#include "program/value_text.h"
#include "sql/bind_array.h"
#include "sql/bind_rule_input.h"
#include "sql/binder.h"

namespace firmdb::sql {
namespace {

using enum Operation;

struct Function {
  std::string_view name;
  Operation operation;
  Type result;
  std::size_t parameter_count = 0;
  std::array<Type, 2> parameters{};
};

constexpr Function kFunctions[] = {
    {"now", kNow, Type::kTimestamp},
    {"event_time", kEventTime, Type::kTimestamp},
    {"transaction_id", kTransactionId, Type::kText},
    {"current_criticality", kCurrentCriticality, Type::kInteger},
    {"current_site", kCurrentSite, Type::kInteger},
    {"round", kRound, Type::kDouble, 1, {Type::kDouble}},
    {"floor", kFloor, Type::kDouble, 1, {Type::kDouble}},
    {"ceil", kCeil, Type::kDouble, 1, {Type::kDouble}},
    {"ceiling", kCeil, Type::kDouble, 1, {Type::kDouble}},
    {"trunc", kTrunc, Type::kDouble, 1, {Type::kDouble}},
    {"sqrt", kSqrt, Type::kDouble, 1, {Type::kDouble}},
    {"atan2", kAtan2, Type::kDouble, 2, {Type::kDouble, Type::kDouble}},
    {"atan2d", kAtan2Degrees, Type::kDouble, 2, {Type::kDouble, Type::kDouble}},
    {"to_timestamp", kToTimestamp, Type::kTimestamp, 1, {Type::kDouble}},
    {"length", kLength, Type::kInteger, 1, {Type::kText}},
    {"repeat", kRepeat, Type::kText, 2, {Type::kText, Type::kInteger}},
    {"lower", kLower, Type::kText, 1, {Type::kText}},
    {"upper", kUpper, Type::kText, 1, {Type::kText}},
};

const Expression* make_call(Scope& scope, const Node& node, const Function& function,
                            ExpressionList arguments) {
  if (arguments.empty()) {
    return make_transaction_function(scope, node, function.operation, function.result);
  }
  const bool has_numeric_overload =
      function.result == Type::kDouble && arguments.size() == 1 && is_numeric(*arguments[0]);
  if (has_numeric_overload) {
    return make_operation(scope, function.operation, kNumericType,
                          {coerce_expression(scope, arguments[0], kNumericType)});
  }
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] = coerce_expression(scope, arguments[index], function.parameters[index]);
  }
  return make_operation(scope, function.operation, function.result, std::move(arguments));
}

/// round(value, digits) for a double, which PostgreSQL lacks.
const Expression* make_scaled_round(Scope& scope, Position position,
                                    const ExpressionList& arguments) {
  const Expression* const scale = make_binary(
      scope, position, "^", make_constant(scope, Type::kDouble, program::make_double(10), position),
      coerce_expression(scope, arguments[1], Type::kInteger));
  const Expression* const scaled = make_binary(scope, position, "*", arguments[0], scale);
  return make_binary(scope, position, "/",
                     make_operation(scope, kRoundHalfAway, Type::kDouble, {scaled}), scale);
}

/// Binds the functions that kFunctions cannot describe, or returns nullptr.
const Expression* try_bind_polymorphic(Scope& scope, const Node& node, std::string_view name,
                                       const ExpressionList& arguments) {
  if (name == "version" && arguments.empty()) {
    return make_constant(scope, Type::kText, program::make_text("PostgreSQL 15.0 (FirmDB)"),
                         node.get_position());
  }
  if (name == "pi" && arguments.empty()) {
    return make_constant(scope, Type::kDouble, program::make_double(std::numbers::pi),
                         node.get_position());
  }
  if (const auto index = program::find_trigonometric_function(name);
      index && arguments.size() == 1) {
    return make_operation(scope, kTrigonometric, Type::kDouble,
                          {coerce_expression(scope, arguments[0], Type::kDouble),
                           make_constant(scope, Type::kInteger, program::make_integer(*index), 0)});
  }
  if (name == "cardinality" && arguments.size() == 1) {
    if (is_untyped_parameter(*arguments[0])) {
      scope.default_text_parameters.insert(arguments[0]->index);
    }
    return make_operation(scope, kCardinality, Type::kInteger,
                          {require_array(scope, arguments[0], Type::kText)});
  }
  if (name == "abs" && arguments.size() == 1) {
    const Type type =
        program::is_number_type(arguments[0]->type) ? arguments[0]->type : Type::kDouble;
    return make_operation(scope, kAbs, type, {coerce_expression(scope, arguments[0], type)});
  }
  if (arguments.size() != 2) {
    return nullptr;
  }
  if (name == "mod" || name == "power") {
    return make_binary(scope, node.get_position(), name == "mod" ? "%" : "^", arguments[0],
                       arguments[1]);
  }
  if ((name == "round" || name == "trunc") && arguments[0]->type != Type::kDouble) {
    return make_operation(scope, name == "round" ? kRoundToScale : kTruncToScale, kNumericType,
                          {coerce_expression(scope, arguments[0], kNumericType),
                           coerce_expression(scope, arguments[1], Type::kInteger)});
  }
  if (name == "round") {
    return make_scaled_round(scope, node.get_position(), arguments);
  }
  if ((name == "extract" || name == "date_part") &&
      (arguments[1]->type == Type::kTimestamp || arguments[1]->type == Type::kInterval)) {
    if (node["args"].get_items()[0].get_text() != "epoch") {
      node.throw_unsupported("a field other than epoch");
    }
    return make_operation(scope, kEpoch, name == "extract" ? kNumericType : Type::kDouble,
                          {arguments[1]});
  }
  return nullptr;
}

}  // namespace

bool is_call_of(const Node& node, std::string_view name) {
  return node.get_type() == "FuncCall" && node["funcname"].get_name() == name;
}

const Expression* make_transaction_function(Scope& scope, const Node& node, Operation operation,
                                            Type type) {
  if (!scope.has_transaction) {
    node.throw_error(
        "function is not available in a CHECK constraint or in a rule on readings or the timer");
  }
  Expression* const call = make_constant(scope, type, {}, node.get_position());
  call->operation = operation;
  return call;
}

const Expression* bind_function(Scope& scope, const Node& node) {
  const std::string_view name = node["funcname"].get_name();
  if (name == "trigger_transaction") {
    node.throw_error("trigger_transaction() must be the only expression of a PERFORM or SELECT");
  }
  if (name == "is_fresh" || name == "is_reachable" || name == "last_known") {
    node.throw_error("{}() must be joined to the rest of a WHERE clause by AND", name);
  }
  if (name == "unnest") {
    node.throw_error("unnest() must be in FROM, or the only expression of a SELECT without FROM");
  }
  if (const Expression* aggregate = try_bind_aggregate(scope, node)) {
    return aggregate;
  }
  node.check_fields({"funcname", "args", "funcformat"});
  if (const Expression* window = try_bind_window(scope, node)) {
    return window;
  }
  ExpressionList arguments = bind_list(scope, node["args"]);
  for (const Function& function : kFunctions) {
    if (function.name == name && function.parameter_count == arguments.size()) {
      return make_call(scope, node, function, std::move(arguments));
    }
  }
  if (const Expression* call = try_bind_polymorphic(scope, node, name, arguments)) {
    return call;
  }
  std::vector<std::string_view> types;
  for (const Expression* argument : arguments) {
    types.push_back(program::get_type_name(argument->type));
  }
  node.throw_error("function {}({}) does not exist", name, fmt::join(types, ", "));
}

}  // namespace firmdb::sql
