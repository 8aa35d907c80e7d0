// Generates the rows of the system tables from a leader's state.
#pragma once

#include "participant/intent_index.h"
#include "participant/lock_table.h"
#include "participant/system_scan.h"
#include "program/catalog.h"
#include "shard/outcome_service.h"
#include "site/leader_context.h"

namespace firmdb::shard {

/// Returns a generator of at least the rows in `range`. It has the rules of `catalog`, the outcomes
/// that are retained now, and every lock that is held from its first call to its last. `context`
/// and the other references must outlive its calls.
participant::SystemScan::Generator make_system_generator(
    const site::LeaderContext& context, std::shared_ptr<const program::Catalog> catalog,
    const participant::LockTable& locks, participant::IntentIndex& intents,
    OutcomeService& outcomes, const program::KeyRange& range);

}  // namespace firmdb::shard
