#include "program/symbol.h"

#include "program/added_columns.h"
#include "program/double_guards.h"
#include "program/operators.h"
#include "program/row_store.h"
#include "program/site_work.h"
#include "program/speculation.h"
#include "program/template_recorder.h"

namespace firmdb::program {
namespace {

/// Bounds the recursion over a symbol and the number of terms in a guard.
constexpr unsigned kMaxSymbolNodes = 512;

unsigned count_nodes(Datum datum) { return datum.is_symbolic() ? datum.symbol->node_count : 0; }

bool is_integer_operand(Datum datum) {
  return datum.is_symbolic() ? is_integer_type(datum.symbol->type)
                             : datum.kind == DatumKind::kInteger;
}

bool can_delay(Operation operation, Type type, Datum left, Datum right) {
  switch (operation) {
    case Operation::kNot:
    case Operation::kAnd:
    case Operation::kOr:
      return left.is_symbolic() && right.is_symbolic();
    case Operation::kCast:
      return left.is_symbolic() && is_integer_operand(left) && is_integer_type(type) &&
             type >= left.symbol->type;
    case Operation::kMultiply:
      return is_integer_operand(left) && is_integer_operand(right) &&
             (left.is_known() || right.is_known());
    case Operation::kAccumulate:
    case Operation::kLeast:
    case Operation::kGreatest:
    case Operation::kEqual:
    case Operation::kNotEqual:
    case Operation::kLess:
    case Operation::kLessOrEqual:
    case Operation::kAdd:
    case Operation::kSubtract:
    case Operation::kNegate:
      return is_integer_operand(left) && is_integer_operand(right);
    default:
      return false;
  }
}

/// Whether both are the same cell, as NEW and OLD are for a column that is not assigned.
bool is_same_cell(Datum left, Datum right) {
  return is_speculative(left) && right.is_symbolic() && left.symbol == right.symbol &&
         left.symbol->kind == SymbolKind::kCell;
}

/// The further operations on a speculative operand.
bool can_speculate(Operation operation, Type type, Datum left, Datum right) {
  const bool are_integers = is_integer_operand(left) && is_integer_operand(right);
  if (operation == Operation::kCast || operation == Operation::kIsDistinct) {
    return are_integers && (operation == Operation::kIsDistinct || is_integer_type(type));
  }
  return operation >= Operation::kEqual && operation <= Operation::kLessOrEqual &&
         is_same_cell(left, right);
}

bool may_overflow(const Symbol& symbol) {
  switch (symbol.operation) {
    case Operation::kCast:
      return symbol.type < symbol.left.symbol->type;
    case Operation::kLeast:
    case Operation::kGreatest:
      return false;
    case Operation::kAccumulate:
      // At most kMaxSymbolNodes values are summed.
      return !symbol.right.is_symbolic() || symbol.right.symbol->type >= symbol.type;
    default:
      return is_integer_type(symbol.type);
  }
}

Datum apply_exactly(Execution& execution, Operation operation, Type type, Datum left, Datum right) {
  left = resolve_datum(execution, left);
  if (operation == Operation::kAnd || operation == Operation::kOr) {
    return left.is_boolean(operation == Operation::kOr)
               ? left
               : combine_conditions(execution, operation, left, resolve_datum(execution, right));
  }
  right = resolve_datum(execution, right);
  if (left.is_unknown() || right.is_unknown()) {
    return make_unknown();
  }
  return apply_operator(execution, operation, type, left, right);
}

}  // namespace

Datum resolve_symbol(Execution& execution, const Symbol& symbol) {
  if (!execution.charge_steps(1)) {
    return make_unknown();
  }
  if (execution.recorder != nullptr) {
    return execution.recorder->reject_path();
  }
  if (symbol.kind == SymbolKind::kOperator) {
    return apply_exactly(execution, symbol.operation, symbol.type, symbol.left, symbol.right);
  }
  const std::optional<StoredRows> rows = execution.store->read_committed_row(*symbol.row);
  if (!rows) {
    return make_unknown();
  }
  const bool exists = !rows->empty();
  record_read_cell(execution, *symbol.row, kExistenceColumn, exists ? make_integer(1) : Datum{});
  if (symbol.kind == SymbolKind::kExists) {
    return make_boolean(exists);
  }
  if (symbol.kind == SymbolKind::kIfExists) {
    return exists ? resolve_datum(execution, symbol.left) : Datum{};
  }
  absl::InlinedVector<Datum, 16> cells(symbol.column + 1);
  if (exists) {
    decode_table_cells(*symbol.row->table, rows->front().row, cells);
  }
  record_read_cell(execution, *symbol.row, symbol.column, cells.back());
  return cells.back();
}

bool resolve_cells(Execution& execution, std::span<Datum> cells) {
  bool is_known = true;
  for (Datum& cell : cells) {
    cell = resolve_datum(execution, cell);
    is_known = is_known && cell.is_known();
  }
  return is_known;
}

Datum apply_symbolic_operator(Execution& execution, Operation operation, Type type, Datum left,
                              Datum right) {
  const unsigned node_count = 1 + count_nodes(left) + count_nodes(right);
  const Symbol symbol{.kind = SymbolKind::kOperator,
                      .type = type,
                      .operation = operation,
                      .is_speculative = is_speculative(left) || is_speculative(right),
                      .node_count = static_cast<std::uint16_t>(node_count),
                      .left = left,
                      .right = right};
  if (operation == Operation::kIsDistinct && is_same_cell(left, right)) {
    return make_boolean(false);
  }
  const bool is_linear = can_delay(operation, type, left, right) ||
                         can_delay_double_operator(execution, operation, left, right) ||
                         (symbol.is_speculative && can_speculate(operation, type, left, right));
  if (node_count > kMaxSymbolNodes || !is_linear ||
      (symbol.is_speculative && may_overflow(symbol) && !try_guard_range(execution, symbol))) {
    return apply_exactly(execution, operation, type, left, right);
  }
  return make_symbolic(execution, symbol);
}

Datum combine_conditions(Execution& execution, Operation operation, Datum left, Datum right) {
  const bool absorbing_value = operation == Operation::kOr;
  if (left.is_unknown() || right.is_unknown()) {
    return make_unknown();
  }
  if (left.is_boolean(absorbing_value) || right.is_boolean(!absorbing_value)) {
    return left;
  }
  if (right.is_boolean(absorbing_value) || left.is_boolean(!absorbing_value)) {
    return right;
  }
  if (left.is_null() && right.is_null()) {
    return {};
  }
  return apply_symbolic_operator(execution, operation, Type::kBoolean, left, right);
}

Datum get_lazy_existence(Execution& execution, RowHandle& row) {
  const Write* const write = execution.store->find_write(row);
  if (write != nullptr && write->kind != WriteKind::kUpdate) {
    return make_boolean(write->kind == WriteKind::kPut);
  }
  return make_symbolic(execution, {.kind = SymbolKind::kExists, .row = &row});
}

Datum make_null_unless_exists(Execution& execution, RowHandle& row, Datum value, Type type) {
  if (count_nodes(value) >= kMaxSymbolNodes) {
    value = resolve_datum(execution, value);
  }
  if (value.is_null() || value.is_unknown()) {
    return value;
  }
  return make_symbolic(execution, {.kind = SymbolKind::kIfExists,
                                   .type = type,
                                   .is_speculative = is_speculative(value),
                                   .node_count = static_cast<std::uint16_t>(1 + count_nodes(value)),
                                   .row = &row,
                                   .left = value});
}

}  // namespace firmdb::program
