// Reads and filters the rows of a query.
#pragma once

#include <limits>

#include "program/key_ranges.h"

namespace firmdb::program {

inline constexpr std::size_t kNoRowLimit = std::numeric_limits<std::size_t>::max() / 2;

/// Requests all of `plan` and fills `rows` with the first `row_limit` rows that pass the filters
/// of `scan`. Returns false if they are unknown.
bool scan_rows(Execution& execution, const Scan& scan, std::span<const PlannedRead> plan,
               RowList& rows, std::size_t row_limit = kNoRowLimit);

}  // namespace firmdb::program
