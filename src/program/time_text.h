// PostgreSQL's text formats of timestamptz and interval.
#pragma once

#include <optional>
#include <string>

#include "firmdb/types.h"

namespace firmdb::program {

std::string format_timestamp(WallTime time);
std::string format_interval(Duration interval);

/// Accepts ISO 8601 dates and times. Without an offset, the time is in UTC.
std::optional<WallTime> parse_timestamp(std::string_view text);
/// Accepts quantities with units from microseconds to weeks, and hours:minutes[:seconds].
std::optional<Duration> parse_interval(std::string_view text);

}  // namespace firmdb::program
