#include "sim/model/window_model.h"

#include <algorithm>
#include <ranges>

namespace firmdb::sim {
namespace {

using program::WindowFunction;
using Seconds = std::chrono::duration<long double>;

long double compute_slope(std::span<const TimedValue> values, long double mean) {
  long double mean_time = 0;
  for (const TimedValue& value : values) {
    mean_time += Seconds(value.time - values.front().time).count() / values.size();
  }
  long double covariance = 0;
  long double variance = 0;
  for (const TimedValue& value : values) {
    const long double offset = Seconds(value.time - values.front().time).count() - mean_time;
    covariance += offset * (value.value - mean);
    variance += offset * offset;
  }
  return covariance / variance;
}

}  // namespace

std::optional<double> compute_window(WindowFunction function, std::span<const TimedValue> values,
                                     WallTime end_time, Duration length, Duration max_gap) {
  const WallTime start_time = end_time - length;
  const std::span window(std::ranges::upper_bound(values, start_time, {}, &TimedValue::time),
                         values.end());
  if (window.size() == values.size() || window.empty() ||
      (function == WindowFunction::kSlope &&
       5 * (window.back().time - window.front().time) < 2 * length)) {
    return std::nullopt;
  }
  long double integral = 0;
  WallTime next_time = end_time;
  for (const TimedValue& value : values.last(window.size() + 1) | std::views::reverse) {
    if (value.has_failed || next_time - value.time > max_gap) {
      return std::nullopt;
    }
    integral += value.value * Seconds(next_time - std::max(value.time, start_time)).count();
    next_time = value.time;
  }
  long double mean = 0;
  for (const TimedValue& value : window) {
    mean += static_cast<long double>(value.value) / window.size();
  }
  switch (function) {
    case WindowFunction::kAverage:
      return mean;
    case WindowFunction::kMinimum:
      return std::ranges::min(window, {}, &TimedValue::value).value;
    case WindowFunction::kMaximum:
      return std::ranges::max(window, {}, &TimedValue::value).value;
    case WindowFunction::kSlope:
      return compute_slope(window, mean);
    default:
      return integral;
  }
}

}  // namespace firmdb::sim
