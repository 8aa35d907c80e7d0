#include "launcher/cpu_plan.h"

#include <gmock/gmock.h>

#include "config/cluster_config.h"

namespace firmdb::launcher {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<NodeId> list_nodes(SiteId site_count) {
  return config::make_local_config({.site_count = site_count}).list_nodes();
}

TEST(CpuPlanTest, ReservesACpuForEachLeaderAndSeparatesTheReplicasOfASite) {
  const auto plan = plan_node_cpus(list_nodes(2), {3, 4, 5, 6, 7}, std::nullopt);
  EXPECT_THAT(plan.at({0, 0}).leader_cpus, ElementsAre(3, 5));
  EXPECT_THAT(plan.at({1, 0}).leader_cpus, ElementsAre(4, 6));
  EXPECT_THAT(plan.at({1, 0}).process_cpus, ElementsAre(5, 6, 7));
  EXPECT_THAT(plan.at({1, 0}).follower_cpus, ElementsAre(6));
  EXPECT_THAT(plan.at({1, 1}).follower_cpus, ElementsAre(7));
  EXPECT_THAT(plan.at({1, 2}).follower_cpus, ElementsAre(5));
}

TEST(CpuPlanTest, DisablesTheSendThreadIfOverTwoFollowersShareEachCpu) {
  EXPECT_TRUE(plan_node_cpus(list_nodes(2), {0, 1, 2, 3}, std::nullopt).at({0, 0}).use_send_thread);
  EXPECT_FALSE(plan_node_cpus(list_nodes(2), {0, 1, 2}, std::nullopt).at({0, 0}).use_send_thread);
}

TEST(CpuPlanTest, TellsTheNodesIfLeadersShareTheirCpus) {
  EXPECT_FALSE(plan_node_cpus(list_nodes(2), {0, 1, 2}, std::nullopt).at({0, 0}).shares_cpus);
  EXPECT_TRUE(plan_node_cpus(list_nodes(2), {0, 1}, std::nullopt).at({0, 0}).shares_cpus);
}

TEST(CpuPlanTest, LeadersWhoseFollowersRunElsewhereCanHandOver) {
  EXPECT_FALSE(plan_node_cpus({{0, 0}, {1, 0}}, {0, 1}, std::nullopt).at({0, 0}).shares_cpus);
}

TEST(CpuPlanTest, AssignsNothingToASingleSite) {
  EXPECT_THAT(plan_node_cpus(list_nodes(1), {0, 1, 2, 3}, std::nullopt), IsEmpty());
}

TEST(CpuPlanTest, ReservesNoCpuIfTooFewWouldRemain) {
  const NodeCpus cpus = plan_node_cpus(list_nodes(2), {4, 5}, std::nullopt).at({1, 0});
  EXPECT_THAT(cpus.leader_cpus, IsEmpty());
  EXPECT_THAT(cpus.process_cpus, ElementsAre(4, 5));
}

TEST(CpuPlanTest, SparesTheDisksInterruptCpuUnlessCpusAreFew) {
  EXPECT_THAT(plan_node_cpus(list_nodes(2), {0, 1, 2, 3, 4, 5, 6, 7}, 5).at({0, 0}).process_cpus,
              ElementsAre(2, 3, 4, 6, 7));
  EXPECT_THAT(plan_node_cpus(list_nodes(2), {2, 3, 4, 5}, 5).at({0, 0}).process_cpus,
              ElementsAre(4, 5));
}

}  // namespace
}  // namespace firmdb::launcher
