// Overlaps the cache misses of applying a batch of log records.
#pragma once

#include <span>

#include "state/shard_state.h"

namespace firmdb::state {

void prefetch_records(const ShardState& state, std::span<const Record> records,
                      StateObserver& observer);

}  // namespace firmdb::state
