#include "bench/report/report_values.h"

#include <fmt/format.h>

#include "bench/score/criteria.h"

namespace firmdb::bench {

Json describe_number(std::optional<double> number) {
  if (!number) {
    return nullptr;
  }
  return std::isinf(*number) ? Json("inf") : Json(*number);
}

Json describe_percentiles(const Percentiles& percentiles) {
  const auto describe_time = [&](Duration time) {
    return percentiles.count == 0 ? Json() : describe_number(to_milliseconds(time));
  };
  return {{"count", percentiles.count},
          {"p50", describe_time(percentiles.p50)},
          {"p99", describe_time(percentiles.p99)},
          {"p999", describe_time(percentiles.p999)},
          {"max", describe_time(percentiles.max)}};
}

Json describe_ratio(std::uint64_t count, std::uint64_t total) {
  return total == 0 ? Json() : Json(static_cast<double>(count) / static_cast<double>(total));
}

std::string format_number(const Json& number, int precision, double scale) {
  if (number.is_number()) {
    return fmt::format("{:.{}f}", number.get<double>() * scale, precision);
  }
  return number.is_null() ? "n/a" : number.get<std::string>();
}

std::string format_percent(const Json& ratio) {
  return format_number(ratio, 3, 100) + (ratio.is_null() ? "" : "%");
}

std::string format_percentiles(const Json& times) {
  return fmt::format("{:>8}{:>8}{:>9}", format_number(times["p50"], 2),
                     format_number(times["p99"], 2), format_number(times["p999"], 2));
}

std::string format_latency_row(std::string_view name, const Json& times) {
  return fmt::format("  {:<28}{}\n", name, format_percentiles(times));
}

}  // namespace firmdb::bench
