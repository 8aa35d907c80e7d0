// Reports how far each stored cursor is behind its stream, as metrics, warnings and
// firmdb_cursors.
#pragma once

#include "shard/table_source.h"

namespace firmdb::shard {

void describe_cursors(const site::LeaderContext& context, const program::Catalog& catalog,
                      protocol::StatusReply& status);
participant::SystemScan::Generator make_cursor_generator(const TableSource& source);

}  // namespace firmdb::shard
