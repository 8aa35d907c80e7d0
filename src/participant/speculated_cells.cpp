#include "participant/speculated_cells.h"

#include "participant/row_bounds.h"
#include "program/double_rank.h"

namespace firmdb::participant {
namespace {

/// Returns an integer, or the rank of a double.
std::optional<std::int64_t> read_number(ByteView row, program::ColumnIndex column) {
  const ByteView cell = state::read_cell(row, column);
  const std::optional<double> real = state::decode_double(cell);
  return real ? program::to_rank(*real) : state::decode_integer(cell);
}

/// `get_row(row_index)` returns the row of a term; empty if it is missing.
template <typename RowGetter>
bool does_share_hold(const program::GuardShare& share, RowGetter get_row) {
  WideInteger sum = share.constant;
  for (const program::ShareTerm& term : share.terms) {
    const ByteView row = get_row(term.row_index);
    const std::optional<std::int64_t> value =
        term.coefficient != 0 ? read_number(row, term.column) : 0;
    if (row.empty() || !value) {
      return false;
    }
    sum += WideInteger{term.coefficient} * *value;
  }
  return sum >= 0;
}

/// Whether a guard on the row of `intent` alone fails if that is `row`.
bool has_failing_guard(const Intent& intent, ByteView row) {
  const PreparedAttempt& owner = *intent.owner;
  const auto is_own_term = [&](const program::ShareTerm& term) {
    return &owner.intents[term.row_index] == &intent;
  };
  return !owner.is_promised && std::ranges::any_of(owner.guards, [&](const auto& share) {
    return share.kind == program::ShareKind::kSpeculativeDecisive &&
           std::ranges::all_of(share.terms, is_own_term) &&
           !does_share_hold(share, [&](std::uint32_t) { return row; });
  });
}

/// Returns the row of `own` after its other intents, without those whose guards then fail.
Bytes predict_row(const Intent& own) {
  ByteView row = own.row->get_latest_row();
  std::array<ByteWriter, 2> scratch;
  std::size_t write_count = 0;
  for (const RowIntents::Entry& entry : list_intents(*own.row)) {
    const Intent& other = *entry.intent;
    if (&other != &own && other.operation.kind &&
        (entry.is_committed || !has_failing_guard(other, row))) {
      row = state::apply_operation(row, other.operation, scratch[write_count++ % 2]);
    }
  }
  return Bytes(row);
}

}  // namespace

bool is_predicted_to_hold(const PreparedAttempt& attempt, const program::GuardShare& share) {
  Bytes row;
  return does_share_hold(share, [&](std::uint32_t row_index) -> ByteView {
    return row = predict_row(attempt.intents[row_index]);
  });
}

std::vector<program::CellValue> list_speculated_cells(const PreparedAttempt& attempt) {
  std::vector<std::pair<std::uint32_t, program::ColumnIndex>> terms;
  for (const program::GuardShare& share : attempt.guards) {
    for (const program::ShareTerm& term : share.terms) {
      if (share.is_speculative()) {
        terms.emplace_back(term.row_index,
                           term.coefficient == 0 ? program::kExistenceColumn : term.column);
      }
    }
  }
  std::ranges::sort(terms);
  terms.erase(std::ranges::unique(terms).begin(), terms.end());
  std::vector<program::CellValue> cells;
  Bytes row;
  for (const auto& [row_index, column] : terms) {
    const Intent& intent = attempt.intents[row_index];
    if (cells.empty() || cells.back().key != intent.operation.key) {
      row = predict_row(intent);
    }
    program::CellValue& cell =
        cells.emplace_back(program::CellValue{program::Key(intent.operation.key), column});
    if (column != program::kExistenceColumn) {
      cell.value = read_number(row, column);
    } else if (!row.empty()) {
      cell.value = 1;
    }
  }
  return cells;
}

}  // namespace firmdb::participant
