// Scans of a history relation, and those with last_known(). Until expand_sensor_rows(), such a scan
// has one row for each sensor, so keys, shards, joins and freshness work as for a reading table.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Returns the filter of a scan with Scan::needs_stored_rows(), or nullopt if a time is unknown.
/// Its `first_time` is after its `last_time` if the conditions hold for no sample.
std::optional<HistoryRange> evaluate_history_range(Execution& execution, const Scan& scan);

/// Returns RowView::last_data_time for the missing sample `row`, or the epoch if it has no data.
WallTime decode_last_data_time(const Table& table, ByteView row);

/// Appends one row for each sensor of `stored_rows`. A cell after its columns has its StoredRows.
void append_sensor_rows(Execution& execution, const Table& table, const StoredRows& stored_rows,
                        RowList& rows);

/// Replaces the rows from append_sensor_rows() by those of `scan`, before its Scan::filter. Returns
/// false if they are unknown.
bool expand_sensor_rows(Execution& execution, const Scan& scan, RowList& rows);

}  // namespace firmdb::program
