#include "state/row_edit.h"

#include <algorithm>

namespace firmdb::state {
namespace {

using program::AssignmentKind;

char* store_double_sum(char* output, ByteView current, ByteView operand) {
  const std::optional<double> value = decode_double(current);
  const std::optional<double> addend = decode_double(operand);
  if (!value || !addend) {
    return store_raw(output, current);
  }
  *output = kValueTag<double>;
  return store_fixed64(output + 1, std::bit_cast<std::uint64_t>(*value + *addend));
}

/// Stores at most a tag and a varint, or else `current` or the operand.
char* store_assigned_value(char* output, ByteView current, const EncodedAssignment& assignment) {
  if (assignment.kind == AssignmentKind::kAddDouble) {
    return store_double_sum(output, current, assignment.operand);
  }
  const std::optional<std::int64_t> operand =
      assignment.kind == AssignmentKind::kSet ? std::nullopt : decode_integer(assignment.operand);
  const std::optional<std::int64_t> value = operand ? decode_integer(current) : std::nullopt;
  if (!value) {
    return store_raw(output,
                     operand && assignment.is_integer_addition() ? current : assignment.operand);
  }
  // The vote excluded overflow in every order of the row's intents.
  const std::int64_t result = assignment.is_integer_addition()
                                  ? static_cast<std::int64_t>(static_cast<std::uint64_t>(*value) +
                                                              static_cast<std::uint64_t>(*operand))
                              : assignment.kind == AssignmentKind::kMin
                                  ? std::min(*value, *operand)
                                  : std::max(*value, *operand);
  *output = kValueTag<std::int64_t>;
  return store_varint(output + 1, encode_zigzag(result));
}

/// Returns `row`, followed by the values of `tail` for later columns. `tail` is an encoded sequence
/// of values from `first_column` on. The result is `row` or points into `scratch`.
ByteView extend_row(ByteView row, std::uint64_t first_column, ByteView tail, ByteWriter& scratch) {
  ByteReader values(row);
  ByteReader tail_values(tail);
  const std::uint64_t value_count = values.read_varint();
  const std::uint64_t column_count = first_column + tail_values.read_varint();
  if (value_count >= column_count || value_count < first_column) [[likely]] {
    return row;
  }
  for (std::uint64_t column = first_column; column < value_count && !tail_values.is_at_end();
       ++column) {
    read_encoded_value(tail_values);
  }
  scratch.clear();
  scratch.write_varint(column_count);
  scratch.write_raw(values.get_remaining());
  scratch.write_raw(tail_values.get_remaining());
  return scratch.get_view();
}

/// Repeats an update on `row` with the added columns, if it lacks any. Otherwise keeps `scratch`.
[[gnu::noinline]] void apply_with_padding(ByteView row, const RowOperation& operation,
                                          ByteWriter& scratch) {
  const RowPadding padding = read_row_padding(operation.payload);
  ByteWriter padded;
  if (extend_row(row, padding.first_column, padding.defaults, padded).data() != row.data()) {
    apply_operation(padded.get_view(), operation, scratch);
  }
}

}  // namespace

RowPadding read_row_padding(ByteView payload) {
  ByteReader reader(payload);
  for (std::uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
    read_assignment(reader);
  }
  const std::uint64_t first_column = reader.read_varint();
  return reader.has_failed() ? RowPadding{} : RowPadding{first_column, reader.get_remaining()};
}

ByteView read_cell(ByteView row, program::ColumnIndex column) {
  static constexpr char kEncodedNull = kValueTag<Null>;
  ByteReader reader(row);
  if (column >= reader.read_varint()) {
    return {&kEncodedNull, 1};
  }
  for (program::ColumnIndex index = 0; index < column; ++index) {
    read_encoded_value(reader);
  }
  return read_encoded_value(reader);
}

// The assignments are sorted by column, so one pass copies the other columns' bytes around them.
ByteView apply_operation(ByteView row, const RowOperation& operation, ByteWriter& scratch) {
  if (operation.has_whole_row()) {
    return extend_row(operation.payload, 0,
                      operation.kind == program::WriteKind::kPut ? row : ByteView(), scratch);
  }
  if (operation.kind == program::WriteKind::kDelete || row.empty()) {
    return {};
  }
  scratch.clear();
  // An assignment of 4 bytes or more can make an integer 9 bytes longer.
  char* output = scratch.reserve_tail(row.size() + (3 * operation.payload.size()));
  ByteReader values(row);
  const std::uint64_t column_count = values.read_varint();
  ByteReader assignments(operation.payload);
  const char* unwritten = row.data();
  std::uint64_t next_column = 0;
  for (std::uint64_t count = assignments.read_varint(); count > 0; --count) {
    const EncodedAssignment assignment = read_assignment(assignments);
    if (assignments.has_failed() || assignment.column < next_column ||
        assignment.column >= column_count) {
      break;
    }
    for (; next_column < assignment.column; ++next_column) {
      read_encoded_value(values);
    }
    output = store_raw(output, {unwritten, values.get_position()});
    output = store_assigned_value(output, read_encoded_value(values), assignment);
    ++next_column;
    unwritten = values.get_position();
  }
  scratch.set_end(store_raw(output, {unwritten, row.data() + row.size()}));
  if (!assignments.is_at_end()) [[unlikely]] {
    apply_with_padding(row, operation, scratch);
  }
  return scratch.get_view();
}

}  // namespace firmdb::state
