// Saves a site's episodes in a backup, and restores them, so that no rule acts again on a condition
// that has lasted since before the backup. Also saves its pending delayed steps, and cancels them
// at the restore: the saved cluster may have run them. docs/formats/backup.md has the rows.
#pragma once

#include "shard/client_link.h"
#include "site/leader_context.h"
#include "txn/firing_factory.h"

namespace firmdb::shard {

/// Answers a Scan of protocol::kEpisodeTable. Episodes have no versions, so it returns the present
/// state of those that had started by the scan's timestamp. A Scan of protocol::kStepTable returns
/// the present steps.
void scan_episodes(site::LeaderContext& context, ClientLink& link, const Caller& caller,
                   const protocol::Scan& request);

void restore_episodes(site::LeaderContext& context, txn::FiringFactory& firings, ClientLink& link,
                      const Caller& caller, const protocol::RestoreEpisodes& request);

}  // namespace firmdb::shard
