// Reads several frames of a history relation without the samples between them.
#pragma once

#include "program/key_ranges.h"

namespace firmdb::program {

/// Returns disjoint ranges of time, newest first, that include the frames of `scan`. It is empty if
/// each of the `plan` should be one request. `plan` is not empty.
std::vector<HistoryRange> split_frames(Execution& execution, const Scan& scan,
                                       std::span<const PlannedRead> plan);

/// RowStore::read_rows() with one request for each of the `ranges` from split_frames().
bool read_frames(Execution& execution, const Scan& scan, ReadRequest request,
                 std::span<const HistoryRange> ranges, RowList& rows, ByteView& next_key);

}  // namespace firmdb::program
