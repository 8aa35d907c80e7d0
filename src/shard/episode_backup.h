// Converts a site's episodes and delayed steps to and from the rows of a backup, so that no rule
// acts again on a condition that has lasted since before it. docs/formats/backup.md has the rows.
#pragma once

#include "shard/client_link.h"
#include "site/leader_context.h"

namespace firmdb::shard {

/// False for an episode without effect, which can simply start again.
bool needs_saving(const program::Rule& rule, const state::Episode& episode, ClusterVersion version);
/// Returns the row of protocol::kEpisodeTable for an `episode` of `sensor`, a key of `table`.
/// `step_offset` is that of the episode's steady times.
Row make_episode_row(const state::ShardState& state, const program::Table& table, ByteView sensor,
                     const state::Episode& episode, Duration step_offset);
/// Returns the row of protocol::kStepTable for a `firing` that `site` has. Its times are in the
/// site time of `step_offset`.
Row make_firing_row(SiteId site, const state::Firing& firing, Duration step_offset);
/// Returns nullopt unless `row` is a well-formed row of protocol::kStepTable.
std::optional<state::Description> decode_step(const Row& row);

/// Returns nullopt unless `row` is a well-formed row of protocol::kEpisodeTable for a table of
/// `catalog`.
std::optional<state::RestoredEpisodeRecord> make_episode_record(const site::LeaderContext& context,
                                                                const program::Catalog& catalog,
                                                                const Row& row);

/// Answers a Scan of protocol::kEpisodeTable with the episodes that had started by the scan's
/// timestamp, without their later writes. A Scan of protocol::kStepTable returns the present steps.
void scan_episodes(site::LeaderContext& context, ClientLink& link, const Caller& caller,
                   const protocol::Scan& request);

}  // namespace firmdb::shard
