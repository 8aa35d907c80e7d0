// Generates the rows of firmdb_rules, firmdb_locks and firmdb_transactions from a leader's state.
#pragma once

#include "participant/lock_table.h"
#include "program/catalog.h"
#include "site/leader_context.h"

namespace firmdb::shard {

/// firmdb_locks shows at most this many rows a site, and firmdb_transactions this many of the
/// newest outcomes. A lookup by id finds any retained outcome.
inline constexpr std::size_t kMaxSystemRows = 200;

std::vector<program::StoredRow> read_system_table(const site::LeaderContext& context,
                                                  const program::Catalog& catalog,
                                                  const participant::LockTable& locks,
                                                  const program::KeyRange& range);

}  // namespace firmdb::shard
