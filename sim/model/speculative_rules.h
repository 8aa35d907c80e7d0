// The rules and operations of the variant `speculative_guards`. They branch on values that stay
// close to their thresholds.
#pragma once

#include "sim/model/operations.h"

namespace firmdb::sim {

/// Only these may change `balance` once make_speculative_script() has been applied.
std::span<const Operation> list_speculative_operations();

/// Follows make_schema_script().
std::string make_speculative_script();

}  // namespace firmdb::sim
