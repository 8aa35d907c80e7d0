#pragma once

#include <string_view>

namespace firmdb::dashboard {

/// Returns the HELP text of a metric family, or a generic text if `family` is unknown.
std::string_view get_metric_help(std::string_view family);

}  // namespace firmdb::dashboard
