// The trace's random generator and distributions. They avoid <random>'s distributions, whose
// results differ between standard libraries, so that one seed gives one trace everywhere.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "firmdb/types.h"

namespace firmdb::bench {

/// An inclusive range.
template <typename T>
struct Range {
  T min{};
  T max{};
};

/// Separates the random sequences of one seed.
enum class Stream : std::uint8_t {
  kSensors,
  kSensorRanks,
  kKeyRanks,
  kRules,
  kEvents,
  kSamples,
  kFeedFaults,
  kCheckTimes,
  kCheckReadings,
  kBackground,
  kClockSkew,
  kProbes,
  kStalls,
  kInitialValues,
};

/// SplitMix64. Construction is cheap, so any (seed, stream, index) can be regenerated on demand.
class Random {
 public:
  Random(std::uint64_t seed, Stream stream, std::uint64_t index = 0, std::uint64_t subindex = 0)
      : state_(mix_bits(
            mix_bits(mix_bits(seed + kIncrement * static_cast<std::uint64_t>(stream)) + index) +
            subindex)) {}

  std::uint64_t draw_bits() { return mix_bits(state_ += kIncrement); }
  /// Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11U) * 0x1p-53; }
  bool draw_boolean(double probability) { return draw_fraction() < probability; }
  /// Uniform in [0, count).
  std::uint32_t draw_index(std::size_t count) {
    return static_cast<std::uint32_t>(draw_fraction() * static_cast<double>(count));
  }
  std::uint32_t draw_uniform(Range<std::uint32_t> range) {
    return range.min + draw_index(std::size_t{range.max} - range.min + 1);
  }
  Duration draw_uniform(Range<Duration> range) {
    const auto width = static_cast<std::uint64_t>((range.max - range.min).count()) + 1;
    return range.min + Duration(draw_bits() % width);
  }
  /// Exponential with mean 1.
  double draw_exponential() { return -std::log1p(-draw_fraction()); }

 private:
  static constexpr std::uint64_t kIncrement = 0x9E3779B97F4A7C15;

  static std::uint64_t mix_bits(std::uint64_t bits) {
    bits = (bits ^ (bits >> 30U)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27U)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31U);
  }

  std::uint64_t state_;
};

/// Draws an index with probability proportional to its weight.
class WeightedIndex {
 public:
  WeightedIndex() = default;
  explicit WeightedIndex(std::span<const double> weights);

  [[nodiscard]] double get_total_weight() const {
    return cumulative_.empty() ? 0 : cumulative_.back();
  }
  /// Requires a positive total weight.
  std::uint32_t draw_index(Random& random) const;

 private:
  std::vector<double> cumulative_;
  /// Entry n is the index drawn by the fraction n / guide_.size(), so a search takes a few steps.
  std::vector<std::uint32_t> guide_;
};

/// Zipf popularity over the items [0, item_count), with shuffled ranks.
class Popularity {
 public:
  Popularity() = default;
  Popularity(std::uint32_t item_count, double exponent, Random random);

  /// Requires at least one item.
  std::uint32_t draw_item(Random& random) const { return items_[ranks_.draw_index(random)]; }
  /// Rank 0 is the most popular.
  [[nodiscard]] std::uint32_t get_item(std::uint32_t rank) const { return items_[rank]; }

 private:
  WeightedIndex ranks_;
  std::vector<std::uint32_t> items_;
};

}  // namespace firmdb::bench
