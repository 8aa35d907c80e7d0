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

/// Returns nullopt if `row` is empty or the column does not hold an integer.
std::optional<std::int64_t> read_integer(ByteView row, program::ColumnIndex column);

/// Returns `row` after the write `operation`. An empty row is an absent one. The result points into
/// `scratch` or `operation`, and `row` must not point into `scratch`.
ByteView apply_operation(ByteView row, const RowOperation& operation, ByteWriter& scratch);

}  // namespace firmdb::state
