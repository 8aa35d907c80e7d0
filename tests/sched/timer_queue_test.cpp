#include "sched/timer_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;

/// Keeps a sorted copy of the timers, whose payloads are their numbers.
struct ModelledQueue {
  void add_timer() {
    constexpr std::array<Duration, 4> kMaxDelays{1ms, 64ms, 140ms, 2s};
    const Duration max_delay = kMaxDelays.at(random() % kMaxDelays.size());
    const MonotonicTime time = now - (max_delay / 8) + Duration(random() % max_delay.count());
    model.emplace(MonotonicTime(Duration(time.time_since_epoch().count() | 255)), timer_count);
    queue.add_timer(time, timer_count++);
  }

  void run_timers(std::size_t max_count) {
    // A handler's timers follow those of its own tick, even if they are earlier.
    std::vector<int> expected;
    const auto handle = [&](int number) {
      if (expected.empty()) {
        ASSERT_LE(model.begin()->first, now);
        const auto end = model.upper_bound(model.begin()->first);
        std::for_each(model.begin(), end,
                      [&](const auto& timer) { expected.push_back(timer.second); });
        model.erase(model.begin(), end);
      }
      ASSERT_EQ(number, expected.front());
      expected.erase(expected.begin());
      if (random() % 4 == 0) {
        add_timer();
      }
    };
    queue.run_due_timers(now, handle, max_count);
    ASSERT_TRUE(expected.empty());
  }

  std::mt19937 random{1};
  MonotonicTime now{-1s};
  int timer_count = 0;
  TimerQueue<int> queue;
  std::multimap<MonotonicTime, int> model;
};

TEST(TimerQueue, RunsTimersByTickAndThenInTheOrderOfAddition) {
  ModelledQueue timers;
  for (int step = 0; step < 50'000 && !HasFailure(); ++step) {
    for (auto count = timers.random() % 4; count > 0; --count) {
      timers.add_timer();
    }
    timers.now += Duration(timers.random() % (step % 500 == 0 ? 3'000'000 : 600));
    const bool is_limited = step % 3 == 0;
    timers.run_timers(is_limited ? 2 : SIZE_MAX);
    ASSERT_EQ(timers.queue.get_next_time(),
              timers.model.empty() ? MonotonicTime::max() : timers.model.begin()->first);
    ASSERT_TRUE(is_limited || timers.queue.get_next_time() > timers.now);
  }
}

}  // namespace
}  // namespace firmdb::sched
