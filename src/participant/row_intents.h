// The intents of one row, which its leader attaches to it.
#pragma once

#include "participant/prepared_vote.h"
#include "participant/running_bounds.h"
#include "participant/used_columns.h"

namespace firmdb::participant {

struct RowIntents : state::RowOverlay {
  struct Entry {
    Intent* intent = nullptr;
    /// Copies of the owner's, which save cache misses.
    Timestamp timestamp{};
    WallTime deadline;
    Criticality criticality = 0;
    bool is_committed = false;
    bool is_write = false;
  };

  /// Undecided intents, and committed ones that are not applied, by their earliest position.
  absl::InlinedVector<Entry, 2> entries;
  /// The number of leading entries whose ApplyRecord is appended.
  std::uint32_t scheduled_count = 0;
  /// Its next entry is committed, and waits for space in an ApplyRecord.
  bool is_deferred = false;
  /// Its queue and its position in DeferredRows, while `is_deferred` is set.
  Criticality deferred_criticality = 0;
  std::uint32_t deferred_position = 0;
  /// For VersionBudget: the largest of the row and of the payloads since it has had intents.
  std::size_t max_row_bytes = 0;
  /// When DelayedWriteMonitor examines the row next.
  MonotonicTime check_at = MonotonicTime::max();
  RunningBounds bounds;
};

inline std::span<const RowIntents::Entry> list_intents(const state::RowEntry& row) {
  if (row.overlay == nullptr) {
    return {};
  }
  return static_cast<const RowIntents*>(row.overlay)->entries;
}

struct Reader {
  TransactionId transaction;
  SerialPosition position;
  /// It ignores the updates that assign none of these.
  program::ColumnMask columns = program::kAllColumns;

  /// A reader that follows every writer at `timestamp`.
  static Reader make_snapshot(const TransactionId& transaction, Timestamp timestamp) {
    return {transaction, {timestamp, {~std::uint64_t{0}, ~std::uint64_t{0}}}};
  }

  /// Whether `writer` precedes this reader if it commits at its earliest position.
  [[nodiscard]] bool may_follow(const PreparedAttempt& writer) const {
    return writer.header.transaction != transaction && writer.header.parent != transaction &&
           writer.get_earliest_position() < position;
  }
};

/// Divides the writes among a row's intents into those with a known effect and the rest.
struct PendingWrites {
  /// Committed, and in serial order. They precede all of `uncertain`.
  absl::InlinedVector<const Intent*, 16> exact;
  /// Undecided, or committed after an intent that is.
  absl::InlinedVector<const Intent*, 16> uncertain;
};

/// Lists the writes that may precede `reader`. Without a reader it lists all, and the exact ones
/// precede every undecided intent, including those that only guard the row.
PendingWrites list_pending_writes(const state::RowEntry& row, const std::optional<Reader>& reader);

}  // namespace firmdb::participant
