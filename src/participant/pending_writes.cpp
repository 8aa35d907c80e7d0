#include "participant/pending_writes.h"

namespace firmdb::participant {
namespace {

state::SerialPosition get_position(const state::Intent& intent) {
  return intent.owner->get_earliest_position();
}

}  // namespace

PendingWrites list_pending_writes(const state::RowEntry& row, const std::optional<Reader>& reader) {
  PendingWrites writes;
  std::optional<state::SerialPosition> first_undecided;
  for (const state::Intent& intent : row.intents) {
    const state::Resolution resolution = intent.owner->get_resolution();
    if (resolution == state::Resolution::kAborted ||
        (reader && !reader->may_follow(*intent.owner)) || (reader && !intent.operation->kind)) {
      continue;
    }
    const bool is_undecided = resolution == state::Resolution::kUndecided;
    if (is_undecided && (!first_undecided || get_position(intent) < *first_undecided)) {
      first_undecided = get_position(intent);
    }
    if (intent.operation->kind) {
      (is_undecided ? writes.uncertain : writes.exact).push_back(intent);
    }
  }
  // The order of `row.intents` reflects only the logged commit timestamps.
  std::ranges::sort(writes.exact, {}, get_position);
  while (first_undecided && !writes.exact.empty() &&
         get_position(writes.exact.back()) >= *first_undecided) {
    writes.uncertain.push_back(writes.exact.back());
    writes.exact.pop_back();
  }
  return writes;
}

}  // namespace firmdb::participant
