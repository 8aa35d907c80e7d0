// Updates episodes as format 2 does, so that its snapshots and its log give the same state. There,
// every commit counts as a write, and a firing with another home counts as committed at once.
#pragma once

#include <absl/functional/function_ref.h>

#include "migration/conversion.h"

namespace firmdb::migration {

void replay_episode_record(state::ShardState& shard, const format2::EpisodeRecord& record);
void replay_firing(state::ShardState& shard, const format2::Firing& record);

/// Calls `finish`, which must apply the outcome of transaction `id` with the given observer, and
/// replaces its effect on the transaction's episode.
void replay_outcome(state::ShardState& shard, const TransactionId& id, bool is_committed,
                    absl::FunctionRef<void(state::StateObserver&)> finish);

/// If `firing` is a root that repeats to retry a child, gives its episode a failure. Format 2
/// clears that when the root fires, and sets it again if the root fails; the engine does neither.
void mark_pending_retry(state::ShardState& shard, const state::Firing& firing);

}  // namespace firmdb::migration
