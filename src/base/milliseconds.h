#pragma once

#include <chrono>

namespace firmdb {

/// Fractional milliseconds, the unit of configuration files and reports.
using Milliseconds = std::chrono::duration<double, std::milli>;

}  // namespace firmdb
