// Order-preserving primary key encoding: docs/formats/keys.md. Thread-safe.
#pragma once

#include "program/catalog.h"

namespace firmdb::program {

/// Returns the prefix of all keys of `table`.
Key make_table_prefix(TableId table);

/// Returns the smallest key that is greater than every key that starts with `prefix`.
Key make_prefix_end(Key prefix);

/// Returns the primary key values in declaration order. `key` must be a key of `table`.
Row decode_key(const Table& table, SiteId site, ByteView key);

}  // namespace firmdb::program
