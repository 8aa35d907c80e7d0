// Applies log entries of format 2.
#pragma once

#include "migration/vote_replay.h"

namespace firmdb::migration {

/// Applies `entry` and returns the size of its records. `votes` must index `shard`.
std::optional<std::size_t> replay_entry(state::ShardState& shard, VoteReplay& votes,
                                        ByteView entry);

}  // namespace firmdb::migration
