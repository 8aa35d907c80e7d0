// A sample with a NaN reports that its sensor has no data. It is stored with extra values after its
// columns, which mark it as expired: docs/formats/shard-state.md.
#pragma once

#include "base/codec.h"
#include "program/catalog.h"

namespace firmdb::program {

bool contains_nan(ByteView row);

/// `stored` is a stored row of `table`, in any catalog version.
inline bool is_missing_sample(const Table& table, ByteView stored) {
  return ByteReader(stored).read_varint() > table.get_initial_column_count() &&
         table.kind == TableKind::kReading && contains_nan(stored);
}

/// Returns the row to store for `sample`, which has a NaN. `previous` is the sensor's stored row,
/// or empty.
EncodedRow encode_missing_sample(const Table& table, ByteView sample, ByteView previous);

/// Returns the sensor's last sample that had data, if it ever sent one, with all columns of
/// `table`.
std::optional<Row> decode_last_data(const Table& table, ByteView stored);

/// Like decode_last_data(), but also nullopt if the site has released that sample without its
/// values. `is_released` is that of the version `stored`.
std::optional<Row> decode_kept_data(const Table& table, ByteView stored, bool is_released);

/// Returns `stored` for the columns of `table`. That has twice their number if it has no data.
Row resize_stored_sample(const Table& table, Row stored);

/// Returns the row to store for the sensor of `sample` if none of its values is known. Queries of
/// that sensor fail, its next sample has no OLD row, and its expiry raises no event.
Row make_unknown_sample(const Table& table, const Row& sample);

/// Returns the row as it was written or published, with the added columns that it lacks.
EncodedRow to_visible_row(const Table& table, EncodedRow stored);

}  // namespace firmdb::program
