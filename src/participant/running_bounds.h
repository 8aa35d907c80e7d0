// Running sums over a row's intents, with which a vote far from a bound takes constant time:
// journal/running-bounds.md. They only widen, so an outcome needs no update. When they no longer
// prove a vote safe, RowBounds decides it exactly and they start again from the row.
#pragma once

#include "participant/double_additions.h"
#include "participant/prepared_vote.h"
#include "state/row_edit.h"

namespace firmdb::participant {

class RunningBounds {
 public:
  /// Returns true if `attempt`, whose intents are in the index, can promise all its shares, and its
  /// writes can neither break a promise, overflow nor exceed the size limit. After false, the
  /// bounds of its rows start again.
  static bool try_admit_attempt(PreparedAttempt& attempt);

 private:
  struct Column {
    program::ColumnIndex index = 0;
    /// The column stays within these under every outcome and order of the intents. For a double,
    /// they are ranks, and exclude the `double_additions`.
    std::int64_t low = 0;
    std::int64_t high = 0;
    /// The sums of the negative and of the positive additions.
    std::int64_t subtracted = 0;
    std::int64_t added = 0;
    /// What the promises and the column's type require.
    std::int64_t min = std::numeric_limits<std::int64_t>::min();
    std::int64_t max = std::numeric_limits<std::int64_t>::max();
    /// Set for a double.
    std::unique_ptr<DoubleAdditions> double_additions;

    bool add_assignment(const state::EncodedAssignment& assignment);
    bool add_double_assignment(const state::EncodedAssignment& assignment);
    [[nodiscard]] bool is_within_limits() const;
  };

  static RunningBounds& get_bounds(const Intent& intent);
  static void reset_bounds(const PreparedAttempt& attempt);

  // `added` is the new attempt's intent on this row, which these do not count. They return false
  // or nullptr if they cannot prove safety.
  bool restart(const Intent& added);
  Column* track_column(program::ColumnIndex index, const Intent& added);
  bool require_term(const program::ShareTerm& term, std::int64_t constant, const Intent& added);
  bool add_operation(const Intent& added);

  /// The columns that an intent adds an integer to or a promise depends on.
  absl::InlinedVector<Column, 1> columns_;
  /// Bounds the row's size as program::kMaxRowBytes counts it. 0: the bounds must start again.
  std::size_t max_bytes_ = 0;
  /// An intent puts or deletes the row.
  bool has_replacement_ = false;
};

}  // namespace firmdb::participant
