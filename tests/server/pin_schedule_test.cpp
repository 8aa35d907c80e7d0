#include "server/pin_schedule.h"

#include <gtest/gtest.h>

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;

/// Reports contention every 10 ms from `begin` to `end`.
void record_contention(PinSchedule& schedule, MonotonicTime begin, MonotonicTime end) {
  for (MonotonicTime now = begin; now <= end; now += 10ms) {
    schedule.record_contention(now);
  }
}

TEST(PinSchedule, PinsOnlyALeaderAndNotAtOnce) {
  PinSchedule schedule;
  const MonotonicTime start(1h);
  record_contention(schedule, start - 1min, start - 59s);
  EXPECT_FALSE(schedule.should_pin(start));
  schedule.set_leader(true, start);
  EXPECT_FALSE(schedule.should_pin(start + 199ms));
  EXPECT_FALSE(schedule.is_pin_suspended(start + 199ms));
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
  record_contention(schedule, start + 10ms, start + 160ms);
  EXPECT_FALSE(schedule.awaits_idle_cpu(start + 170ms));
}

TEST(PinSchedule, KeepsThePinThroughBriefContention) {
  PinSchedule schedule;
  const MonotonicTime start(1h);
  schedule.set_leader(true, start);
  // The first 200 ms precede the pin.
  record_contention(schedule, start, start + 300ms);
  record_contention(schedule, start + 400ms, start + 500ms);
  EXPECT_TRUE(schedule.should_pin(start + 500ms));
}

TEST(PinSchedule, DoublesTheBackoffUntilAPinLasts) {
  PinSchedule schedule;
  MonotonicTime now(1h);
  schedule.set_leader(true, now - 1s);
  const auto expect_backoff = [&](Duration expected) {
    record_contention(schedule, now, now + 160ms);
    now += 150ms + expected;
    EXPECT_FALSE(schedule.should_pin(now - 1us));
    EXPECT_TRUE(schedule.is_pin_suspended(now - 1us));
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
