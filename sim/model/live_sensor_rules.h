// The rule and operations of the variant `live_sensors`. Their readings select their branches and
// the rows that they write.
#pragma once

#include "firmdb/types.h"
#include "sim/model/operations.h"

namespace firmdb::sim {

std::span<const Operation> list_live_sensor_operations();

/// Follows make_schema_script().
std::string make_live_sensor_script(SiteId site_count);

}  // namespace firmdb::sim
