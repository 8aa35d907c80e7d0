#include "participant/used_columns.h"

#include "state/row_edit.h"

namespace firmdb::participant {
namespace {

bool has_column(program::ColumnMask columns, std::size_t column) {
  return (columns & program::get_column_bit(column)) != 0;
}

/// Returns `row` after an update without assignments, which appends the columns that it lacks.
ByteView pad_row(ByteView row, ByteView row_padding, ByteWriter& writer) {
  const Bytes payload = Bytes(1, '\0').append(row_padding);
  return state::apply_operation(row, {.kind = program::WriteKind::kUpdate, .payload = payload},
                                writer);
}

std::size_t count_values(ByteView row, program::ColumnMask columns) {
  return program::count_leading_columns(columns, ByteReader(row).read_varint());
}

bool have_equal_values(ByteView left, ByteView right, program::ColumnMask columns) {
  const std::size_t value_count = count_values(left, columns);
  ByteReader left_values(left);
  ByteReader right_values(right);
  left_values.skip_varint();
  right_values.skip_varint();
  bool is_equal = value_count == count_values(right, columns);
  for (std::size_t column = 0; column < value_count && is_equal; ++column) {
    is_equal = state::read_encoded_value(left_values) == state::read_encoded_value(right_values) ||
               !has_column(columns, column);
  }
  return is_equal;
}

}  // namespace

program::ColumnMask get_written_columns(const state::RowOperation& operation) {
  if (operation.kind != program::WriteKind::kUpdate) {
    return operation.kind ? program::kAllColumns : 0;
  }
  program::ColumnMask columns = 0;
  ByteReader reader(operation.payload);
  for (std::uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
    columns |= program::get_column_bit(state::read_assignment(reader).column);
  }
  return columns;
}

ByteView project_row(ByteView row, program::ColumnMask columns, ByteWriter& writer) {
  ByteReader values(row);
  const std::size_t value_count = program::count_leading_columns(columns, values.read_varint());
  writer.clear();
  char* output = store_varint(writer.reserve_tail(row.size()), value_count);
  for (std::size_t column = 0; column < value_count; ++column) {
    if (const ByteView value = state::read_encoded_value(values); has_column(columns, column)) {
      output = store_raw(output, value);
    } else {
      *output++ = state::kValueTag<Null>;
    }
  }
  writer.set_end(output);
  return writer.get_view();
}

bool have_equal_columns(ByteView left, ByteView right, program::ColumnMask columns,
                        ByteView row_padding) {
  if (left.empty() || right.empty()) {
    return left.empty() == right.empty();
  }
  if (count_values(left, columns) == count_values(right, columns)) [[likely]] {
    return have_equal_values(left, right, columns);
  }
  ByteWriter padded_left;
  ByteWriter padded_right;
  return have_equal_values(pad_row(left, row_padding, padded_left),
                           pad_row(right, row_padding, padded_right), columns);
}

}  // namespace firmdb::participant
