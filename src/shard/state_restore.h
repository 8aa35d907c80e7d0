// Loads what a restore or a recovery brings besides the durable rows:
// docs/site-recovery.md#what-a-site-keeps.
#pragma once

#include "shard/client_link.h"
#include "site/leader_context.h"
#include "txn/firing_factory.h"

namespace firmdb::shard {

/// Loads the episodes and the sensors of a backup, and cancels its steps.
void restore_episodes(site::LeaderContext& context, txn::FiringFactory& firings, ClientLink& link,
                      const Caller& caller, const protocol::RestoreEpisodes& request);

/// The same for state::RestoreStep::rows. It ignores a row that does not fit `catalog`.
void load_recovered_rows(site::LeaderContext& context, const program::Catalog& catalog,
                         std::span<const Row> rows);

/// Makes each range of a table's history that starts before the present time fail.
void discard_histories(site::LeaderContext& context, const program::Catalog& catalog);

/// Counts the timer rules whose `is_enabled` has that value as fired at `time`.
void skip_timer_periods(site::LeaderContext& context, const program::Catalog& catalog,
                        WallTime time, bool is_enabled);

}  // namespace firmdb::shard
