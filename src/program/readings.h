// Checks the freshness of readings and records their use in Effects::readings.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Whether the reading `row` lasts long enough for `scan` to use it.
bool is_fresh(const Execution& execution, const Scan& scan, const RowView& row);

/// Records a fresh reading and returns true. An expired one fails the run unless `scan` skips it.
bool use_reading(Execution& execution, const Scan& scan, const RowView& row);

/// Fails the run if the sample times of `readings` differ by more than `max_spread`.
void check_sample_spread(Execution& execution, std::span<const UsedReading> readings,
                         Duration max_spread);

/// Leaves one entry for each sample, in unspecified order, and charges them to the result size.
void finalize_readings(Execution& execution);

/// Applies each shorter `valid_for` of `newer_catalog` to `readings`, which were read with
/// `catalog`.
void shorten_expiries(const Catalog& catalog, const Catalog& newer_catalog, UsedReadings& readings);

}  // namespace firmdb::program
