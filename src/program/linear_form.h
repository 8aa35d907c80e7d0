// Expands a symbolic integer to a sum of cells and of addends that depend on no row.
#pragma once

#include "program/template_values.h"

namespace firmdb::program {

/// Passes the parts of `scale` * `factor` * `value` to `visitor`. Returns false if a scale
/// overflows, or as soon as the visitor does. It has these functions:
///   add_addend(Datum, scale), for a known value or a register;
///   add_cell(const Symbol&, scale);
///   require_row(RowHandle&), for a row without which the value is NULL.
template <typename Visitor>
bool visit_linear_form(Visitor& visitor, Datum value, std::int32_t scale, std::int64_t factor = 1) {
  if (__builtin_mul_overflow(scale, factor, &scale)) {
    return false;
  }
  if (!value.is_symbolic() || is_register(value)) {
    return visitor.add_addend(value, scale);
  }
  const Symbol& symbol = *value.symbol;
  if (symbol.kind == SymbolKind::kCell) {
    return visitor.add_cell(symbol, scale);
  }
  if (symbol.kind == SymbolKind::kIfExists) {
    return visit_linear_form(visitor, symbol.left, scale) && visitor.require_row(*symbol.row);
  }
  switch (symbol.operation) {
    case Operation::kCast:
      return visit_linear_form(visitor, symbol.left, scale);
    case Operation::kLeast:
    case Operation::kGreatest:
      return false;
    case Operation::kNegate:
      return visit_linear_form(visitor, symbol.left, scale, -1);
    case Operation::kMultiply:
      return symbol.left.is_symbolic()
                 ? visit_linear_form(visitor, symbol.left, scale, symbol.right.integer)
                 : visit_linear_form(visitor, symbol.right, scale, symbol.left.integer);
    default:
      return visit_linear_form(visitor, symbol.left, scale) &&
             visit_linear_form(visitor, symbol.right, scale,
                               symbol.operation == Operation::kSubtract ? -1 : 1);
  }
}

}  // namespace firmdb::program
