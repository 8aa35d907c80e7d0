// What a recovery needs to know of the slots that have no logged outcome at a shard.
#pragma once

#include <span>

#include "state/attempt.h"

namespace firmdb::state {

struct ShardState;

struct OpenSlots {
  BlockHeader header;
  SlotMask slots = 0;
  /// True: the shard is their home, and has chosen no outcome. False: it has voted yes.
  bool is_at_home = false;
};

/// The yes votes without an outcome.
std::vector<OpenSlots> list_undecided_votes(ShardState& state);

/// True if the shard, as a participant, has the tombstone of `slot`.
bool is_resolved(ShardState& state, const AttemptId& slot);

/// The open slots that have one of `lost_shards` as a decider, or, at home, as a participant.
std::vector<OpenSlots> list_dependent_slots(ShardState& state,
                                            std::span<const ShardId> lost_shards);

/// True if the shard has voted on `block`, and fences have left it too few deciders for a ballot.
/// Invariant: only the recovery command then commits its slots (spec/site_recovery.pml).
bool is_orphaned(ShardState& state, const BlockId& block);

/// Applies the writes of all committed slots in their order. Only for a state without a log.
void apply_committed_writes(ShardState& state);

}  // namespace firmdb::state
