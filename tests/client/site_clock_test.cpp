#include "client/site_clock.h"

#include <gtest/gtest.h>

namespace firmdb::client {
namespace {

using namespace std::chrono_literals;

class SiteClockTest : public testing::Test {
 protected:
  void SetUp() override {
    clock_.add_sample(MonotonicTime(0ms), WallTime(1h + 1ms), MonotonicTime(2ms));
  }

  [[nodiscard]] Duration get_offset() const {
    return clock_.get_site_time(MonotonicTime{}).value().time_since_epoch();
  }

  SiteClock clock_;
};

TEST_F(SiteClockTest, DelayedReplyKeepsEstimate) {
  clock_.add_sample(MonotonicTime(50ms), WallTime(1h + 51ms), MonotonicTime(450ms));
  EXPECT_EQ(get_offset(), 1h);
}

TEST_F(SiteClockTest, SmallCorrectionDoesNotAdmitTheNextDelayedReply) {
  clock_.add_sample(MonotonicTime(50ms), WallTime(1h + 49900us), MonotonicTime(450ms));
  clock_.add_sample(MonotonicTime(100ms), WallTime(1h + 100ms), MonotonicTime(460ms));
  EXPECT_EQ(get_offset(), 1h - 100us);
}

TEST_F(SiteClockTest, DelayedReplyAfterAnIdlePeriodKeepsEstimate) {
  clock_.add_sample(MonotonicTime(7000ms), WallTime(1h + 7007ms), MonotonicTime(7008ms));
  EXPECT_EQ(get_offset(), 1h);
}

TEST_F(SiteClockTest, ClockStepIsFollowedEvenBySlowSample) {
  clock_.add_sample(MonotonicTime(50ms), WallTime(9h + 55ms), MonotonicTime(60ms));
  EXPECT_LE(std::chrono::abs(get_offset() - 9h), 5ms);
}

TEST_F(SiteClockTest, ReorderedReplyDoesNotUndoAStep) {
  clock_.add_sample(MonotonicTime(100ms), WallTime(9h + 101ms), MonotonicTime(102ms));
  clock_.add_sample(MonotonicTime(50ms), WallTime(1h + 51ms), MonotonicTime(300ms));
  EXPECT_EQ(get_offset(), 9h);
}

TEST_F(SiteClockTest, ImpossibleSampleIsIgnored) {
  clock_.add_sample(MonotonicTime::min(), WallTime(5h), MonotonicTime(60ms));
  clock_.add_sample(MonotonicTime(60ms), WallTime::max(), MonotonicTime(60ms));
  EXPECT_EQ(get_offset(), 1h);
}

}  // namespace
}  // namespace firmdb::client
