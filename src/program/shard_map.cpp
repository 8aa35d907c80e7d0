#include "program/shard_map.h"

#include <xxhash.h>

#include "program/key.h"
#include "program/operators.h"

namespace firmdb::program {
namespace {

Type get_shard_type(const Table& table) { return table.columns[table.get_shard_column()].type; }

/// Range n starts at n * shard_range_size, also for a negative n.
std::int64_t get_range_number(const Table& table, std::int64_t value) {
  return (value / table.shard_range_size) - (value % table.shard_range_size < 0 ? 1 : 0);
}

ShardIndex find_integer_shard(const Table& table, std::int64_t value, unsigned shard_count) {
  const std::int64_t index = get_range_number(table, value) % shard_count;
  return static_cast<ShardIndex>(index < 0 ? index + shard_count : index);
}

/// `column` is in the key encoding, where equal values have equal bytes.
ShardIndex find_hashed_shard(ByteView column, unsigned shard_count) {
  return static_cast<ShardIndex>(XXH3_64bits(column.data(), column.size()) % shard_count);
}

/// Whether each shard's leader generates rows of the system table `id`, with any keys.
bool is_generated_by_each_shard(TableId id) {
  return id != kTimerTable && id != kHoldOffsTable && id != kRuleChangesTable;
}

ShardSet list_all_shards(unsigned shard_count) { return {(1U << shard_count) - 1}; }

/// The shards of the values from `first` to `last`, inclusive.
ShardSet list_interval_shards(const Table& table, std::int64_t first, std::int64_t last,
                              unsigned shard_count) {
  const std::uint64_t distance = static_cast<std::uint64_t>(get_range_number(table, last)) -
                                 static_cast<std::uint64_t>(get_range_number(table, first));
  ShardSet shards;
  for (unsigned step = 0; step < shard_count && step <= distance; ++step) {
    shards.set((find_integer_shard(table, first, shard_count) + step) % shard_count);
  }
  return shards;
}

}  // namespace

ShardIndex find_value_shard(const Table& table, Datum value, unsigned shard_count) {
  if (!table.is_sharded() || shard_count == 1) {
    return 0;
  }
  if (is_integer_type(get_shard_type(table))) {
    return find_integer_shard(table, value.integer, shard_count);
  }
  Key column;
  append_key_column(column, value);
  return find_hashed_shard(column, shard_count);
}

ShardIndex find_key_shard(const Table& table, ByteView key, unsigned shard_count) {
  if (!table.is_sharded() || shard_count == 1) {
    return 0;
  }
  const Type type = get_shard_type(table);
  const ByteView column = get_first_key_column(key, type);
  return is_integer_type(type) ? find_integer_shard(table, decode_key_integer(column), shard_count)
                               : find_hashed_shard(column, shard_count);
}

ShardIndex find_row_shard(const Table& table, const Row& row, unsigned shard_count) {
  if (!table.is_sharded() || shard_count == 1 || table.get_shard_column() >= row.size()) {
    return 0;
  }
  const Value& value = row[table.get_shard_column()];
  const Column& column = table.columns[table.get_shard_column()];
  if (const Datum datum = to_datum(value); datum.kind == get_datum_kind(column.type)) [[likely]] {
    return find_value_shard(table, datum, shard_count);
  }
  Execution execution;
  const Datum datum = coerce_value(execution, value, column.type, column.name);
  return execution.error || datum.is_null() ? 0 : find_value_shard(table, datum, shard_count);
}

ShardSet find_range_shards(const Table& table, KeyRangeView range, unsigned shard_count) {
  if (!table.is_sharded() || shard_count == 1) {
    return list_all_shards(
        table.kind == TableKind::kSystem && is_generated_by_each_shard(table.id) ? shard_count : 1);
  }
  const Type type = get_shard_type(table);
  const ByteView first = get_first_key_column(range.begin, type);
  if (first.empty()) {
    return list_all_shards(shard_count);
  }
  const ByteView prefix(range.begin.begin(), first.end());
  if (range.is_point() || range.end <= make_prefix_end(Key(prefix))) {
    return ShardSet().set(find_key_shard(table, prefix, shard_count));
  }
  const ByteView last = get_first_key_column(range.end, type);
  if (last.empty() || !is_integer_type(type)) {
    return list_all_shards(shard_count);
  }
  // An end without further columns excludes its own value, which is then above the first one.
  const bool excludes_last = last.data() + last.size() == range.end.data() + range.end.size();
  return list_interval_shards(table, decode_key_integer(first),
                              decode_key_integer(last) - (excludes_last ? 1 : 0), shard_count);
}

}  // namespace firmdb::program
