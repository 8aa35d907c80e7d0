// Requires the readings whose keys a subquery lists.
#pragma once

#include "program/key_ranges.h"

namespace firmdb::program {

/// Appends a covered read for each of Scan::listed_keys that the complete `plan` includes. Returns
/// false if a key is unknown.
bool append_listed_reads(Execution& execution, const Scan& scan, ReadPlan& plan);

}  // namespace firmdb::program
