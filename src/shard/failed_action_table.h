// Generates firmdb_failed_actions: the keys of episodes that have failed, or whose result is
// unknown.
#pragma once

#include "shard/table_source.h"

namespace firmdb::shard {

participant::SystemScan::Generator make_failed_action_generator(const TableSource& source);

}  // namespace firmdb::shard
