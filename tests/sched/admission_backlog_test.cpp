#include "sched/admission_backlog.h"

#include <gmock/gmock.h>

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;
using Backlog = AdmissionBacklog<std::size_t>;

struct AdmissionBacklogTest : testing::Test {
  Backlog backlog;
  MonotonicTime now;

  /// Returns the displaced work.
  std::optional<std::size_t> add_work(std::size_t work, Criticality criticality,
                                      Duration lifetime = 100ms) {
    const auto displaced = backlog.add_entry({work, criticality, now}, now + lifetime);
    return displaced ? std::optional(displaced->work) : std::nullopt;
  }
};

TEST_F(AdmissionBacklogTest, StartsTheMostCriticalAndThenTheNewestWork) {
  add_work(1, 9);
  now += 1ms;
  add_work(2, 9);
  add_work(3, 4);
  EXPECT_EQ(backlog.get_max_criticality(), 9);
  for (const std::size_t expected : {2, 1, 3}) {
    EXPECT_EQ(backlog.take_next_entry().work, expected);
  }
  EXPECT_EQ(backlog.get_max_criticality(), 0);
}

TEST_F(AdmissionBacklogTest, ExpiresEachEntryAtItsOwnTime) {
  add_work(1, 9, 50ms);
  add_work(2, 9, 10ms);
  add_work(3, 4, 20ms);
  std::vector<std::size_t> expired;
  EXPECT_EQ(
      backlog.remove_expired(now + 20ms, [&](const auto& entry) { expired.push_back(entry.work); }),
      now + 50ms);
  EXPECT_THAT(expired, testing::UnorderedElementsAre(2, 3));
  EXPECT_EQ(backlog.size(), 1);
}

TEST_F(AdmissionBacklogTest, HoldsABurstUpToItsCapacity) {
  for (std::size_t work = 0; work < Backlog::kCapacity; ++work) {
    ASSERT_EQ(add_work(work, 4), std::nullopt);
  }
  EXPECT_EQ(add_work(Backlog::kCapacity, 4), 0);
}

TEST_F(AdmissionBacklogTest, NewWorkDisplacesOverdueWorkOfItsOwnCriticality) {
  for (std::size_t work = 0; work < Backlog::kRetainedCount; ++work, now += 1ms) {
    ASSERT_EQ(add_work(work, 9), std::nullopt);
  }
  EXPECT_EQ(add_work(100, 4), std::nullopt);
  EXPECT_EQ(add_work(101, 9), 0);
  EXPECT_EQ(add_work(102, 9), 1);
}

}  // namespace
}  // namespace firmdb::sched
