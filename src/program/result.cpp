#include "program/result.h"

#include "base/codec.h"
#include "program/row_store.h"
#include "program/template_recorder.h"

namespace firmdb::program {
namespace {

/// The values of a block's transactions must fit in one log record. Further cells are read.
constexpr std::size_t kMaxReturnedBytes = std::size_t{1} << 20U;
/// A value without its text, with its slot and cell index.
constexpr std::size_t kCellOverheadBytes = 20;

bool is_widening_cast(Operation operation, Type type, Type operand_type) {
  return operation == Operation::kCast && is_integer_type(type) && is_integer_type(operand_type) &&
         type >= operand_type;
}

/// Returns false unless `cell` is a column of a row as the transaction leaves it.
bool try_return_late(Execution& execution, const SymbolicCell& cell) {
  const Symbol* symbol = cell.value.symbol;
  while (symbol->kind == SymbolKind::kOperator && symbol->left.is_symbolic() &&
         is_widening_cast(symbol->operation, symbol->type, symbol->left.symbol->type)) {
    symbol = symbol->left.symbol;
  }
  if (symbol->kind != SymbolKind::kIfExists || symbol->row->returning_query == nullptr) {
    return false;
  }
  const RowHandle& row = *symbol->row;
  const ExpressionList& outputs = row.returning_query->outputs;
  const std::span values(row.returned_values, outputs.size());
  const auto output = std::ranges::find_if(
      values, [&](Datum value) { return value.is_symbolic() && value.symbol == symbol; });
  const std::optional<ColumnIndex> column =
      output != values.end() ? find_bare_column(*outputs[output - values.begin()]) : std::nullopt;
  ReturnedTotals& totals = execution.effects->returned;
  const std::size_t byte_count =
      kCellOverheadBytes + (symbol->type == Type::kText ? kMaxRowBytes : 0);
  if (!column || totals.max_bytes + byte_count > kMaxReturnedBytes) {
    return false;
  }
  execution.effects->writes[*row.write_index].returned_columns +=
      encode_bytes(ReturnedColumn{*column, cell.index});
  ++totals.cell_count;
  totals.max_bytes += byte_count;
  execution.charge_result_bytes(byte_count);
  return true;
}

}  // namespace

std::optional<ColumnIndex> find_bare_column(const Expression& output) {
  if (output.operation == Operation::kColumn) {
    return static_cast<ColumnIndex>(output.index);
  }
  return !output.operands.empty() &&
                 is_widening_cast(output.operation, output.type, output.operands[0]->type)
             ? find_bare_column(*output.operands[0])
             : std::nullopt;
}

void append_result_row(Execution& execution, std::span<const Datum> cells) {
  if (execution.error) {
    return;
  }
  std::vector<Row>& rows = execution.result->rows;
  auto index = static_cast<std::uint32_t>(rows.size() * cells.size());
  Row& row = rows.emplace_back();
  row.reserve(cells.size());
  for (Datum cell : cells) {
    if (cell.is_symbolic()) {
      execution.symbolic_cells.push_back({index, std::exchange(cell, {})});
    } else {
      execution.charge_result_bytes(get_max_encoded_bytes(resolve_datum(execution, cell)));
    }
    row.push_back(to_value(cell));
    ++index;
  }
}

void append_output_parameters(Execution& execution, const Code& code, const Datum* variables) {
  absl::InlinedVector<Datum, 8> outputs;
  for (const Slot slot : code.output_slots) {
    outputs.push_back(variables[slot]);
  }
  if (!outputs.empty() && !execution.is_suspended) {
    append_result_row(execution, outputs);
  }
}

void finish_result(Execution& execution) {
  const Effects& effects = *execution.effects;
  // The record of an outcome with children starts them, so it must not wait for values.
  const bool can_return_late = execution.context->can_return_late && effects.triggers.empty() &&
                               effects.arming_changes.empty();
  std::vector<Row>& rows = execution.result->rows;
  for (const SymbolicCell& cell : execution.symbolic_cells) {
    if (is_register(cell.value)) {
      execution.recorder->record_result_cell(cell);
    } else if (!execution.error && (!can_return_late || !try_return_late(execution, cell))) {
      const Datum value = resolve_datum(execution, cell.value);
      execution.charge_result_bytes(get_max_encoded_bytes(value));
      const std::size_t column_count = rows.front().size();
      rows[cell.index / column_count][cell.index % column_count] = to_value(value);
    }
  }
}

}  // namespace firmdb::program
