// One window function over one sensor's values: docs/signals.md. At time t, a window of length L
// has the values in (t - L, t].
#pragma once

#include <variant>

#include "program/moments.h"
#include "program/rule_inputs.h"
#include "rules/sliding_aggregate.h"

namespace firmdb::rules {

/// The summary of consecutive values, for one function. `time` is that of the first.
template <program::WindowFunction kFunction>
struct WindowSummary {
  WallTime time;
  double value = 0;
};

template <>
struct WindowSummary<program::WindowFunction::kSlope> {
  WallTime time;
  /// x is in seconds since `time`.
  program::Moments moments;
};

/// A value lasts until the next one, so the newest has no element yet.
template <>
struct WindowSummary<program::WindowFunction::kIntegral> {
  WallTime time;
  double first_value = 0;
  double area = 0;
};

class SlidingWindow {
 public:
  struct Limits {
    Duration length{};
    /// Between two values.
    Duration max_gap{};
    /// If false, it drops a value instead of growing, and is unknown while it lacks that.
    bool can_allocate = true;
  };

  explicit SlidingWindow(program::WindowFunction function);

  /// Forgets all samples. The window has `fault` until it is full.
  void reset(program::WindowFault fault);
  /// `value` is finite, or nullopt for a sample without one. Ignores a `time` that does not
  /// advance.
  void add_sample(WallTime time, std::optional<double> value, const Limits& limits);
  /// For a sample whose value cannot be evaluated. The window fills again from the next value.
  void add_failed_sample(WallTime time);
  /// The result at the latest sample: a double, or program::make_unknown_window().
  [[nodiscard]] program::Datum compute_result(Duration length) const;
  void prefetch_values() const {
    std::visit([](const auto& queue) { queue.prefetch_slots(); }, queue_);
  }
  /// Whether the next value may need memory.
  [[nodiscard]] bool is_at_capacity() const { return is_at_capacity_; }
  [[nodiscard]] std::size_t get_allocated_bytes() const { return allocated_bytes_; }

 private:
  using enum program::WindowFunction;
  template <program::WindowFunction kFunction>
  using Queue = SlidingAggregate<WindowSummary<kFunction>>;

  template <program::WindowFunction kFunction>
  void drop_oldest(Queue<kFunction>& queue);
  template <program::WindowFunction kFunction>
  void append_element(Queue<kFunction>& queue, const WindowSummary<kFunction>& element,
                      bool can_allocate);
  template <program::WindowFunction kFunction>
  void update_queue(Queue<kFunction>& queue, std::optional<double> value, const Limits& limits);
  template <program::WindowFunction kFunction>
  [[nodiscard]] std::optional<double> evaluate_queue(const Queue<kFunction>& queue,
                                                     WallTime start_time) const;

  /// Of the latest sample, and of the latest value or else the first sample.
  WallTime time_ = WallTime::min();
  WallTime value_time_;
  /// It has every value after this time, and one at it. Until that leaves the window, it has
  /// `fault_`.
  WallTime complete_since_ = WallTime::max();
  double last_value_ = 0;
  /// For an integral: the value that holds at the window's start.
  double start_value_ = 0;
  std::uint32_t allocated_bytes_ = 0;
  bool is_at_capacity_ = true;
  program::WindowFault fault_ = program::WindowFault::kFilling;
  std::variant<Queue<kAverage>, Queue<kMinimum>, Queue<kMaximum>, Queue<kSlope>, Queue<kIntegral>>
      queue_;
};

}  // namespace firmdb::rules
