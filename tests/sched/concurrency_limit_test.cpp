#include "sched/concurrency_limit.h"

#include <gtest/gtest.h>

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;

struct OpenTransactions : testing::Test {
  ConcurrencyLimit limit;
  MonotonicTime now;

  OpenTransactions() {
    for (int count = 0; count < 300; ++count) {
      for (const Criticality criticality : {2, 8, 15}) {
        limit.add_transaction({criticality});
      }
    }
    run_for(100ms, 1ms);
  }

  AdmissionLevel run_for(Duration duration, Duration delay,
                         CpuPressure pressure = CpuPressure::kNone) {
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      limit.add_delay_sample(delay);
      limit.update_admission(now, pressure);
    }
    return limit.update_admission(now, pressure).level;
  }
};

TEST_F(OpenTransactions, AShortStallShedsNothing) { EXPECT_EQ(run_for(15ms, 50ms), 0); }

TEST_F(OpenTransactions, LastingDelayShedsLowestFirstAndNeverTheTopClass) {
  EXPECT_EQ(run_for(50ms, 20ms), 3);
  EXPECT_EQ(run_for(50ms, 20ms), 9);
  EXPECT_EQ(run_for(500ms, 20ms), kMaxCriticality);
  EXPECT_EQ(run_for(700ms, 1ms), 0);
}

TEST_F(OpenTransactions, AModerateDelayShedsOnlyOnASaturatedHost) {
  EXPECT_EQ(run_for(500ms, 6ms), 0);
  EXPECT_EQ(run_for(500ms, 6ms, CpuPressure::kSaturated), kMaxCriticality);
}

TEST_F(OpenTransactions, ContendedCpusShedAtOnceAndLimitTheTopClassLast) {
  constexpr CpuPressure kContended = CpuPressure::kContended;
  EXPECT_EQ(run_for(1ms, 1ms, kContended), 9);
  EXPECT_EQ(run_for(500ms, 8ms, kContended), kMaxCriticality);
  EXPECT_EQ(run_for(50ms, 20ms, kContended), kMaxCriticality + 1);
  EXPECT_EQ(run_for(700ms, 1ms), 0);
}

TEST_F(OpenTransactions, TopClassMissesShedOnlyOnContendedCpus) {
  for (const bool is_cpu_contended : {false, true}) {
    AdmissionLevel level = 0;
    for (int count = 0; count < 10; ++count) {
      limit.record_top_miss();
      level = run_for(12ms, 1ms, is_cpu_contended ? CpuPressure::kContended : CpuPressure::kNone);
    }
    EXPECT_EQ(level, is_cpu_contended ? kMaxCriticality : 0);
  }
}

TEST(ConcurrencyLimit, ASlowPathWithJitterShedsOnlyWhenLoadSlowsItFurther) {
  ConcurrencyLimit limit;
  for (int count = 0; count < 1000; ++count) {
    limit.add_transaction({5});
  }
  MonotonicTime now;
  const auto run_with_delays_up_to = [&](Duration max_delay) {
    for (int count = 0; count < 1000; ++count, now += 1ms) {
      limit.add_delay_sample(max_delay * (count % 5) / 4);
      limit.update_admission(now);
    }
    return limit.update_admission(now).level;
  };
  EXPECT_EQ(run_with_delays_up_to(16ms), 0);
  EXPECT_EQ(run_with_delays_up_to(24ms), 0);
  EXPECT_EQ(run_with_delays_up_to(100ms), 6);
}

TEST(ConcurrencyLimit, ARulesTransactionCountsForItsExpectedChildren) {
  ConcurrencyLimit limit;
  for (int count = 0; count < 100; ++count) {
    limit.add_transaction({5, true});
  }
  EXPECT_EQ(limit.update_admission({}, CpuPressure::kContended).level, 0);
  for (int count = 0; count < 100; ++count) {
    limit.add_fan_out_sample(10);
  }
  EXPECT_EQ(limit.update_admission({}, CpuPressure::kContended).level, 6);
}

}  // namespace
}  // namespace firmdb::sched
