#include "program/template_values.h"

#include "program/evaluator.h"

namespace firmdb::program {
namespace {

bool is_leaf(const Expression& expression) { return expression.operation <= Operation::kColumn; }

}  // namespace

Register TemplateValues::add_register(Type type) {
  const auto index = static_cast<Register>(values_.size());
  values_.push_back(make_symbolic(execution_, {.kind = SymbolKind::kRegister,
                                               .type = type,
                                               .column = static_cast<ColumnIndex>(index),
                                               .node_count = 0}));
  path_.registers.emplace_back();
  return index;
}

Register TemplateValues::add_step(const Expression& value) {
  TemplateStep& step = path_.steps.emplace_back(TemplateStep{&value, add_register(value.type)});
  if (value.type == Type::kBoolean) {
    assumptions_.resize(std::max(assumptions_.size(), assumption_count_ + 1));
    step.expected = assumptions_[assumption_count_++];
    values_.back() = make_boolean(*step.expected);
  }
  return step.target;
}

Datum* TemplateValues::bind_parameters(const Code& code) {
  auto* const variables = execution_.arena.allocate_array<Datum>(code.slot_count);
  variables[add_register(Type::kBoolean)] = make_boolean(false);
  for (const Parameter& parameter : code.parameters) {
    add_register(parameter.type);
  }
  path_.nullable_arguments = code.output_slots;
  Slot slot = kFirstParameterSlot;
  for (const Parameter& parameter : code.parameters) {
    const Register index =
        parameter.type == Type::kBoolean
            ? add_step(*intern_node({Operation::kVariable, parameter.type, slot}))
            : slot;
    variables[slot++] = values_[index];
  }
  return variables;
}

TemplateValues::Dependence TemplateValues::get_dependence(const Expression& expression,
                                                          const Datum* row) const {
  if (is_leaf(expression)) {
    const Datum value = evaluate_lazily(execution_, expression, row);
    if (value.is_known()) {
      return Dependence::kNone;
    }
    return is_register(value) ? Dependence::kArguments : Dependence::kRows;
  }
  if (expression.operation == Operation::kSubquery) {
    return Dependence::kRows;
  }
  // Only a context function has no operands.
  Dependence dependence = expression.operands.empty() ? Dependence::kArguments : Dependence::kNone;
  for (const Expression* operand : expression.operands) {
    dependence = std::max(dependence, get_dependence(*operand, row));
  }
  return dependence;
}

const Expression* TemplateValues::intern_node(Expression node) {
  Datum& constant = node.constant;
  const bool has_text = constant.kind == DatumKind::kText || constant.kind == DatumKind::kNumeric;
  Bytes signature;
  const auto append_number = [&](auto number) {
    const std::span bytes = std::as_bytes(std::span(&number, 1));
    signature.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  };
  append_number(node.operation);
  append_number(node.type);
  append_number(node.index);
  append_number(constant.kind);
  std::ranges::for_each(node.operands, append_number);
  if (has_text) {
    signature += constant.get_text();
  } else {
    append_number(constant.integer);
  }
  const Expression*& interned = nodes_[signature];
  if (interned == nullptr) {
    if (has_text) {
      constant.text = path_.pool.texts.emplace_front(constant.get_text()).data();
    }
    interned = &path_.pool.nodes.emplace_front(std::move(node));
  }
  return interned;
}

const Expression* TemplateValues::copy_expression(const Expression& expression, const Datum* row) {
  Expression node{expression.operation, expression.type};
  if (is_leaf(expression)) {
    const Datum value = evaluate_lazily(execution_, expression, row);
    node.operation = value.is_known() ? Operation::kConstant : Operation::kVariable;
    node.index = value.is_known() ? 0 : value.symbol->column;
    node.constant = value.is_known() ? value : Datum{};
  }
  for (const Expression* operand : expression.operands) {
    node.operands.push_back(copy_expression(*operand, row));
  }
  return intern_node(std::move(node));
}

std::optional<Datum> TemplateValues::record_expression(const Expression& expression,
                                                       const Datum* row) {
  if (!execution_.charge_steps(expression.node_count)) {
    return make_unknown();
  }
  if (get_dependence(expression, row) != Dependence::kArguments) {
    return std::nullopt;
  }
  const Expression* const copy = copy_expression(expression, row);
  Result& result = results_[copy];
  if (result.use_count++ == 0) {
    result.target = add_step(*copy);
  }
  path_.max_reuse_count = std::max(path_.max_reuse_count, result.use_count);
  return values_[result.target];
}

std::optional<Register> TemplateValues::find_register(Datum value) {
  if (is_register(value)) {
    std::erase(path_.nullable_arguments, value.symbol->column);
    return value.symbol->column;
  }
  if (!value.is_known()) {
    return std::nullopt;
  }
  const Expression* const constant = intern_node({.constant = value});
  Result& result = results_[constant];
  if (result.use_count++ == 0) {
    result.target = add_register(constant->type);
    values_.back() = path_.registers.back() = constant->constant;
  }
  return result.target;
}

}  // namespace firmdb::program
