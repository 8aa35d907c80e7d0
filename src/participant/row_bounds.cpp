#include "participant/row_bounds.h"

#include "program/double_rank.h"
#include "program/execution_limits.h"

namespace firmdb::participant {
namespace {

using program::AssignmentKind;
using program::WriteKind;
using state::AssignmentView;

constexpr std::size_t kMaxUncertainAttempts = 64;

/// Returns the largest value of an addition's type, or nullopt for any other assignment.
std::optional<std::int64_t> get_addition_limit(const AssignmentView& assignment) {
  if (!std::holds_alternative<std::int64_t>(assignment.operand)) {
    return std::nullopt;
  }
  switch (assignment.kind) {
    case AssignmentKind::kAdd16:
      return std::numeric_limits<std::int16_t>::max();
    case AssignmentKind::kAdd32:
      return std::numeric_limits<std::int32_t>::max();
    case AssignmentKind::kAdd64:
      return std::numeric_limits<std::int64_t>::max();
    default:
      return std::nullopt;
  }
}

/// Widens `interval` by an addition that may happen, or with `sign` -1 undoes that.
void widen_interval(Interval& interval, const AssignmentView& addition, int sign) {
  const WideInteger amount = std::get<std::int64_t>(addition.operand);
  (amount < 0 ? interval.low : interval.high) += sign * amount;
}

/// Returns nullptr unless `assignment` adds a double.
const double* find_double_addend(const AssignmentView& assignment) {
  return assignment.kind == AssignmentKind::kAddDouble ? std::get_if<double>(&assignment.operand)
                                                       : nullptr;
}

}  // namespace

std::optional<std::int64_t> RowBounds::Column::read_number(const state::ValueView& value) {
  if (const auto* real = std::get_if<double>(&value)) {
    is_double = true;
    return program::to_rank(*real);
  }
  const auto* integer = std::get_if<std::int64_t>(&value);
  return integer != nullptr ? std::optional(*integer) : std::nullopt;
}

RowBounds::Column& RowBounds::get_column(program::ColumnIndex index) {
  while (index >= columns_.size()) {
    columns_.emplace_back();
  }
  return columns_[index];
}

void RowBounds::add_stored_value(program::ColumnIndex index, const state::ValueView& value) {
  Column& column = get_column(index);
  if (const std::optional<std::int64_t> number = column.read_number(value)) {
    column.lowest_stored = std::min(column.lowest_stored, *number);
    column.highest_stored = std::max(column.highest_stored, *number);
  } else {
    column.may_be_null = true;
  }
  if (const auto* text = std::get_if<ByteView>(&value)) {
    column.max_text_bytes = std::max(column.max_text_bytes, text->size());
  }
}

void RowBounds::add_defaults(const state::RowPadding& padding) {
  state::visit_encoded<state::ValueView>(padding.defaults, [&](auto index, const auto& value) {
    Column& column = get_column(padding.first_column + index);
    if (const std::optional<std::int64_t> number = column.read_number(value)) {
      column.default_value = number;
    }
  });
}

Interval RowBounds::get_stored_interval(std::size_t index) const {
  const Column& column = columns_[index];
  if (index < min_value_count_ || !column.default_value) {
    return {column.lowest_stored, column.highest_stored};
  }
  return {std::min(column.lowest_stored, *column.default_value),
          std::max(column.highest_stored, *column.default_value)};
}

void RowBounds::add_stored_row(ByteView row) {
  if (!row.empty()) {
    min_value_count_ = std::min<std::size_t>(min_value_count_, ByteReader(row).read_varint());
  }
  state::visit_encoded<state::ValueView>(
      row, [&](program::ColumnIndex index, const auto& value) { add_stored_value(index, value); });
}

void RowBounds::reset(ByteView row) {
  columns_.clear();
  min_value_count_ = SIZE_MAX;
  may_be_absent_ = row.empty();
  add_stored_row(row);
}

void RowBounds::add_operation(const state::RowOperation& operation) {
  if (operation.kind == WriteKind::kDelete) {
    may_be_absent_ = true;
  } else if (operation.has_whole_row()) {
    add_stored_row(operation.payload);
  } else if (operation.kind == WriteKind::kUpdate) {
    state::visit_encoded<AssignmentView>(operation.payload, [&](auto, const auto& assignment) {
      if (const std::optional<std::int64_t> limit = get_addition_limit(assignment)) {
        Column& column = get_column(assignment.column);
        column.type_max = *limit;
        widen_interval(column.additions, assignment, 1);
      } else if (const double* addend = find_double_addend(assignment)) {
        get_column(assignment.column).double_additions.add_addend(*addend);
      } else {
        add_stored_value(assignment.column, assignment.operand);
      }
    });
    add_defaults(state::read_row_padding(operation.payload));
  }
}

bool RowBounds::may_overflow() const {
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const Column& column = columns_[index];
    const Interval stored = get_stored_interval(index);
    if (stored.low <= stored.high && (stored.high + column.additions.high > column.type_max ||
                                      stored.low + column.additions.low < -column.type_max - 1)) {
      return true;
    }
  }
  return false;
}

bool RowBounds::may_exceed_size_limit() const {
  std::size_t byte_count = 0;
  for (const Column& column : columns_) {
    byte_count += program::kBytesPerColumn + column.max_text_bytes;
  }
  return byte_count > program::kMaxRowBytes;
}

std::optional<Interval> RowBounds::get_interval(program::ColumnIndex column,
                                                const state::RowOperation* excluded) const {
  if (may_be_absent_ || column >= columns_.size()) {
    return std::nullopt;
  }
  const Column& bounds = columns_[column];
  const Interval stored = get_stored_interval(column);
  if (bounds.may_be_null || stored.low > stored.high ||
      (column >= min_value_count_ && !bounds.default_value)) {
    return std::nullopt;
  }
  Interval interval{stored.low + bounds.additions.low, stored.high + bounds.additions.high};
  DoubleAdditions double_additions = bounds.double_additions;
  if (excluded != nullptr && excluded->kind == WriteKind::kUpdate) {
    state::visit_encoded<AssignmentView>(excluded->payload, [&](auto, const auto& assignment) {
      if (assignment.column == column && get_addition_limit(assignment)) {
        widen_interval(interval, assignment, -1);
      } else if (const double* addend = find_double_addend(assignment);
                 addend != nullptr && assignment.column == column) {
        double_additions.exclude_addend(*addend);
      }
    });
  }
  if (bounds.is_double) {
    return Interval{double_additions.compute_lowest_rank(static_cast<std::int64_t>(stored.low)),
                    double_additions.compute_highest_rank(static_cast<std::int64_t>(stored.high))};
  }
  return interval;
}

void GuardEvaluator::begin(const std::optional<Reader>& reader) {
  reader_ = reader;
  uncertain_attempts_.clear();
  uncertain_keys_.clear();
  next_cache_index_ = 0;
  for (CachedBounds& cached : cache_) {
    cached.row = nullptr;
  }
}

ByteView GuardEvaluator::apply_exact_writes(const state::RowEntry& row,
                                            const PendingWrites& writes) {
  ByteView result = row.get_latest_row();
  for (std::size_t index = 0; index < writes.exact.size(); ++index) {
    result = state::apply_operation(result, writes.exact[index]->operation, scratch_[index % 2]);
  }
  return result;
}

void GuardEvaluator::compute_bounds(const state::RowEntry& row, RowBounds& bounds) {
  for (const RowIntents::Entry& entry : list_intents(row)) {
    prefetch_object(*entry.intent);
  }
  for (const RowIntents::Entry& entry : list_intents(row)) {
    prefetch_object(*entry.intent->owner);
    prefetch_elements(entry.intent->operation.payload);
  }
  const PendingWrites writes = list_pending_writes(row, reader_);
  bounds.reset(apply_exact_writes(row, writes));
  for (const Intent* intent : writes.uncertain) {
    bounds.add_operation(intent->operation);
    if (reader_ && intent->owner->is_undecided() &&
        uncertain_attempts_.size() < kMaxUncertainAttempts) {
      uncertain_attempts_.push_back(&intent->owner->header);
      uncertain_keys_.push_back(intent->operation.key);
    }
  }
}

const RowBounds& GuardEvaluator::get_bounds(const state::RowEntry& row) {
  auto* cached = std::ranges::find(cache_, &row, &CachedBounds::row);
  if (cached == cache_.end()) {
    cached = &cache_[next_cache_index_++ % cache_.size()];
    cached->row = &row;
    compute_bounds(row, cached->bounds);
  }
  return cached->bounds;
}

std::optional<Interval> GuardEvaluator::evaluate_share(const PreparedAttempt& owner,
                                                       const program::GuardShare& share) {
  Interval sum{share.constant, share.constant};
  for (const program::ShareTerm& term : share.terms) {
    const RowBounds& bounds = get_bounds(*owner.intents[term.row_index].row);
    if (term.coefficient == 0 && !bounds.may_be_absent()) {
      continue;
    }
    const std::optional<Interval> value = bounds.get_interval(
        term.column, reader_ ? nullptr : &owner.intents[term.row_index].operation);
    if (!value) {
      return std::nullopt;
    }
    sum.low += term.coefficient * (term.coefficient > 0 ? value->low : value->high);
    sum.high += term.coefficient * (term.coefficient > 0 ? value->high : value->low);
    if (bounds.is_double(term.column)) {
      // The difference of two ranks can exceed 64 bits. As the guard's only term, it has no other
      // use than its sign.
      sum = {std::clamp<WideInteger>(sum.low, -1, 0), std::clamp<WideInteger>(sum.high, -1, 0)};
    }
  }
  return sum;
}

bool GuardEvaluator::are_shares_safe(const PreparedAttempt& owner) {
  return std::ranges::all_of(owner.guards, [&](const program::GuardShare& share) {
    const std::optional<Interval> value = evaluate_share(owner, share);
    return value && value->low >= 0;
  });
}

}  // namespace firmdb::participant
