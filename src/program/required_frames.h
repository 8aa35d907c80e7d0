// Requires the frames of a history relation that its filter or a join names within a range.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// expand_sensor_rows(), which also fails for an absent frame of SampleTimes::named_frames or
/// SampleTimes::joined_histories.
bool expand_with_required_frames(Execution& execution, const Scan& scan, RowList& rows);

}  // namespace firmdb::program
