// Which of a site's shards stores a row: journal/shards.md. The result depends only on the table's
// definition and the site's shard count, and neither can change. It decides where stored rows are,
// so it is part of the data format. Thread-safe.
#pragma once

#include "program/catalog.h"
#include "program/datum.h"

namespace firmdb::program {

/// Returns the index, below `shard_count`, of the shard with the rows of `table` whose shard column
/// is `value`, which has that column's type. It is 0 for a table without a shard column.
unsigned find_value_shard(const Table& table, Datum value, unsigned shard_count);

/// The same for a key of `table`, or a prefix of one that includes the shard column.
unsigned find_key_shard(const Table& table, ByteView key, unsigned shard_count);

/// The same for an untrusted `row`. It is 0 if no site would accept the row's shard column.
unsigned find_row_shard(const Table& table, const Row& row, unsigned shard_count);

}  // namespace firmdb::program
