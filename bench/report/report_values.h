// Numbers and percentiles in a report, as JSON and as text.
#pragma once

#include "bench/report/report.h"
#include "bench/score/score.h"

namespace firmdb::bench {

/// JSON has no infinity, so it becomes the string "inf".
Json describe_number(std::optional<double> number);
/// null if `total` is 0.
Json describe_ratio(std::uint64_t count, std::uint64_t total);
Json describe_percentiles(const Percentiles& percentiles);

/// Formats a number, "inf" or null.
std::string format_number(const Json& number, int precision = 0, double scale = 1);
std::string format_percent(const Json& ratio);
std::string format_percentiles(const Json& times);
std::string format_latency_row(std::string_view name, const Json& times);

}  // namespace firmdb::bench
