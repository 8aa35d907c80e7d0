#include "sql/bind_array.h"

#include "program/value_text.h"
#include "sql/binder.h"

namespace firmdb::sql {
namespace {

using program::get_element_type;
using program::is_array_type;

/// The elements of an array are never numeric.
Type get_storable_type(const Expression& element) {
  if (is_array_type(element.type)) {
    throw_error(element.position, "an array has only one dimension");
  }
  return element.type == kNumericType ? Type::kDouble : element.type;
}

const Expression* make_singleton(Scope& scope, const Expression* element) {
  const auto [item, type] = make_array_item(scope, element);
  Expression* const array = make_operation(scope, Operation::kArrayOfItems, type, {item});
  array->is_numeric = element->is_numeric;
  return array;
}

/// As require_array(), where nothing else gives the type of the elements.
const Expression* require_typed_array(Scope& scope, const Expression* array) {
  const bool is_text_by_default = array->operation == Operation::kVariable &&
                                  scope.default_text_parameters.contains(array->index);
  if ((array->is_untyped || is_text_by_default) && !scope.catalog.is_compiling_stored_definition) {
    throw_error(array->position,
                "the type of the array's elements cannot be inferred; add a cast, such as "
                "::float8[] or ::text[]");
  }
  return require_array(scope, array, Type::kText);
}

}  // namespace

std::pair<const Expression*, Type> make_array_item(Scope& scope, const Expression* element) {
  const Type type = get_storable_type(*element);
  return {make_operation(scope, Operation::kArrayItem, Type::kText,
                         {coerce_expression(scope, element, type)}),
          program::get_array_type(type)};
}

const Expression* bind_array(Scope& scope, const Node& node) {
  ExpressionList elements = bind_list(scope, node["elements"]);
  if (elements.empty()) {
    Expression* const literal =
        make_constant(scope, Type::kText, program::make_text("{}"), node.get_position());
    literal->is_untyped = true;
    return literal;
  }
  unify_types(scope, elements);
  for (const Expression*& element : elements) {
    element = make_singleton(scope, element);
  }
  const Type type = std::ranges::max(elements, {}, &Expression::type)->type;
  return reduce_operands(scope, Operation::kConcatenateArrays, type, elements);
}

const Expression* require_array(Scope& scope, const Expression* array, Type element_type) {
  if (array->is_untyped) {
    array = coerce_expression(scope, array, program::get_array_type(element_type));
  }
  if (!is_array_type(array->type)) {
    throw_error(array->position, "expected an array, but the expression has type {}",
                program::get_type_name(array->type));
  }
  return array;
}

void check_ordered_type(Type type, Position position) {
  if (is_array_type(type)) {
    throw_error(position, "arrays have no order: compare them only with = and <>");
  }
}

const Expression* make_equality_key(Scope& scope, const Expression* value) {
  return value->type == program::get_array_type(Type::kDouble)
             ? make_operation(scope, Operation::kNormalizeZeros, value->type, {value})
             : value;
}

const Expression* bind_subscript(Scope& scope, const Node& node) {
  const std::vector<Node> indexes = node["indirection"].get_items();
  if (indexes.size() != 1 || !indexes[0]["uidx"] || indexes[0]["is_slice"]) {
    node.throw_unsupported("a slice, a field selection or a second subscript");
  }
  const Expression* const array = require_typed_array(scope, bind_expression(scope, node["arg"]));
  Expression* const element =
      make_operation(scope, Operation::kSubscript, get_element_type(array->type),
                     {array, bind_typed(scope, indexes[0]["uidx"], Type::kBigint)});
  element->is_numeric = array->is_numeric;
  return element;
}

const Expression* make_array_concatenation(Scope& scope, const Expression* left,
                                           const Expression* right) {
  ExpressionList operands{left, right};
  for (const Expression*& operand : operands) {
    if (!operand->is_untyped && !is_array_type(operand->type)) {
      operand = make_singleton(scope, operand);
    }
  }
  const Type type = unify_types(scope, operands);
  return make_operation(scope, Operation::kConcatenateArrays, type, std::move(operands));
}

const Expression* make_containment_test(Scope& scope, const Expression* subject,
                                        const Expression* array) {
  array = require_array(scope, array, get_storable_type(*subject));
  Type type = get_element_type(array->type);
  if (subject->type == kNumericType && program::is_integer_type(type)) {
    // As doubles, different integers above 2^53 would be equal.
    return make_operation(scope, Operation::kArrayContains, Type::kBoolean, {array, subject});
  }
  if (program::is_number_type(type) && program::is_number_type(subject->type)) {
    type = get_wider_type(type, get_storable_type(*subject));
  }
  return make_operation(scope, Operation::kArrayContains, Type::kBoolean,
                        {coerce_expression(scope, array, program::get_array_type(type)),
                         coerce_expression(scope, subject, type)});
}

bool is_unnest_query(const Node& node) {
  const std::vector<Node> targets = node["targetList"].get_items();
  return node.get_type() == "RangeFunction" ||
         (targets.size() == 1 && is_call_of(targets[0]["val"], "unnest") && !node["fromClause"]);
}

CompiledQuery compile_unnest(Scope& scope, const Node& node) {
  node.check_fields({"targetList", "limitOption", "op", "functions", "alias", "ordinality"});
  const Node target = node["targetList"] ? node["targetList"].get_items()[0] : Node();
  const Node call = target ? target["val"] : node["functions"].get_items()[0].get_items()[0];
  if (!is_call_of(call, "unnest") || !call["args"]) {
    call.throw_unsupported("a function in FROM other than unnest(array, ...)");
  }
  call.check_fields({"funcname", "args", "funcformat"});
  const ExpressionList arrays = bind_list(scope, call["args"]);
  if (target && arrays.size() > 1) {
    call.throw_error("unnest() takes several arrays only in FROM");
  }
  const Node name = target ? target["name"] : node["alias"]["aliasname"];
  CompiledQuery compiled;
  Query& query = *compiled.query;
  const auto add_column = [&](std::string_view column_name, Type type, bool is_numeric) {
    Expression* const column = make_column(scope, type, query.cell_count++, call.get_position());
    column->is_numeric = is_numeric;
    query.outputs.push_back(column);
    compiled.columns.push_back({std::string(column_name), type});
  };
  for (const Expression* array : arrays) {
    query.unnested_arrays.push_back(require_typed_array(scope, array));
    add_column(name && arrays.size() == 1 ? name.get_text() : "unnest",
               get_element_type(query.unnested_arrays.back()->type), array->is_numeric);
  }
  if (node["ordinality"]) {
    add_column("ordinality", Type::kBigint, false);
  }
  return compiled;
}

}  // namespace firmdb::sql
