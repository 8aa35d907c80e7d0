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

TEST(IterationPacerTest, ReportsABurstsFirstLongWaitOnSharedCpus) {
  IterationPacer pacer;
  pacer.add_sample(0ms, MonotonicTime(1s));
  pacer.add_sample(1ms, MonotonicTime(1008ms));
  EXPECT_EQ(pacer.get_shared_cpu_shortage(), 0);
  EXPECT_FALSE(pacer.take_migration_request());
  pacer.add_sample(5ms, MonotonicTime(1016ms));
  EXPECT_TRUE(pacer.take_migration_request());
  EXPECT_FALSE(pacer.take_migration_request());
  EXPECT_EQ(pacer.get_shared_cpu_shortage(), 1);
  EXPECT_LT(pacer.get_cpu_shortage(), 0.03);
  for (MonotonicTime now(1024ms); now <= MonotonicTime(1216ms); now += 8ms) {
    pacer.add_sample(5ms, now);
  }
  EXPECT_EQ(pacer.get_shared_cpu_shortage(), 0);
}

TEST(IterationPacerTest, ShortageOnSharedCpusGrowsWithTheWait) {
  const auto measure_shortage = [](Duration wait_per_sample) {
    IterationPacer pacer;
    for (int index = 0; index < 100; ++index) {
      pacer.add_sample(index * wait_per_sample, MonotonicTime(1s + (index * 8ms)));
    }
    return pacer.get_shared_cpu_shortage();
  };
  EXPECT_EQ(measure_shortage(700us), 0);
  EXPECT_NEAR(measure_shortage(1200us), 0.5, 0.02);
  EXPECT_EQ(measure_shortage(1700us), 1);
}

}  // namespace
}  // namespace firmdb::net
