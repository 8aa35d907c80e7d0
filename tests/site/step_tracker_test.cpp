#include "site/step_tracker.h"

#include <gtest/gtest.h>

namespace firmdb::site {
namespace {

using namespace std::chrono_literals;

TEST(StepTrackerTest, NewLeaderInfersTheCorrectionOfALoggedStepThatItMissed) {
  constexpr Duration kTolerance = 12ms;
  const Instant start{MonotonicTime(1s), WallTime(100h)};
  StepTracker steps;
  steps.observe_time(start, {}, kTolerance);
  steps.update_continuity(start, {}, start.wall, kTolerance, true);

  const Instant election{start.monotonic + 30ms, start.wall + 30ms};
  steps.observe_time(election, 8h, kTolerance);
  steps.update_continuity(election, 8h, start.wall + 10ms, kTolerance, false);
  EXPECT_FALSE(steps.is_continuous());
  steps.adopt_log(election, 8h, start.wall + 10ms, kTolerance);
  EXPECT_EQ(steps.get_unlogged_forward_offset(), 8h);
}

TEST(StepTrackerTest, RestartedFollowerAdoptsAStepThatIsLoggedAfterTheFirstEntry) {
  constexpr Duration kTolerance = 12ms;
  const Instant start{MonotonicTime(1s), WallTime(100h)};
  const WallTime logged_time = start.wall + 8h;
  StepTracker steps;
  steps.observe_time(start, {}, kTolerance);
  steps.update_continuity(start, {}, logged_time, kTolerance, true);
  EXPECT_FALSE(steps.is_continuous());

  steps.update_continuity(start, 8h, logged_time, kTolerance, true);
  EXPECT_TRUE(steps.is_continuous());
  EXPECT_EQ(steps.get_offset(), 8h);
}

class LateMeasurementTest : public testing::Test {
 protected:
  static constexpr Duration kTolerance = 12ms;

  LateMeasurementTest() {
    steps_.observe_time(now_, {}, kTolerance);
    steps_.update_continuity(now_, {}, now_.wall, kTolerance, true);
    steps_.check_missed_forward_step({}, kTolerance);
  }

  void advance_clocks(Duration elapsed, Duration step) {
    now_ = {now_.monotonic + elapsed, now_.wall + elapsed + step};
    steps_.observe_time(now_, {}, kTolerance);
  }

  /// The predecessor has logged a forward step of 1 s, and its last entry at `logged_time`.
  void become_leader(WallTime logged_time) {
    if (steps_.check_missed_forward_step(1s, kTolerance)) {
      steps_.adopt_missed_forward_step(1s, now_.monotonic);
    }
    steps_.adopt_log(now_, {}, logged_time, kTolerance);
    steps_.adopt_forward_offset(1s);
  }

  Instant now_{MonotonicTime(1s), WallTime(100h)};
  StepTracker steps_;
};

TEST_F(LateMeasurementTest, StepThatIsMeasuredAfterItsRecordIsNotLoggedAtTheElection) {
  const WallTime logged_time = now_.wall + 1s;
  advance_clocks(2s, 1s);
  become_leader(logged_time);
  EXPECT_EQ(steps_.get_forward_offset(), 1s);
}

TEST_F(LateMeasurementTest, StepThatIsMeasuredAfterTheElectionIsNotLoggedButTheNextIs) {
  const WallTime logged_time = now_.wall + 1s;
  advance_clocks(2s, {});
  become_leader(logged_time);
  advance_clocks(100ms, 1s);
  EXPECT_EQ(steps_.get_forward_offset(), 1s);
  advance_clocks(100ms, 1s);
  EXPECT_EQ(steps_.get_forward_offset(), 2s);
}

TEST_F(LateMeasurementTest, StepThatWasMissedForGoodHidesNoLaterOne) {
  const WallTime logged_time = now_.wall + 1s;
  advance_clocks(2s, {});
  become_leader(logged_time);
  advance_clocks(10s, 1s);
  EXPECT_EQ(steps_.get_forward_offset(), 2s);
}

}  // namespace
}  // namespace firmdb::site
