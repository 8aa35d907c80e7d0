#include "rules/sliding_window.h"

#include <boost/mp11/algorithm.hpp>
#include <cmath>

namespace firmdb::rules {

using program::WindowFault;
using program::WindowFunction;

namespace {

double to_seconds(Duration duration) { return static_cast<double>(duration.count()) * 1e-6; }

}  // namespace

template <WindowFunction kFunction>
WindowSummary<kFunction> merge_summaries(const WindowSummary<kFunction>& older,
                                         const WindowSummary<kFunction>& newer) {
  if constexpr (kFunction == WindowFunction::kAverage) {
    return {older.time, older.value + newer.value};
  } else if constexpr (kFunction == WindowFunction::kMinimum) {
    return {older.time, std::min(older.value, newer.value)};
  } else if constexpr (kFunction == WindowFunction::kMaximum) {
    return {older.time, std::max(older.value, newer.value)};
  } else if constexpr (kFunction == WindowFunction::kSlope) {
    program::Moments shifted = newer.moments;
    shifted.mean_x += to_seconds(newer.time - older.time);
    return {older.time, merge_moments(older.moments, shifted)};
  } else {
    return {older.time, older.first_value, older.area + newer.area};
  }
}

SlidingWindow::SlidingWindow(WindowFunction function) {
  boost::mp11::mp_with_index<std::variant_size_v<decltype(queue_)>>(
      static_cast<std::size_t>(function), [&](auto index) { queue_.emplace<index>(); });
}

void SlidingWindow::reset(WindowFault fault) {
  std::visit([](auto& queue) { queue.clear(); }, queue_);
  time_ = WallTime::min();
  complete_since_ = WallTime::max();
  fault_ = fault;
}

template <WindowFunction kFunction>
void SlidingWindow::drop_oldest(Queue<kFunction>& queue) {
  if constexpr (kFunction == kIntegral) {
    start_value_ = queue.get_front().first_value;
  }
  queue.pop_element();
}

template <WindowFunction kFunction>
void SlidingWindow::append_element(Queue<kFunction>& queue, const WindowSummary<kFunction>& element,
                                   bool can_allocate) {
  if (const std::uint32_t size = queue.size(); size == queue.get_capacity()) [[unlikely]] {
    if (size == 0 || (can_allocate && size < program::kMaxWindowSamples)) {
      queue.double_capacity();
      allocated_bytes_ = queue.get_capacity() * sizeof element;
    } else {
      complete_since_ = queue.get_front().time;
      fault_ = size < program::kMaxWindowSamples ? WindowFault::kOutOfMemory
                                                 : WindowFault::kTooManySamples;
      drop_oldest<kFunction>(queue);
    }
  }
  queue.push_element(element);
  is_at_capacity_ = queue.size() == queue.get_capacity();
}

template <WindowFunction kFunction>
void SlidingWindow::update_queue(Queue<kFunction>& queue, std::optional<double> value,
                                 const Limits& limits) {
  const WallTime start_time = time_ - limits.length;
  while (queue.size() > 0 && queue.get_front().time <= start_time) {
    drop_oldest<kFunction>(queue);
  }
  if (!value) {
    return;
  }
  if constexpr (kFunction == kSlope) {
    append_element<kFunction>(queue, {time_, {.mean_y = *value}}, limits.can_allocate);
  } else if constexpr (kFunction != kIntegral) {
    append_element<kFunction>(queue, {time_, *value}, limits.can_allocate);
  } else if (complete_since_ != WallTime::max() && value_time_ > start_time) {
    append_element<kFunction>(
        queue, {value_time_, last_value_, last_value_ * to_seconds(time_ - value_time_)},
        limits.can_allocate);
  } else {
    start_value_ = last_value_;
  }
  complete_since_ = std::min(complete_since_, time_);
  value_time_ = time_;
  last_value_ = *value;
}

void SlidingWindow::add_sample(WallTime time, std::optional<double> value, const Limits& limits) {
  if (time <= time_) [[unlikely]] {
    return;
  }
  if (time_ == WallTime::min()) [[unlikely]] {
    value_time_ = time;
  } else if (time - value_time_ > limits.max_gap) [[unlikely]] {
    reset(WindowFault::kGap);
  }
  time_ = time;
  std::visit([&]<WindowFunction kFunction>(
                 Queue<kFunction>& queue) { update_queue<kFunction>(queue, value, limits); },
             queue_);
}

void SlidingWindow::add_failed_sample(WallTime time) {
  if (time > time_) {
    reset(WindowFault::kFailedSample);
    time_ = value_time_ = time;
  }
}

template <WindowFunction kFunction>
std::optional<double> SlidingWindow::evaluate_queue(const Queue<kFunction>& queue,
                                                    WallTime start_time) const {
  if (value_time_ <= start_time) {
    return std::nullopt;
  }
  if constexpr (kFunction == kIntegral) {
    const bool has_elements = queue.size() > 0;
    const WallTime first_time = has_elements ? queue.get_front().time : value_time_;
    return (start_value_ * to_seconds(first_time - start_time)) +
           (has_elements ? queue.get_total().area : 0) +
           (last_value_ * to_seconds(time_ - value_time_));
  } else if constexpr (kFunction == kSlope) {
    const program::Moments moments = queue.get_total().moments;
    // A fit over a short span amplifies noise. Two or more evenly spaced samples span at least half
    // of the length, and 2/5 leaves a margin for their jitter.
    const bool has_span = 5 * (value_time_ - queue.get_front().time) >= 2 * (time_ - start_time);
    return has_span ? std::optional(moments.sum_xy / moments.sum_xx) : std::nullopt;
  } else {
    return queue.get_total().value / (kFunction == kAverage ? queue.size() : 1);
  }
}

program::Datum SlidingWindow::compute_result(Duration length) const {
  if (complete_since_ == WallTime::max() || complete_since_ > time_ - length) {
    return make_unknown_window(fault_);
  }
  const std::optional<double> result = std::visit(
      [&]<WindowFunction kFunction>(const Queue<kFunction>& queue) {
        return evaluate_queue<kFunction>(queue, time_ - length);
      },
      queue_);
  if (!result || !std::isfinite(*result)) [[unlikely]] {
    return make_unknown_window(result ? WindowFault::kError : WindowFault::kTooFewSamples);
  }
  return program::make_double(*result);
}

}  // namespace firmdb::rules
