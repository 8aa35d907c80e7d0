// The window functions of docs/signals.md, computed from their definitions.
#pragma once

#include "program/rule_inputs.h"

namespace firmdb::sim {

struct TimedValue {
  WallTime time;
  double value = 0;
  /// The window's expression raises an error for this sample, so `value` is unused.
  bool has_failed = false;
};

/// The window that ends at `end_time`, or nullopt if it is unknown. `values` are in time order, and
/// none is later.
std::optional<double> compute_window(program::WindowFunction function,
                                     std::span<const TimedValue> values, WallTime end_time,
                                     Duration length, Duration max_gap);

}  // namespace firmdb::sim
