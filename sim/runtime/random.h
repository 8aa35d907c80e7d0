// Seeded random draws. The standard distributions are avoided because their output differs between
// library versions. Never make two draws in the arguments of one call: their order is unspecified.
#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "firmdb/types.h"

namespace firmdb::sim {

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }

  /// Uniform in [min, max].
  std::int64_t draw_integer(std::int64_t min, std::int64_t max) {
    return min + static_cast<std::int64_t>(draw_bits() % static_cast<std::uint64_t>(max - min + 1));
  }

  /// Uniform in [0, 1).
  double draw_ratio() { return static_cast<double>(draw_bits() >> 11U) * 0x1p-53; }
  bool draw_boolean(double probability) { return probability > 0 && draw_ratio() < probability; }

  Duration draw_duration(Duration min, Duration max) {
    return Duration(draw_integer(min.count(), max.count()));
  }

  Duration draw_exponential(Duration mean) {
    return std::chrono::duration_cast<Duration>(-std::log(1 - draw_ratio()) * mean);
  }

  /// `elements` must not be empty.
  template <typename Range>
  const auto& draw_element(const Range& elements) {
    return *std::next(std::begin(elements), draw_integer(0, std::ssize(elements) - 1));
  }

  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return draw_element(choices);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace firmdb::sim
