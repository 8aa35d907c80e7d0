#include "sched/load_controller.h"

#include <gtest/gtest.h>

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;

TEST(LoadControllerTest, ACpuShortageBatchesMoreAndCopiesNothing) {
  const auto compute_policy = [](double cpu_shortage) {
    return LoadController().update_policy({}, {.open_count = 400, .cpu_shortage = cpu_shortage});
  };
  EXPECT_EQ(compute_policy(1).entry_interval, 2 * compute_policy(0).entry_interval);
  EXPECT_EQ(compute_policy(1).redundancy_budget, 0);
  EXPECT_EQ(compute_policy(1).admission_level, 0);
}

TEST(LoadControllerTest, ASheddingContactReducesCopiesForAWhile) {
  LoadController controller;
  controller.update_policy({}, {.contact_level = 9});
  EXPECT_LT(controller.update_policy(MonotonicTime(99ms), {}).redundancy_budget,
            LoadPolicy::kMaxRedundancyBudget);
  EXPECT_EQ(controller.update_policy(MonotonicTime(100ms), {}).redundancy_budget,
            LoadPolicy::kMaxRedundancyBudget);
}

}  // namespace
}  // namespace firmdb::sched
