#include "program/shard_map.h"

#include <xxhash.h>

#include "program/key.h"
#include "program/operators.h"

namespace firmdb::program {
namespace {

Type get_shard_type(const Table& table) { return table.columns[table.get_shard_column()].type; }

/// Range n starts at n * shard_range_size, also for a negative n.
unsigned find_integer_shard(const Table& table, std::int64_t value, unsigned shard_count) {
  const std::int64_t size = table.shard_range_size;
  const std::int64_t range = (value / size) - (value % size < 0 ? 1 : 0);
  const std::int64_t index = range % shard_count;
  return static_cast<unsigned>(index < 0 ? index + shard_count : index);
}

/// `column` is in the key encoding, where equal values have equal bytes.
unsigned find_hashed_shard(ByteView column, unsigned shard_count) {
  return static_cast<unsigned>(XXH3_64bits(column.data(), column.size()) % shard_count);
}

}  // namespace

unsigned find_value_shard(const Table& table, Datum value, unsigned shard_count) {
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

unsigned find_key_shard(const Table& table, ByteView key, unsigned shard_count) {
  if (!table.is_sharded() || shard_count == 1) {
    return 0;
  }
  const Type type = get_shard_type(table);
  const ByteView column = get_first_key_column(key, type);
  return is_integer_type(type) ? find_integer_shard(table, decode_key_integer(column), shard_count)
                               : find_hashed_shard(column, shard_count);
}

unsigned find_row_shard(const Table& table, const Row& row, unsigned shard_count) {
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

}  // namespace firmdb::program
