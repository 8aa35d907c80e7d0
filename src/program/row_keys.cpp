#include "program/row_keys.h"

#include "program/evaluator.h"
#include "program/key.h"
#include "program/lookups.h"
#include "program/numeric.h"
#include "program/row_store.h"

namespace firmdb::program {

const Datum* evaluate_for_rows(Execution& execution, const ExpressionList& expressions,
                               std::span<const RowView> rows) {
  const std::size_t value_count = rows.size() * expressions.size();
  if (!execution.charge_steps(value_count)) {
    return nullptr;
  }
  auto* const values = execution.arena.allocate_uninitialized<Datum>(value_count);
  Datum* next_value = values;
  bool is_known = true;
  for (const RowView& row : rows) {
    std::size_t byte_count = 0;
    for (const Expression* expression : expressions) {
      const Datum value = evaluate_exactly(execution, *expression, row.cells);
      *next_value++ = value;
      is_known = is_known && value.is_known();
      byte_count += value.text_bytes;
    }
    if (!execution.charge_steps(byte_count / kBytesPerStep)) {
      return nullptr;
    }
  }
  return is_known ? values : nullptr;
}

void append_hash_key(Bytes& key, std::span<const Datum> values) {
  for (const Datum value : values) {
    key.push_back(static_cast<char>(value.is_null()));
    if (value.kind == DatumKind::kNumeric) {
      append_key_column(key, make_text(format_without_scale(value)));
    } else if (!value.is_null()) {
      append_key_column(key, value);
    }
  }
}

bool encode_query_inputs(Execution& execution, const Query& query, ByteWriter& writer) {
  absl::InlinedVector<Datum, 8> inputs;
  if (query.outer_value_count > 0) {
    const Datum* const outer_values = execution.store->get_lookups().outer_values;
    inputs.assign(outer_values, outer_values + query.outer_value_count);
  }
  for (const Slot slot : query.variable_slots) {
    inputs.push_back(execution.variables[slot]);
  }
  if (!resolve_cells(execution, inputs)) {
    return false;
  }
  for (const Datum input : inputs) {
    encode_datum(writer, input);
  }
  return execution.charge_steps(inputs.size() + (writer.size() / kBytesPerStep));
}

void copy_texts(Arena& arena, std::span<Datum> cells) {
  for (Datum& cell : cells) {
    if (cell.kind == DatumKind::kText || cell.kind == DatumKind::kNumeric) {
      cell.text = arena.copy_array(cell.text, cell.text_bytes);
    }
  }
}

}  // namespace firmdb::program
