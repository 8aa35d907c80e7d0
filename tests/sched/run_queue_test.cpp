#include "sched/run_queue.h"

#include <gtest/gtest.h>

#include "sched/peak_level.h"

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

TEST(RunQueue, CountsTasksAndFindsTheMostCriticalOverdueOne) {
  RunQueue queue(SchedulingPolicy::kCriticality);
  queue.push_task(4, {}, MonotonicTime(0ms), [] {});
  queue.push_task(9, {}, MonotonicTime(10ms), [] {});
  EXPECT_EQ(queue.count_tasks(4), 2);
  EXPECT_EQ(queue.count_tasks(5), 1);
  EXPECT_EQ(queue.get_overdue_level(MonotonicTime(25ms), 25ms), 0);
  EXPECT_EQ(queue.get_overdue_level(MonotonicTime(26ms), 25ms), 5);
  EXPECT_EQ(queue.get_overdue_level(MonotonicTime(36ms), 25ms), 10);
}

TEST(RunQueue, TheTopClassIsTheHighestOfTheLastMinute) {
  RunQueue queue(SchedulingPolicy::kCriticality);
  queue.push_task(12, {}, {}, [] {});
  queue.push_task(4, {}, MonotonicTime(59s), [] {});
  EXPECT_EQ(queue.get_top_criticality(), 12);
  queue.push_task(4, {}, MonotonicTime(60s), [] {});
  EXPECT_EQ(queue.get_top_criticality(), 4);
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
