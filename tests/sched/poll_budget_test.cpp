#include "sched/poll_budget.h"

#include <gtest/gtest.h>

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;

struct PollBudgetTest : testing::Test {
  /// Runs polls that use their whole limit, and returns the last limit.
  std::uint64_t run_polls(int poll_count, Duration work_cost, bool has_ready_tasks = true) {
    std::uint64_t work_limit = 0;
    for (int index = 0; index < poll_count; ++index) {
      work_limit = budget.begin_poll(now, work_count);
      budget.end_poll(has_ready_tasks);
      work_count += work_limit;
      now += work_cost * static_cast<std::int64_t>(work_limit);
    }
    return work_limit;
  }

  PollBudget budget;
  MonotonicTime now;
  std::uint64_t work_count = 0;
};

TEST_F(PollBudgetTest, FollowsTheCpuSpeed) {
  EXPECT_EQ(run_polls(20, 10us), PollBudget::kMaxWorkCount);
  EXPECT_EQ(run_polls(20, 50us), 10);
  EXPECT_GT(run_polls(20, 1s), 0);
  EXPECT_EQ(run_polls(2, 1us), PollBudget::kMaxWorkCount);
}

TEST_F(PollBudgetTest, IgnoresIdleTime) {
  EXPECT_EQ(run_polls(20, 3000us / PollBudget::kMaxWorkCount, false), PollBudget::kMaxWorkCount);
}

TEST_F(PollBudgetTest, MeasuresTheCostWhileSaturatedAndForgetsItWhileIdle) {
  const auto initial_cost = budget.get_work_cost();
  run_polls(200, 50us);
  EXPECT_NEAR(budget.get_work_cost() / 1.0us, 50, 20);
  EXPECT_LT(budget.get_slack(), 0.1);
  run_polls(100, 10ms, false);
  EXPECT_NEAR(budget.get_work_cost() / 1.0us, initial_cost / 1.0us, 0.1);
}

TEST_F(PollBudgetTest, OneStallBarelyChangesTheCost) {
  const auto initial_cost = budget.get_work_cost();
  run_polls(2, 1ms);
  EXPECT_LT(budget.get_work_cost(), 2 * initial_cost);
}

TEST_F(PollBudgetTest, LongIdleTimeLimitsOnlyOnePoll) {
  run_polls(20, 1ms, false);
  EXPECT_EQ(run_polls(2, 1us), PollBudget::kMaxWorkCount);
}

TEST_F(PollBudgetTest, FallsAfterOneLatePollAndRecoversAfterOneFastPoll) {
  EXPECT_EQ(run_polls(2, 250us, false), 2);
  EXPECT_EQ(run_polls(2, 1us), PollBudget::kMaxWorkCount);
}

}  // namespace
}  // namespace firmdb::sched
