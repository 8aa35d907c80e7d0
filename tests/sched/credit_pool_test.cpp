#include "sched/credit_pool.h"

#include <gtest/gtest.h>

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;

struct CreditPoolTest : testing::Test {
  CreditPoolTest() { pool.update_limits(MonotonicTime(1s), {4us}); }

  std::size_t compute_limit(std::chrono::nanoseconds work_cost, double cpu_shortage,
                            double slack = 0) {
    pool.update_limits(MonotonicTime(1s), {work_cost, slack, cpu_shortage});
    return pool.get_limit();
  }

  CreditPool pool;
};

TEST_F(CreditPoolTest, LimitFollowsTheCostAndTheCpuShortageDownToAFloor) {
  const std::size_t limit = compute_limit(4us, 0);
  EXPECT_EQ(compute_limit(8us, 0), limit / 2);
  EXPECT_EQ(compute_limit(4us, 1), limit / 10);
  EXPECT_GT(compute_limit(1s, 1), 0);
}

TEST_F(CreditPoolTest, SlackAddsCreditsOnlyWithoutACpuShortage) {
  EXPECT_EQ(compute_limit(4us, 0, 1), 2 * compute_limit(4us, 0));
  EXPECT_EQ(compute_limit(4us, 1, 1), compute_limit(4us, 1));
}

TEST_F(CreditPoolTest, AfterAShortageTheLimitGrowsOnlyWithItsUse) {
  const std::size_t full_limit = compute_limit(4us, 0);
  compute_limit(4us, 1);
  MonotonicTime now(1s);
  const auto run_without_shortage = [&](Duration duration, bool has_demand) {
    for (const MonotonicTime end = now + duration; now < end;) {
      pool.update_limits(now += 1ms, {4us, 0, 0});
      while (has_demand && pool.has_free_credit(0, false, 0)) {
        pool.take_credits(0, 1);
      }
    }
    return pool.get_limit();
  };
  EXPECT_EQ(run_without_shortage(5s, false), full_limit / 10);
  EXPECT_LT(run_without_shortage(30ms, true), full_limit / 5);
  EXPECT_EQ(run_without_shortage(400ms, true), full_limit);
  EXPECT_EQ(run_without_shortage(5s, false), full_limit / 10);
  EXPECT_EQ(run_without_shortage(1min, false), full_limit);
}

TEST_F(CreditPoolTest, TopClassKeepsItsCreditsInACpuShortage) {
  const std::size_t limit = compute_limit(4us, 0);
  compute_limit(4us, 1);
  pool.take_credits(kMaxCriticality, limit);
  EXPECT_TRUE(pool.has_free_credit(kMaxCriticality, true, 0));
  EXPECT_FALSE(pool.has_free_credit(kMaxCriticality - 1, false, 0));
}

TEST_F(CreditPoolTest, LessCriticalWorkTakesNoCreditFromMoreCriticalWork) {
  Credits credits = pool.take_credits(5, pool.get_limit());
  EXPECT_FALSE(pool.has_free_credit(4, false, 0));
  EXPECT_FALSE(pool.has_free_credit(5, false, 0));
  EXPECT_TRUE(pool.has_free_credit(5, true, 0));
  EXPECT_TRUE(pool.has_free_credit(6, false, 0));
  pool.release_credits(credits);
  EXPECT_TRUE(pool.has_free_credit(4, false, 0));
}

TEST_F(CreditPoolTest, ReadyTasksHoldCredits) {
  EXPECT_FALSE(pool.has_free_credit(kMaxCriticality, true, pool.get_limit()));
}

TEST_F(CreditPoolTest, CreditsOfAWaitingTransactionReturnOnce) {
  Credits credits = pool.take_credits(5, 7);
  pool.update_limits(MonotonicTime(1s + 27ms), {4us});
  EXPECT_EQ(pool.count_held_credits(0), 7);
  pool.update_limits(MonotonicTime(1s + 32ms), {4us});
  EXPECT_EQ(pool.count_held_credits(0), 0);
  pool.take_credits(5, 3);
  pool.release_credits(credits);
  EXPECT_EQ(pool.count_held_credits(0), 3);
}

}  // namespace
}  // namespace firmdb::sched
