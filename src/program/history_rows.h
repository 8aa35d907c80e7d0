// The StoredRows that answer a request with a HistoryRange. Each sensor has the row of an ordinary
// read, and then its samples. Their `stored_expiry` tells them apart.
#pragma once

#include "program/datum.h"
#include "program/operations.h"
#include "program/stored_rows.h"

namespace firmdb::program {

inline constexpr WallTime kHistorySample{Duration(-3)};
/// An empty row that ends a sensor's samples if the start of the range has been discarded.
inline constexpr WallTime kDiscardedSamples{Duration(-4)};

/// The limits of a timestamptz, which leave room to add any offset of a clock.
inline constexpr WallTime kMinSampleTime{Duration(-62'135'596'800'000'000)};
inline constexpr WallTime kMaxSampleTime{Duration(253'402'300'800'000'000)};

inline bool is_history_row(const StoredRow& row) {
  return row.stored_expiry == kHistorySample || row.stored_expiry == kDiscardedSamples;
}

inline bool reads_history(const ReadRequest& request) {
  return std::holds_alternative<HistoryRange>(request.sample_filter);
}

inline WallTime decode_sample_time(ByteView row, ColumnIndex time_column) {
  absl::InlinedVector<Datum, 16> cells(time_column + 1);
  decode_cells(row, cells);
  return WallTime(Duration(cells.back().integer));
}

/// Whether no sample that follows the sensor's row `latest` is in `range`.
inline bool is_range_closed(const HistoryRange& range, ByteView latest) {
  return !latest.empty() && decode_sample_time(latest, range.time_column) >= range.last_time;
}

}  // namespace firmdb::program
