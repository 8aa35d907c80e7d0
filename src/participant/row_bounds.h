// The values that rows can take under every outcome and order of their undecided intents.
#pragma once

#include <array>
#include <limits>
#include <optional>

#include "participant/double_additions.h"
#include "participant/range_read.h"
#include "state/row_edit.h"

namespace firmdb::participant {

/// Holds any sum of a bounded number of 64-bit values times 32-bit coefficients.
__extension__ using WideInteger = __int128;

struct Interval {
  WideInteger low = 0;
  WideInteger high = 0;
};

/// A column ends as some value that was stored in it, plus a subset of the additions. A double is
/// represented by its rank, as in a guard.
class RowBounds {
 public:
  void reset(ByteView row);
  /// Accounts for a write that may or may not happen, before or after any other.
  void add_operation(const state::RowOperation& operation);

  [[nodiscard]] bool may_be_absent() const { return may_be_absent_; }
  [[nodiscard]] bool may_overflow() const;
  /// Compares with program::kMaxRowBytes. Exact if no operation was added.
  [[nodiscard]] bool may_exceed_size_limit() const;
  [[nodiscard]] bool is_double(program::ColumnIndex column) const {
    return columns_[column].is_double;
  }
  /// Returns nullopt if the column may hold no number. The additions of `excluded`, an added
  /// operation or nullptr, are left out.
  [[nodiscard]] std::optional<Interval> get_interval(program::ColumnIndex column,
                                                     const state::RowOperation* excluded) const;

 private:
  struct Column {
    Interval additions;
    DoubleAdditions double_additions;
    std::int64_t lowest_stored = std::numeric_limits<std::int64_t>::max();
    std::int64_t highest_stored = std::numeric_limits<std::int64_t>::min();
    std::int64_t type_max = std::numeric_limits<std::int64_t>::max();
    std::size_t max_text_bytes = 0;
    bool may_be_null = false;
    bool is_double = false;
    /// Of an added number column, if an update has supplied it and it is not NULL.
    std::optional<std::int64_t> default_value;

    /// Returns the integer or the rank of `value`, if it is a number. Sets `is_double`.
    std::optional<std::int64_t> read_number(const state::ValueView& value);
  };

  /// The values that the column may have before additions. `low` exceeds `high` if none is known.
  [[nodiscard]] Interval get_stored_interval(std::size_t index) const;

  Column& get_column(program::ColumnIndex index);
  void add_stored_value(program::ColumnIndex index, const state::ValueView& value);
  void add_stored_row(ByteView row);
  void add_defaults(const state::RowPadding& padding);

  std::vector<Column> columns_;
  bool may_be_absent_ = false;
  /// The row may lack the added columns from this index on.
  std::size_t min_value_count_ = SIZE_MAX;
};

/// Evaluates guard shares, reusing the bounds of the last few rows until the next begin call.
class GuardEvaluator {
 public:
  /// Bounds hold at every position that the shares' owners can take.
  void begin_for_any_position() { begin(std::nullopt); }
  /// Bounds hold at the position of `reader`, and are exact if get_uncertain_attempts() is empty.
  void begin_for_position(const Reader& reader) { begin(reader); }

  /// Returns nullopt if a row may be absent or a value NULL. `owner` must be undecided.
  std::optional<Interval> evaluate_share(const PreparedAttempt& owner,
                                         const program::GuardShare& share);
  bool are_shares_safe(const PreparedAttempt& owner);
  /// Valid until the next call.
  const RowBounds& get_bounds(const state::RowEntry& row);
  /// The row after PendingWrites::exact. Valid until the next call.
  ByteView compute_exact_row(const state::RowEntry& row) {
    return apply_exact_writes(row, list_pending_writes(row, reader_));
  }

  [[nodiscard]] const Blockers& get_uncertain_attempts() const { return uncertain_attempts_; }
  /// The row of each of those.
  [[nodiscard]] std::span<const ByteView> get_uncertain_keys() const { return uncertain_keys_; }

 private:
  struct CachedBounds {
    const state::RowEntry* row = nullptr;
    RowBounds bounds;
  };

  void begin(const std::optional<Reader>& reader);
  ByteView apply_exact_writes(const state::RowEntry& row, const PendingWrites& writes);
  void compute_bounds(const state::RowEntry& row, RowBounds& bounds);

  std::optional<Reader> reader_;
  std::array<CachedBounds, 4> cache_;
  std::size_t next_cache_index_ = 0;
  Blockers uncertain_attempts_;
  std::vector<ByteView> uncertain_keys_;
  /// Used alternately, because each write reads the result of the previous one.
  std::array<ByteWriter, 2> scratch_;
};

}  // namespace firmdb::participant
