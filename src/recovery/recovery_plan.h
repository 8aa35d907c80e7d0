// What a recovery derives from the shards' surveys. Each function throws std::runtime_error with
// the reason if the recovery is unsafe.
#pragma once

#include "recovery/site_recovery.h"

namespace firmdb::recovery {

/// The ClusterView::heard_terms value that `fence` was planned with.
state::Term get_heard_term(const state::ShardFence& fence);
/// The shards of the lost sites, or of the others.
std::vector<ShardId> select_shards(const RecoveryOptions& options, bool is_lost);
void check_lost_sites(const RecoveryOptions& options);
/// Returns a lost shard whose leader one of `survivors` hears.
std::optional<ShardId> find_heard_shard(const Surveys& survivors);

ClusterView make_cluster_view(const RecoveryOptions& options, std::span<const ShardId> lost_shards,
                              const Surveys& survivors);
/// Returns the fences of the interrupted recovery with the same `successors` and `source_name`, or
/// else new ones. `claimed_generation` is the highest that a successor is claimed for.
std::vector<state::ShardFence> plan_fences(const ClusterView& cluster, const Surveys& survivors,
                                           const Surveys& successors, std::string_view source_name,
                                           state::Generation claimed_generation = 0);
/// `survivors` must follow the settlement.
state::AdoptionRecord make_adoption(const Surveys& survivors);

}  // namespace firmdb::recovery
