#include <ranges>

#include "program/value_text.h"
#include "sql/bind_array.h"
#include "sql/binder.h"

namespace firmdb::sql {
namespace {

using program::is_integer_type;
using program::is_number_type;
using enum Operation;

struct BinaryOperator {
  std::string_view name;
  Operation operation;
  bool swaps_operands = false;
};

constexpr BinaryOperator kOperators[] = {{"=", kEqual},       {"<>", kNotEqual},
                                         {"<", kLess},        {"<=", kLessOrEqual},
                                         {">", kLess, true},  {">=", kLessOrEqual, true},
                                         {"+", kAdd},         {"-", kSubtract},
                                         {"*", kMultiply},    {"/", kDivide},
                                         {"%", kModulo},      {"^", kPower},
                                         {"&", kBitAnd},      {"|", kBitOr},
                                         {"#", kBitXor},      {"<<", kShiftLeft},
                                         {">>", kShiftRight}, {"||", kConcatenate},
                                         {"~~", kLike},       {"IS DISTINCT FROM", kIsDistinct}};

struct Signature {
  Operation operation;
  Type left;
  Type right;
  Type result;
};

/// In order of preference for an untyped operand.
constexpr Signature kSignatures[] = {
    {kAdd, Type::kInterval, Type::kInterval, Type::kInterval},
    {kAdd, Type::kTimestamp, Type::kInterval, Type::kTimestamp},
    {kAdd, Type::kInterval, Type::kTimestamp, Type::kTimestamp},
    {kSubtract, Type::kInterval, Type::kInterval, Type::kInterval},
    {kSubtract, Type::kTimestamp, Type::kTimestamp, Type::kInterval},
    {kSubtract, Type::kTimestamp, Type::kInterval, Type::kTimestamp},
    {kMultiply, Type::kInterval, Type::kDouble, Type::kInterval},
    {kMultiply, Type::kDouble, Type::kInterval, Type::kInterval},
    {kDivide, Type::kInterval, Type::kDouble, Type::kInterval},
    {kPower, Type::kDouble, Type::kDouble, Type::kDouble},
    {kLike, Type::kText, Type::kText, Type::kBoolean},
};

bool accepts_operand(Type parameter, const Expression& operand) {
  return operand.is_untyped || operand.type == parameter ||
         (parameter == Type::kDouble && is_number_type(operand.type));
}

/// In an inequality with an integer, replaces a numeric constant by the integer with the same
/// effect, so that the inequality can be a key range, a guard or the threshold of a rule.
void round_constant_bound(Scope& scope, Operation operation, ExpressionList& operands) {
  for (const std::size_t side : {0, 1}) {
    const Expression* const bound = operands[side];
    if (bound->operation != kConstant || bound->type != kNumericType ||
        !is_integer_type(operands[1 - side]->type)) {
      continue;
    }
    const Operation rounding = (operation == kLess) == (side == 1) ? kCeil : kFloor;
    const Expression* const integer =
        coerce_expression(scope, make_operation(scope, rounding, kNumericType, {bound}),
                          Type::kBigint, CastContext::kExplicit);
    if (integer->operation == kConstant) {  // Otherwise it is out of range.
      operands[side] = integer;
    }
  }
}

/// Whether `operation` exists for two operands of the number type `type`.
bool has_uniform_operator(Operation operation, Type type) {
  if (operation == kPower) {
    return type == kNumericType;
  }
  if (type == Type::kDouble) {
    return operation <= kDivide;
  }
  return operation <= (type == kNumericType ? kModulo : kShiftRight);
}

/// Applies an operator whose operands have one type, or returns nullptr.
const Expression* try_make_uniform(Scope& scope, Operation operation, ExpressionList operands) {
  mark_sum_parameters(scope, operands);
  // A sum or difference stays a bigint until compile_statement() knows that no client sees it.
  if ((operation <= kLessOrEqual || operation == kMultiply) &&
      std::ranges::any_of(operands, &Expression::is_numeric)) {
    infer_number_parameters(scope, operands);
  }
  const Type left = operands[operands[0]->is_untyped ? 1 : 0]->type;
  const Type right = operands[operands[1]->is_untyped ? 0 : 1]->type;
  const bool are_numbers = is_number_type(left) && is_number_type(right);
  if (operation == kLess || operation == kLessOrEqual) {
    check_ordered_type(left, operands[0]->position);
    round_constant_bound(scope, operation, operands);
  }
  if (operation <= kLessOrEqual &&
      (are_numbers || left == right ||
       (program::is_array_type(left) && program::is_array_type(right)))) {
    unify_types(scope, operands);
    return make_operation(
        scope, operation, Type::kBoolean,
        {make_equality_key(scope, operands[0]), make_equality_key(scope, operands[1])});
  }
  Type common = get_wider_type(left, right);
  if ((operation == kDivide || operation == kPower) &&
      (is_numeric(*operands[0]) || is_numeric(*operands[1]))) {
    common = get_wider_type(common, kNumericType);
  }
  if (scope.catalog.is_compiling_stored_definition && common == kNumericType &&
      operation >= kBitAnd && operation <= kShiftRight) {
    common = Type::kBigint;  // See coerce_expression().
  }
  if (!are_numbers || !has_uniform_operator(operation, common)) {
    return nullptr;
  }
  for (const Expression*& operand : operands) {
    operand = coerce_expression(scope, operand, common);
  }
  return make_operation(scope, operation,
                        operation == kShiftLeft || operation == kShiftRight ? left : common,
                        std::move(operands));
}

const Expression* try_make_binary(Scope& scope, Operation operation, const Expression* left,
                                  const Expression* right) {
  if (operation == kConcatenate &&
      (program::is_array_type(left->type) || program::is_array_type(right->type))) {
    return make_array_concatenation(scope, left, right);
  }
  if (operation == kConcatenate && (left->type == Type::kText || right->type == Type::kText)) {
    return make_operation(scope, operation, Type::kText,
                          {coerce_expression(scope, left, Type::kText, CastContext::kExplicit),
                           coerce_expression(scope, right, Type::kText, CastContext::kExplicit)});
  }
  if (const Expression* uniform = try_make_uniform(scope, operation, {left, right})) {
    return uniform;
  }
  for (const Signature& signature : kSignatures) {
    if (signature.operation == operation && accepts_operand(signature.left, *left) &&
        accepts_operand(signature.right, *right)) {
      return make_operation(scope, operation, signature.result,
                            {coerce_expression(scope, left, signature.left),
                             coerce_expression(scope, right, signature.right)});
    }
  }
  return nullptr;
}

const Expression* bind_prefix(Scope& scope, const Node& node, std::string_view name) {
  const Expression* operand = bind_expression(scope, node["rexpr"]);
  if (operand->is_untyped) {
    operand = coerce_expression(scope, operand, Type::kDouble);
  }
  if ((name != "-" && name != "+") ||
      (!is_number_type(operand->type) && operand->type != Type::kInterval)) {
    node.throw_error("operator does not exist: {} {}", name, program::get_type_name(operand->type));
  }
  return name == "+" ? operand : make_operation(scope, kNegate, operand->type, {operand});
}

/// As in PostgreSQL, the subject of a scalar IN and its candidates without columns share one type.
void infer_list_parameters(Scope& scope, ExpressionList& subject,
                           std::vector<ExpressionList>& candidates) {
  const auto is_shared = [](const ExpressionList& fields) {
    return fields.size() == 1 && fields[0]->columns == 0;
  };
  if (subject.size() != 1 || std::ranges::count_if(candidates, is_shared) < 2) {
    return;
  }
  ExpressionList operands = subject;
  for (const ExpressionList& fields : candidates | std::views::filter(is_shared)) {
    operands.push_back(fields[0]);
  }
  infer_number_parameters(scope, operands);
  subject[0] = operands[0];
  std::size_t index = 0;
  for (ExpressionList& fields : candidates | std::views::filter(is_shared)) {
    fields[0] = operands[++index];
  }
}

/// Returns the condition that `subject` equals one of `candidates`.
const Expression* bind_membership(Scope& scope, const Node& subject,
                                  const std::vector<Node>& candidates) {
  ExpressionList left = bind_fields(scope, subject);
  std::vector<ExpressionList> candidate_fields;
  candidate_fields.reserve(candidates.size());
  for (const Node& candidate : candidates) {
    candidate_fields.push_back(bind_fields(scope, candidate));
  }
  infer_list_parameters(scope, left, candidate_fields);
  ExpressionList alternatives;
  for (const Node& candidate : candidates) {
    ExpressionList tests = std::move(candidate_fields[alternatives.size()]);
    if (tests.size() != left.size()) {
      candidate.throw_error("unequal number of entries in row expressions");
    }
    for (std::size_t index = 0; index < left.size(); ++index) {
      tests[index] = make_binary(scope, candidate.get_position(), "=", left[index], tests[index]);
    }
    alternatives.push_back(make_conjunction(scope, std::move(tests)));
  }
  return alternatives.size() == 1
             ? alternatives.front()
             : make_operation(scope, kOr, Type::kBoolean, std::move(alternatives));
}

/// A list of known length is an IN, which templates and the index of rules can use.
const Expression* bind_containment(Scope& scope, const Node& node) {
  if (const Node elements = node["rexpr"]["elements"]) {
    return bind_membership(scope, node["lexpr"], elements.get_items());
  }
  const Expression* const subject = bind_expression(scope, node["lexpr"]);
  return make_containment_test(scope, subject, bind_expression(scope, node["rexpr"]));
}

const Expression* bind_between(Scope& scope, const Node& node) {
  const Expression* const subject = bind_expression(scope, node["lexpr"]);
  const ExpressionList bounds = bind_list(scope, node["rexpr"]);
  return make_conjunction(scope,
                          {make_binary(scope, node.get_position(), ">=", subject, bounds[0]),
                           make_binary(scope, node.get_position(), "<=", subject, bounds[1])});
}

const Expression* bind_infix(Scope& scope, const Node& node, std::string_view name) {
  const Expression* const left = bind_expression(scope, node["lexpr"]);
  return make_binary(scope, node.get_position(), name, left, bind_expression(scope, node["rexpr"]));
}

const Expression* bind_nullif(Scope& scope, const Node& node) {
  ExpressionList operands = {bind_expression(scope, node["lexpr"]),
                             bind_expression(scope, node["rexpr"])};
  unify_types(scope, operands);
  const Type type = operands[operands[1]->is_numeric ? 1 : 0]->type;
  Expression* const null = make_constant(scope, type, {}, node.get_position());
  null->is_numeric = operands[1]->is_numeric;
  return make_operation(
      scope, kCase, type,
      {make_binary(scope, node.get_position(), "=", operands[0], operands[1]), null, operands[0]});
}

}  // namespace

ExpressionList bind_fields(Scope& scope, const Node& node) {
  if (node.get_type() == "RowExpr" && node["args"]) {
    return bind_list(scope, node["args"]);
  }
  return {bind_expression(scope, node)};
}

const Expression* make_binary(Scope& scope, Position position, std::string_view name,
                              const Expression* left, const Expression* right) {
  const auto* const entry = std::ranges::find(kOperators, name, &BinaryOperator::name);
  if (entry != std::end(kOperators)) {
    const ExpressionList operands = {entry->swaps_operands ? right : left,
                                     entry->swaps_operands ? left : right};
    if (const auto* result = try_make_binary(scope, entry->operation, operands[0], operands[1])) {
      return result;
    }
  }
  throw_error(position, "operator does not exist: {} {} {}", program::get_type_name(left->type),
              name, program::get_type_name(right->type));
}

const Expression* make_conjunction(Scope& scope, ExpressionList conditions) {
  if (conditions.size() <= 1) {
    return conditions.empty() ? nullptr : conditions.front();
  }
  return make_operation(scope, kAnd, Type::kBoolean, std::move(conditions));
}

const Expression* bind_operator(Scope& scope, const Node& node) {
  const std::string_view kind = node["kind"].get_text();
  const std::string_view name = node["name"].get_name();
  const auto negate_if = [&](bool is_negated, const Expression* condition) {
    return is_negated ? make_negation(scope, condition) : condition;
  };
  if (kind == "AEXPR_OP" && node["lexpr"].get_type() == "RowExpr" &&
      (name == "=" || name == "<>")) {
    return negate_if(name == "<>", bind_membership(scope, node["lexpr"], {node["rexpr"]}));
  }
  if (kind == "AEXPR_OP") {
    return node["lexpr"] ? bind_infix(scope, node, name) : bind_prefix(scope, node, name);
  }
  if (kind == "AEXPR_IN") {
    return negate_if(name == "<>",
                     bind_membership(scope, node["lexpr"], node["rexpr"].get_items()));
  }
  if (kind == "AEXPR_OP_ANY" || kind == "AEXPR_OP_ALL") {
    if (name != (kind == "AEXPR_OP_ANY" ? "=" : "<>")) {
      node.throw_error("the only comparisons with an array's elements are = ANY and <> ALL");
    }
    return negate_if(name == "<>", bind_containment(scope, node));
  }
  if (kind == "AEXPR_BETWEEN" || kind == "AEXPR_NOT_BETWEEN") {
    return negate_if(kind != "AEXPR_BETWEEN", bind_between(scope, node));
  }
  if (kind == "AEXPR_DISTINCT" || kind == "AEXPR_NOT_DISTINCT") {
    return negate_if(kind != "AEXPR_DISTINCT", bind_infix(scope, node, "IS DISTINCT FROM"));
  }
  if (kind == "AEXPR_LIKE") {
    return negate_if(name != "~~", bind_infix(scope, node, "~~"));
  }
  node.check_value("kind", {"AEXPR_NULLIF"});
  return bind_nullif(scope, node);
}

}  // namespace firmdb::sql
