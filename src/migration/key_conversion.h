// Converts the firings and episodes of data formats 2 to 4. A child's position becomes an unnamed
// key, which no later child has. So an episode that may have written starts no child again, and its
// leader reports those that have failed. Any other episode fires as usual.
#pragma once

#include "migration/format4_firings.h"

namespace firmdb::migration {

/// Empty for the root and for format4::kHandoffPosition.
Bytes make_unnamed_key(std::int32_t position);
/// Unlike EpisodeProgress::start_key(), it keeps a failure.
state::MemberResults& get_results(state::EpisodeProgress& progress, ByteView key);
/// Sets or clears the failure of a child whose position is unknown.
void set_unknown_failure(state::EpisodeProgress& progress, bool has_failed);

state::EpisodeLink convert_link(const format4::ExtendedLink& link, const TransactionId& id);
/// These two count no running member. See count_running_members().
state::EpisodeProgress convert_progress(const format4::Episode& episode);
state::Episode convert_episode(const format4::Episode& episode);
/// Call it after a snapshot, whose firings and episodes come in any order. It changes only
/// converted episodes.
void count_running_members(state::ShardState& shard);

/// Call it after each old record. An episode that has ended before the upgrade reports nothing,
/// whichever checkpoint the replica has started from.
void forget_ended_episodes(state::ShardState& shard);

}  // namespace firmdb::migration
