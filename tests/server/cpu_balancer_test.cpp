#include "server/cpu_balancer.h"

#include <gtest/gtest.h>

namespace firmdb::server {
namespace {

int select_cpu(NodeLoad own, const std::vector<NodeLoad>& others) {
  return balance_cpus({4, 5, 6}, own, others).cpu;
}

TEST(CpuBalancer, KeepsASiteTogetherWhileItsCpuHasIdleTime) {
  EXPECT_EQ(select_cpu({4, 0.1}, {{4, 0.3}, {4, 0.1}}), 4);
}

TEST(CpuBalancer, MovesTheLightestNodeOfABusyCpuToTheLeastLoadedOne) {
  EXPECT_EQ(select_cpu({4, 0.2}, {{4, 0.7}, {5, 0.5}, {6, 0.4}}), 6);
  EXPECT_EQ(select_cpu({4, 0.7}, {{4, 0.2}, {5, 0.5}}), 4);
}

TEST(CpuBalancer, DoesNotMoveForASmallGain) {
  EXPECT_EQ(select_cpu({4, 0.2}, {{4, 0.7}, {5, 0.65}, {6, 0.65}}), 4);
}

TEST(CpuBalancer, UtilizationOmitsNodesOnOtherCpus) {
  const std::vector<NodeLoad> others{{5, 0.9}, {7, 1.0}};
  EXPECT_DOUBLE_EQ(balance_cpus({4, 5, 6}, {4, 0.6}, others).utilization, 0.5);
}

}  // namespace
}  // namespace firmdb::server
