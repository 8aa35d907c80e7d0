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

  AdmissionLevel run_for(Duration duration, Duration delay) {
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      limit.add_delay_sample(delay);
      limit.update_admission(now);
    }
    return limit.update_admission(now).level;
  }
};

TEST_F(OpenTransactions, AShortStallShedsNothing) { EXPECT_EQ(run_for(15ms, 50ms), 0); }

TEST_F(OpenTransactions, LastingDelayShedsLowestFirstAndNeverTheTopClass) {
  EXPECT_EQ(run_for(50ms, 20ms), 3);
  EXPECT_EQ(run_for(50ms, 20ms), 9);
  EXPECT_EQ(run_for(500ms, 20ms), kMaxCriticality);
  EXPECT_EQ(run_for(700ms, 1ms), 0);
}

}  // namespace
}  // namespace firmdb::sched
