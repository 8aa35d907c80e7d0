#include "sched/load_controller.h"

#include <gtest/gtest.h>

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;

struct LoadControllerTest : testing::Test {
  LoadController controller;
  MonotonicTime now;
  Criticality top_criticality = kMaxCriticality;

  void add_transactions(int count, LoadController::Ticket ticket) {
    for (; count > 0; --count) {
      controller.add_transaction(ticket);
    }
  }

  AdmissionLevel update_level() {
    return controller.update_policy(now, {.top_criticality = top_criticality}).admission_level;
  }

  AdmissionLevel run_for(Duration duration, Duration delay) {
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      controller.add_delay_sample(delay);
      update_level();
    }
    return update_level();
  }
};

/// The parameter is the highest criticality in use.
struct OpenTransactions : LoadControllerTest, testing::WithParamInterface<int> {
  OpenTransactions() {
    top_criticality = GetParam();
    for (const Criticality criticality : {Criticality{2}, Criticality{8}, top_criticality}) {
      add_transactions(300, {criticality});
    }
    run_for(100ms, 1ms);
  }
};

INSTANTIATE_TEST_SUITE_P(TopCriticalities, OpenTransactions, testing::Values(12, 15),
                         testing::PrintToStringParamName());

TEST_P(OpenTransactions, AShortStallShedsNothing) { EXPECT_EQ(run_for(15ms, 50ms), 0); }

TEST_P(OpenTransactions, AModerateDelayShedsNothing) { EXPECT_EQ(run_for(500ms, 6ms), 0); }

TEST_P(OpenTransactions, StallsThatDelayHalfOfTheDecisionsShedNothing) {
  for (int count = 0; count < 100; ++count) {
    run_for(3ms, 20ms);
    ASSERT_EQ(run_for(3ms, 3ms), 0);
  }
}

TEST_P(OpenTransactions, LastingDelayShedsLowestFirstAndNeverTheTopClass) {
  EXPECT_EQ(run_for(50ms, 20ms), 3);
  EXPECT_EQ(run_for(50ms, 20ms), 9);
  EXPECT_EQ(run_for(500ms, 20ms), top_criticality);
  EXPECT_EQ(run_for(700ms, 1ms), 0);
}

TEST_P(OpenTransactions, TheTopClassIsRefusedOnlyFarAboveTheLimit) {
  EXPECT_EQ(run_for(600ms, 20ms), top_criticality);
  add_transactions(1000, {top_criticality});
  EXPECT_EQ(update_level(), top_criticality + 1);
}

TEST_F(LoadControllerTest, ACpuShortageBatchesMoreBeforeItSheds) {
  const auto update_policy = [&](double cpu_shortage, AdmissionLevel contact_level) {
    return controller.update_policy(
        now, {.top_criticality = 15, .contact_level = contact_level, .cpu_shortage = cpu_shortage});
  };
  add_transactions(400, {5});
  EXPECT_EQ(update_policy(1, 0).entry_interval, 2 * update_policy(0, 0).entry_interval);
  EXPECT_EQ(update_policy(1, 0).redundancy_budget, 0);
  EXPECT_EQ(update_policy(1, 0).admission_level, 0);
  EXPECT_EQ(update_policy(1, 9).admission_level, 9);
  EXPECT_EQ(update_policy(0, 9).admission_level, 0);
  add_transactions(400, {5});
  EXPECT_EQ(update_policy(1, 0).admission_level, 6);
  EXPECT_EQ(run_for(200ms, 1ms), 0);
}

TEST_F(LoadControllerTest, OnSharedCpusABusyTopClassLeavesNothingToTheOthers) {
  const auto get_level = [&](bool shares_cpus, int top_count, double cpu_shortage) {
    controller = LoadController(shares_cpus);
    add_transactions(top_count, {15});
    add_transactions(100, {5});
    return controller.update_policy(now, {.top_criticality = 15, .cpu_shortage = cpu_shortage})
        .admission_level;
  };
  EXPECT_EQ(get_level(true, 40, 1), 15);
  EXPECT_EQ(get_level(true, 4000, 1), 15);
  EXPECT_EQ(get_level(true, 10, 1), 0);
  EXPECT_EQ(get_level(true, 40, 0.5), 0);
  EXPECT_EQ(get_level(false, 40, 1), 0);
}

TEST_F(LoadControllerTest, OnSharedCpusAWaitingTopClassRefusesNothing) {
  controller = LoadController(true);
  const auto get_level_after = [&](Duration duration) {
    AdmissionLevel level = 0;
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      level =
          controller.update_policy(now, {.top_criticality = 15, .cpu_shortage = 1}).admission_level;
    }
    return level;
  };
  add_transactions(40, {15});
  EXPECT_EQ(get_level_after(110ms), 0);
  add_transactions(40, {15});
  EXPECT_EQ(get_level_after(40ms), 15);
}

TEST_F(LoadControllerTest, ASlowPathWithJitterShedsOnlyWhenLoadSlowsItFurther) {
  add_transactions(1000, {5});
  const auto run_with_delays_up_to = [&](Duration max_delay) {
    for (int count = 0; count < 1000; ++count, now += 1ms) {
      controller.add_delay_sample(max_delay * (count % 5) / 4);
      update_level();
    }
    return update_level();
  };
  EXPECT_EQ(run_with_delays_up_to(16ms), 0);
  EXPECT_EQ(run_with_delays_up_to(24ms), 0);
  EXPECT_EQ(run_with_delays_up_to(100ms), 6);
}

TEST_F(LoadControllerTest, DelayThatRecurringStallsExplainShedsNothing) {
  add_transactions(1000, {5});
  const auto run_with_delay = [&](Duration delay) {
    for (int count = 0; count < 500; ++count, now += 1ms) {
      controller.add_delay_sample(delay, 16ms);
      update_level();
    }
    return update_level();
  };
  EXPECT_EQ(run_with_delay(1ms), 0);
  EXPECT_EQ(run_with_delay(20ms), 0);
  EXPECT_EQ(run_with_delay(30ms), 6);
}

TEST_F(LoadControllerTest, ARulesTransactionCountsForItsExpectedChildren) {
  // The delay lowers the limit to its minimum, which exceeds the number of transactions.
  add_transactions(100, {5, true});
  run_for(100ms, 1ms);
  EXPECT_EQ(run_for(100ms, 20ms), 0);
  for (int count = 0; count < 100; ++count) {
    controller.add_fan_out_sample(10);
  }
  EXPECT_EQ(update_level(), 6);
}

}  // namespace
}  // namespace firmdb::sched
