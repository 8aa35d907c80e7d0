#include "server/pin_schedule.h"

#include <gtest/gtest.h>

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;

TEST(PinSchedule, PinsOnlyALeaderAndNotAtOnce) {
  PinSchedule schedule;
  const MonotonicTime start(1h);
  schedule.record_contention(start - 1min);
  EXPECT_FALSE(schedule.should_pin(start));
  schedule.set_leader(true, start);
  EXPECT_FALSE(schedule.should_pin(start + 199ms));
  EXPECT_TRUE(schedule.should_pin(start + 200ms));
  schedule.set_leader(false, start + 1s);
  EXPECT_FALSE(schedule.should_pin(start + 1s));
}

TEST(PinSchedule, PinsANewLeaderAsSoonAsItsCpuIsIdle) {
  PinSchedule schedule;
  const MonotonicTime start(1h);
  schedule.set_leader(true, start);
  EXPECT_TRUE(schedule.awaits_idle_cpu(start + 2ms));
  schedule.record_idle_cpu(start + 2ms);
  EXPECT_TRUE(schedule.should_pin(start + 2ms));
  schedule.record_contention(start + 50ms);
  EXPECT_FALSE(schedule.awaits_idle_cpu(start + 60ms));
}

TEST(PinSchedule, DoublesTheBackoffUntilAPinLasts) {
  PinSchedule schedule;
  MonotonicTime now(1h);
  schedule.set_leader(true, now - 1s);
  const auto expect_backoff = [&](Duration expected) {
    schedule.record_contention(now);
    schedule.record_contention(now + 10ms);
    now += expected;
    EXPECT_FALSE(schedule.should_pin(now - 1us));
    EXPECT_TRUE(schedule.should_pin(now));
  };
  expect_backoff(500ms);
  expect_backoff(1s);
  expect_backoff(2s);
  now += 1min;
  expect_backoff(500ms);
}

}  // namespace
}  // namespace firmdb::server
