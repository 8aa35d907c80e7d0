// The part of a RangeRead that follows a sensor's samples back in time.
#pragma once

#include "participant/range_read.h"

namespace firmdb::participant {

/// Appends the samples of the sensor `start.next_key` for the program::HistoryRange of `read`.
/// Returns false if `read` has paused, is truncated or has failed.
bool try_read_history(RangeRead& read, const RangeRead::Continuation& start,
                      program::StoredRowBuffer& rows);

}  // namespace firmdb::participant
