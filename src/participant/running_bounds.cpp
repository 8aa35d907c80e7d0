#include "participant/running_bounds.h"

#include "participant/row_intents.h"
#include "program/double_rank.h"
#include "program/execution_limits.h"

namespace firmdb::participant {
namespace {

using program::AssignmentKind;
using program::WriteKind;

/// Returns false as soon as `visit(const state::EncodedAssignment&)` does.
template <typename Visitor>
bool visit_assignments(const state::RowOperation& operation, Visitor visit) {
  if (operation.kind != WriteKind::kUpdate) {
    return true;
  }
  ByteReader reader(operation.payload);
  for (std::uint64_t count = reader.read_varint(); count > 0; --count) {
    if (const state::EncodedAssignment assignment = state::read_assignment(reader);
        reader.has_failed() || !visit(assignment)) {
      return false;
    }
  }
  return true;
}

std::size_t bound_row_bytes(ByteView row) {
  const std::uint64_t column_count =
      std::min<std::uint64_t>(ByteReader(row).read_varint(), row.size());
  return row.size() + (column_count * program::kBytesPerColumn);
}

std::size_t bound_growth(const state::RowOperation& operation) {
  return operation.has_whole_row() ? bound_row_bytes(operation.payload) : operation.payload.size();
}

/// Calls `visit(intent, term, constant)` for each term of the attempt's shares, until it returns
/// false. A share holds if each of its terms does with its part of the share's constant.
template <typename Visitor>
bool visit_terms(const PreparedAttempt& attempt, Visitor visit) {
  for (const program::GuardShare& share : attempt.guards) {
    const std::int64_t term_count = std::ssize(share.terms);
    std::int64_t remainder = term_count == 1 ? 0 : share.constant % term_count;
    const std::int64_t part = term_count == 1 ? share.constant : share.constant / term_count;
    for (const program::ShareTerm& term : share.terms) {
      if (!visit(attempt.intents[term.row_index], term, part + std::exchange(remainder, 0))) {
        return false;
      }
    }
  }
  return true;
}

bool has_single_terms(const PreparedAttempt& attempt) {
  return std::ranges::all_of(
      attempt.guards, [](const program::GuardShare& share) { return share.terms.size() == 1; });
}

bool can_promise_by_terms(const PreparedAttempt& attempt) {
  return attempt.is_promised_by_terms || has_single_terms(attempt);
}

}  // namespace

bool RunningBounds::Column::is_within_limits() const {
  return double_additions ? double_additions->compute_lowest_rank(low) >= min &&
                                double_additions->compute_highest_rank(high) <= max
                          : low >= min && high <= max;
}

bool RunningBounds::Column::add_double_assignment(const state::EncodedAssignment& assignment) {
  const std::optional<double> operand = state::decode_double(assignment.operand);
  if (operand && assignment.kind == AssignmentKind::kAddDouble) {
    double_additions->add_addend(*operand);
  } else if (operand) {
    low = std::min(low, program::to_rank(*operand));
    high = std::max(high, program::to_rank(*operand));
  }
  return operand.has_value();
}

bool RunningBounds::Column::add_assignment(const state::EncodedAssignment& assignment) {
  const AssignmentKind kind = assignment.kind;
  const std::optional<std::int64_t> operand = state::decode_integer(assignment.operand);
  if (!operand || double_additions) {
    return double_additions && add_double_assignment(assignment);
  }
  if (!assignment.is_integer_addition()) {
    // The column may take this value, and then any of the additions.
    std::int64_t lowest = 0;
    std::int64_t highest = 0;
    if (__builtin_add_overflow(*operand, subtracted, &lowest) ||
        __builtin_add_overflow(*operand, added, &highest)) {
      return false;
    }
    low = std::min(low, lowest);
    high = std::max(high, highest);
    return true;
  }
  if (kind != AssignmentKind::kAdd64) {
    const std::int64_t type_max = kind == AssignmentKind::kAdd16 ? INT16_MAX : INT32_MAX;
    min = std::max(min, -type_max - 1);
    max = std::min(max, type_max);
  }
  std::int64_t& sum = *operand < 0 ? subtracted : added;
  std::int64_t& bound = *operand < 0 ? low : high;
  return !__builtin_add_overflow(sum, *operand, &sum) &&
         !__builtin_add_overflow(bound, *operand, &bound);
}

RunningBounds& RunningBounds::get_bounds(const Intent& intent) {
  return intent.row_intents->bounds;
}

RunningBounds::Column* RunningBounds::track_column(program::ColumnIndex index,
                                                   const Intent& added) {
  if (Column* column = std::ranges::find(columns_, index, &Column::index);
      column != columns_.end()) {
    return column;
  }
  const ByteView cell = state::read_cell(added.row->get_latest_row(), index);
  const std::optional<double> real = state::decode_double(cell);
  const std::optional<std::int64_t> value =
      real ? program::to_rank(*real) : state::decode_integer(cell);
  if (!value || has_replacement_) {
    return nullptr;
  }
  Column& column = columns_.emplace_back(Column{index, *value, *value});
  if (real) {
    column.double_additions = std::make_unique<DoubleAdditions>();
  }
  const auto add_to_column = [&](const state::EncodedAssignment& assignment) {
    return assignment.column != index || column.add_assignment(assignment);
  };
  for (const RowIntents::Entry& entry : list_intents(*added.row)) {
    prefetch_object(*entry.intent);
  }
  for (const RowIntents::Entry& entry : list_intents(*added.row)) {
    if (entry.intent != &added && !visit_assignments(entry.intent->operation, add_to_column)) {
      return nullptr;
    }
  }
  return &column;
}

bool RunningBounds::require_term(const program::ShareTerm& term, std::int64_t constant,
                                 const Intent& added) {
  if (term.coefficient == 0) {
    return constant >= 0 && !has_replacement_ && !added.row->row.empty();
  }
  Column* column = track_column(term.column, added);
  if (column == nullptr || constant == std::numeric_limits<std::int64_t>::min()) {
    return false;
  }
  // coefficient * value + constant >= 0. The quotient is rounded down.
  const std::int64_t divisor = std::abs(std::int64_t{term.coefficient});
  const std::int64_t limit =
      divisor == 1 ? constant : (constant / divisor) - (constant % divisor < 0 ? 1 : 0);
  if (term.coefficient > 0) {
    column->min = std::max(column->min, -limit);
  } else {
    column->max = std::min(column->max, limit);
  }
  return true;
}

bool RunningBounds::restart(const Intent& added) {
  columns_.erase(columns_.begin(), columns_.end());
  has_replacement_ = false;
  max_bytes_ = 1 + bound_row_bytes(added.row->get_latest_row());
  const std::span<const RowIntents::Entry> entries = list_intents(*added.row);
  for (const RowIntents::Entry& entry : entries) {
    if (const Intent* const intent = entry.intent; intent != &added) {
      max_bytes_ += bound_growth(intent->operation);
      has_replacement_ |= intent->operation.kind > WriteKind::kUpdate;
    }
  }
  const auto track_addition = [&](const state::EncodedAssignment& assignment) {
    return !assignment.is_integer_addition() || track_column(assignment.column, added) != nullptr;
  };
  const auto require_own_term = [&](const Intent& intent, const auto& term, std::int64_t constant) {
    return intent.row != added.row || require_term(term, constant, added);
  };
  return std::ranges::all_of(entries, [&](const RowIntents::Entry& entry) {
    const PreparedAttempt& owner = *entry.intent->owner;
    return entry.intent == &added ||
           (visit_assignments(entry.intent->operation, track_addition) &&
            (!owner.is_promised ||
             (can_promise_by_terms(owner) && visit_terms(owner, require_own_term))));
  });
}

bool RunningBounds::add_operation(const Intent& added) {
  const state::RowOperation& operation = added.operation;
  max_bytes_ += bound_growth(operation);
  if (operation.kind > WriteKind::kUpdate) {
    has_replacement_ = true;
    // Another intent may have promised that the row exists.
    if (!columns_.empty() ||
        (operation.kind == WriteKind::kDelete && list_intents(*added.row).size() > 1)) {
      return false;
    }
  }
  const auto add_to_column = [&](const state::EncodedAssignment& assignment) {
    if (!assignment.is_integer_addition() &&
        std::ranges::count(columns_, assignment.column, &Column::index) == 0) {
      return true;
    }
    Column* column = track_column(assignment.column, added);
    return column != nullptr && column->add_assignment(assignment);
  };
  return visit_assignments(operation, add_to_column) && max_bytes_ <= program::kMaxRowBytes &&
         std::ranges::all_of(columns_, &Column::is_within_limits);
}

bool RunningBounds::try_admit_attempt(PreparedAttempt& attempt) {
  const auto prepare_row = [](const Intent& intent) {
    RunningBounds& bounds = get_bounds(intent);
    // The sum also counts the writes that have ended, so it reaches the limit on any busy row.
    const bool is_usable =
        bounds.max_bytes_ > 0 &&
        bounds.max_bytes_ + bound_growth(intent.operation) <= program::kMaxRowBytes;
    return is_usable || bounds.restart(intent);
  };
  const auto require = [](const Intent& intent, const auto& term, std::int64_t constant) {
    return get_bounds(intent).require_term(term, constant, intent);
  };
  const auto add_write = [](const Intent& intent) {
    return get_bounds(intent).add_operation(intent);
  };
  if (std::ranges::all_of(attempt.intents, prepare_row) && visit_terms(attempt, require) &&
      std::ranges::all_of(attempt.intents, add_write)) {
    attempt.is_promised_by_terms = !has_single_terms(attempt);
    return true;
  }
  // Invariant: a term may use its part only while the share's other terms keep theirs. The exact
  // vote that follows keeps only their sum.
  reset_bounds(attempt);
  for (const Intent& intent : attempt.intents) {
    for (const RowIntents::Entry& entry : intent.row_intents->entries) {
      if (std::exchange(entry.intent->owner->is_promised_by_terms, false)) {
        reset_bounds(*entry.intent->owner);
      }
    }
  }
  return false;
}

void RunningBounds::reset_bounds(const PreparedAttempt& attempt) {
  for (const Intent& intent : attempt.intents) {
    if (intent.row != nullptr) {
      get_bounds(intent).max_bytes_ = 0;
    }
  }
}

}  // namespace firmdb::participant
