#include "program/double_guards.h"

#include "program/double_rank.h"
#include "program/evaluator.h"
#include "program/template_values.h"

namespace firmdb::program {
namespace {

bool is_symbolic_double(Datum datum) {
  return datum.is_symbolic() && !is_register(datum) && datum.symbol->type == Type::kDouble;
}

bool is_double_value(Datum datum) {
  return is_register(datum) ? datum.symbol->type == Type::kDouble
                            : datum.kind == DatumKind::kDouble;
}

/// Like apply_operator(), but as an expression, so that a write template records it as a step.
Datum evaluate_step(Execution& execution, Operation operation, Type type, Datum left, Datum right) {
  const Expression left_leaf{.constant = left};
  const Expression right_leaf{.constant = right};
  return evaluate_lazily(execution, {.operation = operation,
                                     .type = type,
                                     .operands = {&left_leaf, &right_leaf},
                                     .node_count = 3});
}

}  // namespace

bool is_safe_addend(Execution& execution, Datum addend) {
  const Datum magnitude = evaluate_step(execution, Operation::kAbs, Type::kDouble, addend, addend);
  return evaluate_step(execution, Operation::kLess, Type::kBoolean, magnitude,
                       make_double(kDoubleAddendLimit))
      .is_boolean(true);
}

bool can_delay_double_operator(Execution& execution, Operation operation, Datum left, Datum right) {
  if (operation != Operation::kSubtract && is_double_value(left)) {
    std::swap(left, right);
  }
  if (!is_symbolic_double(left) || !is_double_value(right)) {
    return false;
  }
  return operation == Operation::kAdd || operation == Operation::kSubtract
             ? is_safe_addend(execution, right)
             : operation >= Operation::kEqual && operation <= Operation::kLessOrEqual;
}

bool convert_to_ranks(Execution& execution, Inequality& inequality) {
  const bool is_upper_bound = is_symbolic_double(inequality.smaller);
  if (!is_upper_bound && !is_symbolic_double(inequality.larger)) [[likely]] {
    return true;
  }
  Datum value = is_upper_bound ? inequality.smaller : inequality.larger;
  const Datum bound = is_upper_bound ? inequality.larger : inequality.smaller;
  // `value` has at least this rank exactly if a lower bound holds, or an upper bound fails.
  Datum rank = evaluate_step(execution, Operation::kRank, Type::kBigint, bound,
                             make_integer(is_upper_bound == inequality.is_strict ? 0 : 1));
  const RowHandle* row = nullptr;
  while (is_symbolic_double(value)) {
    const Symbol& symbol = *value.symbol;
    // The cell's term requires that its own row exists, but no other.
    if (symbol.row != nullptr && row != nullptr && symbol.row != row) {
      return false;
    }
    row = symbol.row != nullptr ? symbol.row : row;
    if (symbol.kind == SymbolKind::kCell) {
      inequality = is_upper_bound ? Inequality{value, rank, true} : Inequality{rank, value, false};
      return !rank.is_unknown();
    }
    const bool is_commuted = is_symbolic_double(symbol.right);
    value = is_commuted ? symbol.right : symbol.left;
    if (symbol.kind == SymbolKind::kOperator) {
      Datum addend = is_commuted ? symbol.left : symbol.right;
      if (symbol.operation == Operation::kSubtract) {
        addend = evaluate_step(execution, Operation::kNegate, Type::kDouble, addend, addend);
      }
      rank = evaluate_step(execution, Operation::kLowestAugendRank, Type::kBigint, rank, addend);
    }
  }
  return false;
}

}  // namespace firmdb::program
