// Divides the writes among a row's intents into those with a known effect and the rest.
#pragma once

#include "state/intent_store.h"

namespace firmdb::participant {

struct Reader {
  state::AttemptId attempt;
  state::SerialPosition position;

  /// A reader that follows every writer at `timestamp`.
  static Reader make_snapshot(const state::AttemptId& attempt, Timestamp timestamp) {
    return {attempt, {timestamp, {~std::uint64_t{0}, ~std::uint64_t{0}}}};
  }

  /// Whether `writer` precedes this reader if it commits at its earliest position.
  [[nodiscard]] bool may_follow(const state::PreparedAttempt& writer) const {
    const state::AttemptHeader& header = writer.vote.header;
    return header.id != attempt && !header.is_child_of(attempt) &&
           writer.get_earliest_position() < position;
  }
};

struct PendingWrites {
  /// Committed, and in serial order. They precede all of `uncertain`.
  absl::InlinedVector<state::Intent, 16> exact;
  /// Undecided, or committed after an intent that is.
  absl::InlinedVector<state::Intent, 16> uncertain;
};

/// Lists the writes that may precede `reader`. Without a reader it lists all, and the exact ones
/// precede every undecided intent, including those that only guard the row.
PendingWrites list_pending_writes(const state::RowEntry& row, const std::optional<Reader>& reader);

}  // namespace firmdb::participant
