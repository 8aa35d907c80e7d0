#include "participant/row_intents.h"

namespace firmdb::participant {

PendingWrites list_pending_writes(const state::RowEntry& row, const std::optional<Reader>& reader) {
  PendingWrites writes;
  bool follows_undecided = false;
  for (const RowIntents::Entry& entry : list_intents(row)) {
    const Intent* const intent = entry.intent;
    if (reader && entry.timestamp > reader->position.first) {
      break;
    }
    if (reader && (!intent->operation.kind || !reader->may_follow(*intent->owner))) {
      continue;
    }
    // Invariant: no assignment depends on another column, so the later writes are still exact.
    if (reader && reader->columns != program::kAllColumns &&
        (get_written_columns(intent->operation) & reader->columns) == 0) {
      continue;
    }
    follows_undecided = follows_undecided || !entry.is_committed;
    if (intent->operation.kind) {
      (follows_undecided ? writes.uncertain : writes.exact).push_back(intent);
    }
  }
  return writes;
}

}  // namespace firmdb::participant
