#include "sched/run_queue.h"

#include <gtest/gtest.h>

#include "sched/peak_level.h"
#include "sched/restart_budget.h"

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;

std::string get_run_order(SchedulingPolicy policy) {
  RunQueue queue(policy);
  std::string order;
  queue.push_task(3, WallTime(20ms), MonotonicTime(1ms), [&] { order += 'a'; });
  queue.push_task(9, WallTime(90ms), MonotonicTime(2ms), [&] { order += 'b'; });
  queue.push_task(9, WallTime(50ms), MonotonicTime(3ms), [&] { order += 'c'; });
  while (!queue.empty()) {
    queue.pop_task()();
  }
  return order;
}

/// Returns an empty queue that has recently run a task of kMaxCriticality.
RunQueue make_queue_with_top_class() {
  RunQueue queue(SchedulingPolicy::kCriticality);
  queue.push_task(kMaxCriticality, {}, {}, [] {});
  queue.pop_task();
  return queue;
}

TEST(RunQueue, OrdersTasksByPolicy) {
  EXPECT_EQ(get_run_order(SchedulingPolicy::kCriticality), "cba");
  EXPECT_EQ(get_run_order(SchedulingPolicy::kEarliestDeadline), "acb");
  EXPECT_EQ(get_run_order(SchedulingPolicy::kFifo), "abc");
}

TEST(RunQueue, PauseDoesNotDelayMoreCriticalTasks) {
  RunQueue queue = make_queue_with_top_class();
  queue.push_task(3, {}, {}, [] {});
  queue.push_task(3, {}, {}, [] {});
  queue.pop_task();
  queue.pause_last_level(MonotonicTime(5ms));
  EXPECT_EQ(queue.get_ready_time(), MonotonicTime(5ms));
  queue.push_task(4, {}, {}, [] {});
  EXPECT_EQ(queue.get_ready_time(), MonotonicTime::min());
}

TEST(RunQueue, RefusesTheTopClassOnlyBehindALongAndOldBacklog) {
  RunQueue queue = make_queue_with_top_class();
  queue.push_task(4, {}, {}, [] {});
  EXPECT_EQ(queue.get_admission({MonotonicTime(30ms)}).level, 5);
  queue.push_task(kMaxCriticality, {}, {}, [] {});
  EXPECT_EQ(queue.get_admission({MonotonicTime(30ms)}).level, kMaxCriticality);
  for (int count = 0; count < 600; ++count) {
    queue.push_task(kMaxCriticality, {}, {}, [] {});
  }
  EXPECT_EQ(queue.get_admission({MonotonicTime(10ms)}).level, 0);
  EXPECT_EQ(queue.get_admission({MonotonicTime(30ms)}).level, kMaxCriticality + 1);
}

TEST(RunQueue, ToleratesALongerDelayWhileTheNextTaskHasMoreTimeLeft) {
  RunQueue queue = make_queue_with_top_class();
  const auto get_level_at = [&](Duration time) {
    return queue.get_admission({MonotonicTime(time), WallTime(time)}).level;
  };
  queue.push_task(4, WallTime(10s), {}, [] {});
  EXPECT_EQ(get_level_at(50ms), 0);
  EXPECT_EQ(get_level_at(51ms), 5);
  queue.push_task(4, WallTime(80ms), {}, [] {});
  EXPECT_EQ(get_level_at(40ms), 0);
  EXPECT_EQ(get_level_at(41ms), 5);
  queue.push_task(kMaxCriticality, WallTime(10s), {}, [] {});
  EXPECT_EQ(get_level_at(26ms), kMaxCriticality);
}

TEST(RunQueue, ToleratesARecurringStallAndThenRefusesLessCriticalWorkFirst) {
  RunQueue queue = make_queue_with_top_class();
  queue.push_task(4, {}, {}, [] {});
  EXPECT_EQ(queue.get_admission({MonotonicTime(41ms)}, 16ms).level, 0);
  EXPECT_EQ(queue.get_admission({MonotonicTime(42ms)}, 16ms).level, 4);
  EXPECT_EQ(queue.get_admission({MonotonicTime(57ms)}, 16ms).level, 4);
  EXPECT_EQ(queue.get_admission({MonotonicTime(58ms)}, 16ms).level, 5);
}

TEST(RunQueue, TheTopClassIsTheHighestOfTheLastMinute) {
  RunQueue queue(SchedulingPolicy::kCriticality);
  queue.push_task(12, {}, {}, [] {});
  EXPECT_EQ(queue.get_admission({MonotonicTime(30ms)}).level, 12);
  queue.push_task(4, {}, MonotonicTime(59s), [] {});
  EXPECT_EQ(queue.get_top_criticality(), 12);
  queue.push_task(4, {}, MonotonicTime(60s), [] {});
  EXPECT_EQ(queue.get_top_criticality(), 4);
}

TEST(RestartBudget, DeniesLessCriticalWorkFirstAndRefills) {
  RestartBudget budget;
  while (budget.try_restart(0, kMaxCriticality)) {
  }
  EXPECT_TRUE(budget.try_restart(1, kMaxCriticality));
  for (int count = 0; count < 10; ++count) {
    budget.add_transaction();
  }
  EXPECT_TRUE(budget.try_restart(0, kMaxCriticality));
}

TEST(RunQueue, StartedWorkPrecedesNewWorkOfItsCriticalityOnly) {
  RunQueue queue(SchedulingPolicy::kCriticality);
  std::string order;
  queue.push_task(3, WallTime(10ms), {}, [&] { order += 'a'; }, Progress::kNew);
  queue.push_task(3, WallTime(90ms), {}, [&] { order += 'b'; }, Progress::kStarted);
  queue.push_task(4, WallTime(99ms), {}, [&] { order += 'c'; }, Progress::kNew);
  while (!queue.empty()) {
    queue.pop_task()();
  }
  EXPECT_EQ(order, "cba");
}

TEST(RunQueue, OtherSitesShedACriticalityOnlyIfItsStartedWorkWaits) {
  RunQueue queue = make_queue_with_top_class();
  queue.push_task(4, {}, {}, [] {}, Progress::kNew);
  EXPECT_EQ(queue.get_admission({MonotonicTime(30ms)}).level, 5);
  EXPECT_EQ(queue.get_admission({MonotonicTime(30ms)}).remote_level, 4);
  queue.push_task(4, {}, {}, [] {}, Progress::kStarted);
  EXPECT_EQ(queue.get_admission({MonotonicTime(30ms)}).remote_level, 5);
}

TEST(PeakLevel, RisesAtOnceAndFallsAfterTheHoldTime) {
  PeakLevel peak(100ms);
  EXPECT_EQ(peak.update_level(9, MonotonicTime(0ms)), 9);
  EXPECT_EQ(peak.update_level(2, MonotonicTime(99ms)), 9);
  EXPECT_EQ(peak.update_level(2, MonotonicTime(100ms)), 2);
  EXPECT_EQ(peak.update_level(9, MonotonicTime(200ms)), 9);
  EXPECT_EQ(peak.update_level(5, MonotonicTime(250ms)), 9);
  EXPECT_EQ(peak.update_level(0, MonotonicTime(300ms)), 5);
}

}  // namespace
}  // namespace firmdb::sched
