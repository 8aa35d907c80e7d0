// Evaluates the key patterns of a scan to read requests.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

struct PlannedRead {
  ReadRequest request;
  /// The query names this row by its full primary key.
  bool is_named = false;
  /// Another read of the plan includes this named reading, which only has to exist.
  bool is_covered = false;
};
using ReadPlan = absl::InlinedVector<PlannedRead, 8>;

struct NamedRow {
  SiteId site = 0;
  ByteView key;

  auto operator<=>(const NamedRow&) const = default;
};

/// The filter of a scan with Scan::skips_stale_readings.
inline UnexpiredSamples make_expiry_filter(const Table& table) {
  return {table.valid_for - table.initial_valid_for};
}

/// Returns the value of Scan::names_rows.
bool names_rows(const Scan& scan);

/// plan_reads() for a scan with Scan::names_rows. The result is in the arena, and has the same
/// order. Returns nullopt if a key is unknown.
std::optional<std::span<const NamedRow>> list_named_rows(Execution& execution, const Scan& scan);

/// Whether `scan` equates an integer key column with a numeric or a double, or has an array of
/// keys.
bool has_converted_key(const Scan& scan);

/// Fills `plan` with disjoint requests, sorted by site and key, followed by the covered ones.
/// Returns false if a key is unknown.
bool plan_reads(Execution& execution, const Scan& scan, ReadPlan& plan);

/// The filter of a read that depends only on `columns` and the primary key.
UsedColumns make_column_filter(const Table& table, ColumnMask columns);

/// Makes the key ranges of `plan` depend only on `columns` and the primary key, if the run may use
/// intents: UsedColumns. Returns whether it has changed a request.
bool narrow_ranges(const Execution& execution, const Table& table, ColumnMask columns,
                   bool is_for_update, std::span<PlannedRead> plan);

}  // namespace firmdb::program
