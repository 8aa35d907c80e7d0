#include "state/row_edit.h"

#include <algorithm>

namespace firmdb::state {
namespace {

using program::AssignmentKind;

ValueView evaluate_assignment(const ValueView& current, const AssignmentView& assignment) {
  const auto* operand = std::get_if<std::int64_t>(&assignment.operand);
  if (assignment.kind == AssignmentKind::kSet || operand == nullptr) {
    return assignment.operand;
  }
  const auto* value = std::get_if<std::int64_t>(&current);
  if (assignment.kind == AssignmentKind::kMin) {
    return value == nullptr ? *operand : std::min(*value, *operand);
  }
  if (assignment.kind == AssignmentKind::kMax) {
    return value == nullptr ? *operand : std::max(*value, *operand);
  }
  if (value == nullptr) {
    return current;
  }
  // The vote excluded overflow in every order of the row's intents.
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(*value) +
                                   static_cast<std::uint64_t>(*operand));
}

}  // namespace

std::optional<std::int64_t> read_integer(ByteView row, program::ColumnIndex column) {
  std::optional<std::int64_t> result;
  visit_encoded<ValueView>(row, [&](program::ColumnIndex index, const ValueView& value) {
    if (index == column && std::holds_alternative<std::int64_t>(value)) {
      result = std::get<std::int64_t>(value);
    }
  });
  return result;
}

ByteView apply_operation(ByteView row, const RowOperation& operation, ByteWriter& scratch) {
  if (operation.kind == program::WriteKind::kPut) {
    return operation.payload;
  }
  if (operation.kind == program::WriteKind::kDelete || row.empty()) {
    return {};
  }
  absl::InlinedVector<ValueView, 16> values;
  ByteReader reader(row);
  decode_from(reader, values);
  visit_encoded<AssignmentView>(operation.payload, [&](auto, const AssignmentView& assignment) {
    if (assignment.column < values.size()) {
      values[assignment.column] = evaluate_assignment(values[assignment.column], assignment);
    }
  });
  return encode_temporary(values, scratch);
}

}  // namespace firmdb::state
