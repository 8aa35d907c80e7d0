// Finds the writes that change what a rule on a reading table sees: docs/signals.md#settings.
#pragma once

#include "program/write_set.h"
#include "state/attempt.h"

namespace firmdb::txn {

/// The shards other than `home` at which `writes` changes a setting or retires a sensor.
state::ShardList list_input_shards(const program::Catalog& catalog, const program::WriteSet& writes,
                                   ShardId home);

}  // namespace firmdb::txn
