// Applies max_sample_spread to the samples that were used, which for a history relation need not be
// the latest ones.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// `samples` are the rows of the history `scan`, which has added the readings from
/// `first_reading_index` on. Each frame counts, and otherwise the last sample of each sensor.
void record_history_uses(Execution& execution, const Scan& scan, std::size_t first_reading_index,
                         std::span<const RowView> samples);

/// check_sample_spread() for the readings from `first_reading_index` on.
void check_used_samples(Execution& execution, std::size_t first_reading_index, Duration max_spread);

}  // namespace firmdb::program
