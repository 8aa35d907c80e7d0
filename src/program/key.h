// Order-preserving primary key encoding: docs/formats/keys.md. Thread-safe.
#pragma once

#include "program/arena.h"
#include "program/catalog.h"
#include "program/datum.h"

namespace firmdb::program {

/// Appends the prefix of all keys of `table`.
void append_table_prefix(Key& key, TableId table);
Key make_table_prefix(TableId table);

/// Returns the smallest key that is greater than every key that starts with `prefix`.
Key make_prefix_end(Key prefix);
inline KeyRange make_table_range(TableId table) {
  return {make_table_prefix(table), make_prefix_end(make_table_prefix(table))};
}

/// Appends one key column. The bytes are unspecified if `value` is NULL or unknown.
void append_key_column(Key& key, Datum value);

inline std::size_t get_max_key_column_bytes(Datum value) {
  return 1 + sizeof(std::int64_t) + (2 * std::size_t{value.text_bytes});
}

/// These write what the two append functions do, and return its end. `output` needs kMaxVarintBytes
/// and get_max_key_column_bytes().
char* write_table_prefix(char* output, TableId table);
char* write_key_column(char* output, Datum value);

/// Returns the ColumnMask of `table.key_columns`.
std::uint64_t get_key_mask(const Table& table);

/// Returns the key, or the prefix of keys, with the key columns `values`. It is in `arena`.
ByteView build_key(Arena& arena, TableId table, std::span<const Datum> values);

/// Returns the key of the row whose columns are `cells`.
Key encode_key(const Table& table, const Datum* cells);

/// Returns the bytes of the first key column, of `type`, or none if `key` ends before they do.
ByteView get_first_key_column(ByteView key, Type type);
/// `column` is the encoding of one integer.
std::int64_t decode_key_integer(ByteView column);

/// Formats a key for an error message, such as "(site, id)=(3, 17)".
std::string format_key(const Table& table, SiteId site, ByteView key);

/// Returns the primary key values in declaration order. `key` must be a key of `table`.
Row decode_key(const Table& table, SiteId site, ByteView key);

}  // namespace firmdb::program
