#include "rules/sliding_window.h"

#include <gtest/gtest.h>

#include <random>

#include "sim/model/window_model.h"

namespace firmdb::rules {
namespace {

using namespace std::chrono_literals;
using program::Datum;
using program::WindowFault;
using program::WindowFunction;

constexpr WallTime kStartTime{std::chrono::seconds(1'800'000'000)};

std::optional<WindowFault> get_fault(Datum result) {
  return result.is_unknown() ? std::optional(static_cast<WindowFault>(result.integer))
                             : std::nullopt;
}

class SlidingWindowTest : public testing::TestWithParam<int> {
 public:
  Datum add_sample(Duration step, std::optional<double> value) {
    window.add_sample(time += step, value, limits);
    if (value) {
      values.push_back({time, *value});
    }
    return window.compute_result(limits.length);
  }

  [[nodiscard]] std::optional<double> compute_expected() const {
    return sim::compute_window(function, values, time, limits.length, limits.max_gap);
  }

  const WindowFunction function = static_cast<WindowFunction>(GetParam());
  SlidingWindow window{function};
  SlidingWindow::Limits limits{250ms, 100ms};
  WallTime time = kStartTime;
  std::vector<sim::TimedValue> values;
};

TEST_P(SlidingWindowTest, EqualsTheModelWithUnevenRatesGapsAndNulls) {
  std::mt19937 random(GetParam());
  int known_count = 0;
  for (int burst = 0; burst < 400; ++burst) {
    limits.max_gap = burst < 200 ? 100ms : 400ms;
    const int max_step = std::array{500, 5'000, 30'000, 130'000, 450'000}.at(random() % 5);
    for (std::size_t count = random() % 150; count > 0; --count) {
      const Datum result = add_sample(
          Duration(1 + (random() % max_step)),
          random() % 10 == 0 ? std::nullopt
                             : std::optional(static_cast<double>(random() % 2000) - 999.5));
      const std::optional<double> expected = compute_expected();
      ASSERT_EQ(result.is_known(), expected.has_value()) << values.size();
      if (expected) {
        ASSERT_NEAR(result.real, *expected, 1e-9 * (1 + std::abs(*expected))) << values.size();
        ++known_count;
      }
    }
    if (burst == 199) {
      add_sample(1s, std::nullopt);
    }
  }
  EXPECT_GT(known_count, 10'000);
}

TEST_P(SlidingWindowTest, KeepsItsPrecisionOverDaysAndAfterOutliers) {
  std::mt19937 random(1);
  std::normal_distribution noise(60.0, 0.002);
  constexpr int kSampleCount = 2 * 24 * 3600 * 20;
  for (int index = 0; index < kSampleCount; ++index) {
    const double value = index % 1000 < 3 ? std::pow(1e40, 1 + (index % 1000)) : noise(random);
    const Datum result = add_sample(50ms, value);
    // The first sample after the outliers have left.
    if (index % 1000 == 8) {
      ASSERT_NEAR(result.real, *compute_expected(), 1e-12) << index;
      values.clear();
    }
  }
}

TEST_P(SlidingWindowTest, NamesTheCauseOfAnUnknownResult) {
  EXPECT_EQ(get_fault(add_sample(0ms, 1)), WindowFault::kFilling);
  add_sample(100ms, 1);
  add_sample(100ms, 1);
  EXPECT_EQ(get_fault(add_sample(49'999us, 1)), WindowFault::kFilling);
  EXPECT_EQ(get_fault(add_sample(1us, 1)), std::nullopt);
  // The remaining values span only a fifth of the length.
  EXPECT_EQ(get_fault(add_sample(100ms, std::nullopt)),
            function == WindowFunction::kSlope ? std::optional(WindowFault::kTooFewSamples)
                                               : std::nullopt);
  EXPECT_EQ(get_fault(add_sample(1us, 1)), WindowFault::kGap);
  limits.max_gap = 1s;
  EXPECT_EQ(get_fault(add_sample(300ms, std::nullopt)), WindowFault::kTooFewSamples);
}

TEST_P(SlidingWindowTest, IsUnknownWhileItLacksADroppedValue) {
  for (const bool can_allocate : {false, true}) {
    limits.can_allocate = can_allocate;
    Datum result;
    for (int index = 0; index < 6000; ++index) {
      result = add_sample(50us, index % 7);
    }
    EXPECT_EQ(get_fault(result),
              can_allocate ? WindowFault::kTooManySamples : WindowFault::kOutOfMemory);
  }
  int known_count = 0;
  for (int index = 0; index < 30; ++index) {
    if (const Datum result = add_sample(10ms, index); result.is_known()) {
      EXPECT_NEAR(result.real, *compute_expected(), 1e-9);
      ++known_count;
    }
  }
  EXPECT_EQ(known_count, 26);
}

INSTANTIATE_TEST_SUITE_P(Functions, SlidingWindowTest, testing::Range(0, 5));

}  // namespace
}  // namespace firmdb::rules
