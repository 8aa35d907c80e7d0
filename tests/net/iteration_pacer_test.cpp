#include "net/iteration_pacer.h"

#include <gtest/gtest.h>

namespace firmdb::net {
namespace {

using namespace std::chrono_literals;

TEST(IterationPacerTest, IntervalFollowsTheShareOfTimeSpentWaitingForACpu) {
  IterationPacer pacer;
  MonotonicTime now(1s);
  Duration total_wait_time{};
  const auto measure_interval = [&](int wait_percent) {
    for (int count = 0; count < 50; ++count) {
      now += 10ms;
      total_wait_time += 100us * wait_percent;
      pacer.add_sample(total_wait_time, now);
    }
    return pacer.get_interval().count();
  };
  EXPECT_EQ(measure_interval(2), 400);
  EXPECT_LT(pacer.get_cpu_shortage(), 0.03);
  EXPECT_NEAR(measure_interval(15), 1200, 20);
  EXPECT_EQ(measure_interval(60), 2000);
  EXPECT_EQ(pacer.get_cpu_shortage(), 1);
  EXPECT_EQ(measure_interval(0), 400);
}

TEST(IterationPacerTest, ReportsABurstsFirstLongWait) {
  IterationPacer pacer;
  pacer.add_sample(0ms, MonotonicTime(1s));
  pacer.add_sample(1ms, MonotonicTime(1008ms));
  EXPECT_FALSE(pacer.has_recent_wait());
  pacer.add_sample(3ms, MonotonicTime(1016ms));
  EXPECT_TRUE(pacer.has_recent_wait());
  EXPECT_LT(pacer.get_cpu_shortage(), 0.01);
  pacer.add_sample(3ms, MonotonicTime(1216ms));
  EXPECT_FALSE(pacer.has_recent_wait());
}

}  // namespace
}  // namespace firmdb::net
