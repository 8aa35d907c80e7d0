// Reads and filters the rows of a query.
#pragma once

#include <limits>

#include "program/key_ranges.h"

namespace firmdb::program {

inline constexpr std::size_t kNoRowLimit = std::numeric_limits<std::size_t>::max() / 2;

enum class FetchStatus : std::uint8_t { kComplete, kUnknown, kNeedsPaging };

/// Requests all of `plan` and appends its rows to `rows`. If they are too many for one run, returns
/// kNeedsPaging if `is_pageable`, and otherwise fails. The named readings that are missing go to
/// `missing_readings`, or if that is null, to report_missing_reading().
FetchStatus fetch_plan(Execution& execution, const Scan& scan, std::span<const PlannedRead> plan,
                       bool is_pageable, RowList& rows,
                       std::vector<ReadRequest>* missing_readings = nullptr);

/// plan_reads() and fetch_plan() for a scan with Scan::names_rows. Returns false if the rows are
/// unknown.
bool fetch_named_rows(Execution& execution, const Scan& scan, RowList& rows);

/// Makes only the requests of fetch_named_rows(), for a scan that is not for update.
void request_named_rows(Execution& execution, const Scan& scan);

/// Fails the run, unless Scan::key_filter excludes the key of `request`.
void report_missing_reading(Execution& execution, const Scan& scan, const ReadRequest& request);

/// Keeps the first `row_limit` of `rows` that pass the filters of `scan`. Returns false if they are
/// unknown, after it has requested the reads of the subqueries for all rows.
bool filter_rows(Execution& execution, const Scan& scan, RowList& rows,
                 std::size_t row_limit = kNoRowLimit);
/// The same for one `condition`.
bool filter_rows(Execution& execution, const Expression& condition, RowList& rows);

}  // namespace firmdb::program
