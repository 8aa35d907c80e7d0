// Reads and rewrites encoded rows without materializing their values.
#pragma once

#include <optional>
#include <variant>

#include "base/codec.h"
#include "state/attempt.h"

namespace firmdb::state {

/// Has the encoding of Value.
using ValueView = std::variant<Null, bool, std::int64_t, double, ByteView, WallTime, Duration>;

/// Has the encoding of program::Assignment.
struct AssignmentView {
  program::ColumnIndex column = 0;
  program::AssignmentKind kind = program::AssignmentKind::kSet;
  ValueView operand;
};

/// A program::Assignment whose operand is still encoded.
struct EncodedAssignment {
  program::ColumnIndex column = 0;
  program::AssignmentKind kind = program::AssignmentKind::kSet;
  ByteView operand;

  [[nodiscard]] bool is_integer_addition() const {
    return kind >= program::AssignmentKind::kAdd16 && kind <= program::AssignmentKind::kAdd64;
  }
};

template <typename T>
inline constexpr std::uint8_t kValueTag = boost::mp11::mp_find<ValueView, T>::value;

/// Skips a Value, and returns its bytes.
[[gnu::always_inline]] inline ByteView read_encoded_value(ByteReader& reader) {
  const char* const begin = reader.get_position();
  const std::uint8_t tag = reader.read_byte();
  if (tag == kValueTag<double> || tag == kValueTag<WallTime>) {
    reader.read_fixed64();
  } else if (tag == kValueTag<ByteView>) {
    reader.read_sized();
  } else if (tag != kValueTag<Null>) {
    reader.skip_varint();
  }
  return {begin, reader.get_position()};
}

[[gnu::always_inline]] inline EncodedAssignment read_assignment(ByteReader& reader) {
  const std::uint64_t column = reader.read_varint();
  const auto kind = static_cast<program::AssignmentKind>(reader.read_byte());
  if (column > std::numeric_limits<program::ColumnIndex>::max() ||
      kind > program::AssignmentKind::kMaxValue) [[unlikely]] {
    reader.set_failed();
  }
  return {static_cast<program::ColumnIndex>(column), kind, read_encoded_value(reader)};
}

/// Returns nullopt unless the encoded `value` is an integer.
inline std::optional<std::int64_t> decode_integer(ByteView value) {
  ByteReader reader(value);
  if (reader.read_byte() != kValueTag<std::int64_t>) {
    return std::nullopt;
  }
  return decode_zigzag(reader.read_varint());
}

/// Returns nullopt unless the encoded `value` is a double.
inline std::optional<double> decode_double(ByteView value) {
  ByteReader reader(value);
  if (reader.read_byte() != kValueTag<double>) {
    return std::nullopt;
  }
  return std::bit_cast<double>(reader.read_fixed64());
}

/// Calls `visit(index, element)` for each element of an encoded sequence.
template <typename Element, typename Visitor>
void visit_encoded(ByteView sequence, Visitor visit) {
  ByteReader reader(sequence);
  const std::uint64_t count = reader.read_varint();
  Element element;
  for (std::uint64_t index = 0; index < count; ++index) {
    decode_from(reader, element);
    if (reader.has_failed()) {
      return;
    }
    visit(static_cast<program::ColumnIndex>(index), element);
  }
}

/// A decoded program::Table::row_padding.
struct RowPadding {
  std::uint64_t first_column = 0;
  /// An encoded sequence of values.
  ByteView defaults;
};

/// `payload` is that of an update. The result is empty if its table has no added column.
RowPadding read_row_padding(ByteView payload);

/// Returns the encoded value of `column`, which is NULL if `row` is empty or lacks it.
ByteView read_cell(ByteView row, program::ColumnIndex column);

/// Returns nullopt if `row` is empty or the column does not hold an integer.
inline std::optional<std::int64_t> read_integer(ByteView row, program::ColumnIndex column) {
  return decode_integer(read_cell(row, column));
}

/// Returns `row` after the write `operation`. An empty row is an absent one. The result points into
/// `scratch` or `operation`, and `row` must not point into `scratch`.
ByteView apply_operation(ByteView row, const RowOperation& operation, ByteWriter& scratch);

}  // namespace firmdb::state
