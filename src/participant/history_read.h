// The part of a RangeRead that follows a sensor's samples back in time.
#pragma once

#include "participant/range_read.h"

namespace firmdb::participant {

/// Appends the samples of sensor `key` for the program::HistoryRange of `read`, from `position` if
/// an earlier step has paused there. Returns where it pauses, or nullopt at the end or once `read`
/// is truncated or has failed.
std::optional<HistoryPosition> read_history(RangeRead& read, ByteView key,
                                            std::optional<HistoryPosition> position,
                                            program::StoredRowBuffer& rows);

}  // namespace firmdb::participant
