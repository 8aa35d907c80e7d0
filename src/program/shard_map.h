// Which of a site's shards stores a row: journal/shards.md. The result depends only on the table's
// definition and the site's shard count, and neither can change. It decides where stored rows are,
// so it is part of the data format. Thread-safe.
#pragma once

#include <bitset>

#include "program/catalog.h"
#include "program/datum.h"

namespace firmdb::program {

/// Returns the index, below `shard_count`, of the shard with the rows of `table` whose shard column
/// is `value`, which has that column's type. It is 0 for a table without a shard column.
ShardIndex find_value_shard(const Table& table, Datum value, unsigned shard_count);

/// The same for a key of `table`, or a prefix of one that includes the shard column.
ShardIndex find_key_shard(const Table& table, ByteView key, unsigned shard_count);

/// The same for an untrusted `row`. It is 0 if no site would accept the row's shard column.
ShardIndex find_row_shard(const Table& table, const Row& row, unsigned shard_count);

/// By ShardIndex.
using ShardSet = std::bitset<kMaxShardCount>;

/// Returns the shards that can have rows of `table` in `range`: at least one.
ShardSet find_range_shards(const Table& table, KeyRangeView range, unsigned shard_count);

/// The map of a whole cluster. It owns nothing.
struct ShardMap {
  const Catalog* catalog = nullptr;
  /// By site. The sites beyond its end have one shard.
  std::span<const ShardIndex> shard_counts;

  [[nodiscard]] unsigned get_shard_count(SiteId site) const {
    return site < shard_counts.size() ? shard_counts[site] : 1;
  }
  [[nodiscard]] ShardId find_owner(SiteId site, ByteView key) const {
    const unsigned shard_count = get_shard_count(site);
    const Table* table = shard_count > 1 ? catalog->find_table(get_table_id(key)) : nullptr;
    return make_shard_id(site, table != nullptr ? find_key_shard(*table, key, shard_count) : 0);
  }
};

}  // namespace firmdb::program
