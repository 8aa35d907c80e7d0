#include "server/cpu_return_policy.h"

#include <gtest/gtest.h>

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;

TEST(CpuReturnPolicyTest, ReturnsOnlyAfterWaitingOnTheOtherCpu) {
  CpuReturnPolicy policy;
  EXPECT_FALSE(policy.should_return(1s));
  EXPECT_FALSE(policy.should_return(1s + 100us));
  EXPECT_TRUE(policy.should_return(1s + 600us));
  policy.record_own_cpu();
  EXPECT_FALSE(policy.should_return(2s));
}

TEST(CpuReturnPolicyTest, SlowReturnDelaysOnlyTheNextOne) {
  CpuReturnPolicy policy;
  policy.record_return(6ms);
  EXPECT_FALSE(policy.should_return(10ms));
  EXPECT_FALSE(policy.should_return(15ms));
  EXPECT_TRUE(policy.should_return(16ms));
  policy.record_return(20us);
  EXPECT_FALSE(policy.should_return(20ms));
  EXPECT_TRUE(policy.should_return(21ms));
}

}  // namespace
}  // namespace firmdb::server
