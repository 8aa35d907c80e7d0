// Symbolic values: delayed computations over rows as they are just before the transaction. A
// symbol either becomes part of a guard (guards.h), or is resolved by reading its rows.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

struct RowHandle;

enum class SymbolKind : std::uint8_t {
  /// `column` of `row`; NULL if the row does not exist.
  kCell,
  /// Whether `row` exists.
  kExists,
  /// `left` if `row` exists, otherwise NULL.
  kIfExists,
  /// `operation` applied to `left` and `right`: linear integer arithmetic, least() or greatest() of
  /// integers, an addition to a double, a comparison or logic.
  kOperator,
  /// Only while a write template is compiled: the register `column`, which is not NULL.
  kRegister,
};

struct Symbol {
  SymbolKind kind = SymbolKind::kCell;
  Type type = Type::kBoolean;
  Operation operation = Operation::kConstant;
  /// Conditions may speculate on it, and guards verify that its arithmetic does not overflow.
  bool is_speculative = false;
  ColumnIndex column = 0;
  std::uint16_t node_count = 1;
  RowHandle* row = nullptr;
  Datum left;
  Datum right;
};

inline Datum make_symbolic(Execution& execution, const Symbol& symbol) {
  execution.has_symbols = true;
  Datum datum{DatumKind::kSymbolic};
  datum.symbol = execution.arena.copy_array(&symbol, 1);
  return datum;
}

/// Computes the exact value of `symbol`. It is unknown until all of the rows have arrived.
Datum resolve_symbol(Execution& execution, const Symbol& symbol);

inline Datum resolve_datum(Execution& execution, Datum datum) {
  if (!datum.is_known()) {
    datum = datum.is_symbolic() ? resolve_symbol(execution, *datum.symbol) : datum;
    execution.has_unknown_value = execution.has_unknown_value || datum.is_unknown();
  }
  return datum;
}

/// Resolves each of `cells` in place and returns whether all are known.
bool resolve_cells(Execution& execution, std::span<Datum> cells);

/// apply_operator() for operands of which at least one is symbolic or unknown.
Datum apply_symbolic_operator(Execution& execution, Operation operation, Type type, Datum left,
                              Datum right);

/// Three-valued Operation::kAnd or Operation::kOr of datums of any kind.
Datum combine_conditions(Execution& execution, Operation operation, Datum left, Datum right);

/// Returns whether `row` exists after the transaction's writes so far, without reading it.
Datum get_lazy_existence(Execution& execution, RowHandle& row);

/// Returns a datum that is `value` if `row` exists and otherwise NULL, without reading the row.
Datum make_null_unless_exists(Execution& execution, RowHandle& row, Datum value, Type type);

}  // namespace firmdb::program
