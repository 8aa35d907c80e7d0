// The input formats of timestamptz, which docs/sql.md lists. Thread-safe.
#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <variant>

#include "firmdb/outcome.h"

namespace firmdb::program {

struct ParsedTimestamp {
  /// Without an offset, this is the instant at which a UTC clock shows the date and time.
  WallTime time;
  bool has_offset = false;
  /// Midnight of the date as it is written, without the offset.
  WallTime local_date;
  /// `time` without the offset.
  WallTime local_time;
};

/// Returns nullopt for malformed or out-of-range `text`, and for a date whose meaning depends on a
/// convention: one with a year of under four digits, or with a numeric month before the year.
std::optional<ParsedTimestamp> parse_timestamp(std::string_view text);

/// Returns the instant at which a clock in `zone` shows what a UTC clock shows at `local_time`.
/// Fails with Reason::kDataError if a change of the zone's offset skips or repeats that time.
std::variant<WallTime, Error> resolve_local_time(WallTime local_time, absl::TimeZone zone);

/// Pads the year of a timestamp such as "25-03-04" with zeros, and returns other text unchanged.
/// Stored definitions and backups may contain such literals, which mean the year 25.
std::string pad_short_year(std::string_view text);

}  // namespace firmdb::program
