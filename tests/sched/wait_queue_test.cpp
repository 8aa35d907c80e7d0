#include "sched/wait_queue.h"

#include <gtest/gtest.h>

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;

struct WaitQueueTest : testing::Test {
  using Queue = WaitQueue<char>;

  std::optional<Queue::Entry> add_entry(char name, Criticality criticality, Duration max_wait,
                                        SourceId source = 0) {
    return queue.add_entry({{0, ++entry_count}, criticality, source, now, now + max_wait, name});
  }

  std::string take_all_entries() {
    std::string order;
    while (queue.size() > 0) {
      order += queue.take_next_entry(now).work;
    }
    return order;
  }

  Queue queue;
  MonotonicTime now;
  std::uint64_t entry_count = 0;
};

TEST_F(WaitQueueTest, OrdersByCriticalityAndThenByExpiry) {
  add_entry('a', 3, 10ms);
  add_entry('b', 9, 90ms);
  add_entry('c', 9, 50ms);
  EXPECT_EQ(take_all_entries(), "cba");
}

TEST_F(WaitQueueTest, OverdueQueueServesTheLastToExpireUnlessANewEntryIsUrgent) {
  add_entry('a', 3, 100ms);
  now += kMaxQueueDelay + 1ms;
  add_entry('b', 3, 100ms);
  add_entry('c', 3, 20ms);
  EXPECT_EQ(take_all_entries(), "cba");
}

TEST_F(WaitQueueTest, SourcesOfOneCriticalityTakeTurns) {
  for (const char name : {'a', 'b', 'c'}) {
    add_entry(name, 3, 10ms, 1);
  }
  add_entry('x', 3, 90ms, 2);
  EXPECT_EQ(take_all_entries(), "axbc");
}

TEST_F(WaitQueueTest, ExpiresEachEntryAtItsOwnTime) {
  add_entry('a', 9, 30ms);
  add_entry('b', 3, 10ms);
  EXPECT_FALSE(queue.take_expired_entry(now + 9ms));
  EXPECT_EQ(queue.take_expired_entry(now + 10ms)->work, 'b');
  EXPECT_EQ(queue.get_next_expiry(), now + 30ms);
}

TEST_F(WaitQueueTest, FullCriticalityDisplacesOnlyEntriesOfTheSameSource) {
  add_entry('a', 3, 10ms);
  while (queue.size() < Queue::kCapacity) {
    ASSERT_FALSE(add_entry('b', 3, 20ms));
  }
  EXPECT_FALSE(add_entry('x', 3, 5ms, 1));
  EXPECT_FALSE(add_entry('y', 4, 5ms));
  EXPECT_EQ(add_entry('c', 3, 20ms)->work, 'a');
}

TEST_F(WaitQueueTest, BacklogAgeCountsTheEntriesAtOrAboveACriticality) {
  add_entry('a', 3, 1s);
  now += 10ms;
  add_entry('b', 9, 1s);
  ASSERT_EQ(queue.take_entry({0, 1})->work, 'a');
  now += 5ms;
  EXPECT_EQ(queue.get_backlog_age(3, now), 15ms);
  EXPECT_EQ(queue.get_backlog_age(4, now), 5ms);
  EXPECT_EQ(queue.get_backlog_age(10, now), 0ms);
  take_all_entries();
  add_entry('c', 3, 1s);
  EXPECT_EQ(queue.get_backlog_age(3, now), 0ms);
}

}  // namespace
}  // namespace firmdb::sched
