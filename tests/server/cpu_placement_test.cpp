#include "server/cpu_placement.h"

#include <gmock/gmock.h>

namespace firmdb::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

config::ClusterConfig make_config(const std::vector<std::string>& hosts) {
  config::ClusterConfig config;
  for (const std::string& host : hosts) {
    config.sites.emplace_back().replicas.emplace_back().address.host = host;
  }
  return config;
}

TEST(CpuPlacement, ReservesOneCpuForEachSiteOnTheHost) {
  const CpuPlacement placement =
      plan_cpu_placement(make_config({"a", "b", "a"}), {2, 0}, {4, 5, 6, 7});
  EXPECT_THAT(placement.leader_cpus, ElementsAre(5));
  EXPECT_THAT(placement.shared_cpus, ElementsAre(6, 7));
}

TEST(CpuPlacement, GivesTheOnlySiteOnAHostARevocablePin) {
  const CpuPlacement placement = plan_cpu_placement(make_config({"a", "b"}), {1, 0}, {0, 1, 2, 3});
  EXPECT_THAT(placement.leader_cpus, ElementsAre(0));
  EXPECT_THAT(placement.shared_cpus, ElementsAre(1, 2, 3));
  EXPECT_TRUE(placement.is_pin_revocable);
  EXPECT_FALSE(placement.first_balanced_cpu);
}

TEST(CpuPlacement, LeavesAOneSiteClusterOrASmallMachineToTheKernel) {
  const config::ClusterConfig config = make_config({"a", "b", "a"});
  EXPECT_THAT(plan_cpu_placement(make_config({"a"}), {0, 0}, {0, 1, 2, 3}).leader_cpus, IsEmpty());
  EXPECT_THAT(plan_cpu_placement(config, {1, 0}, {0, 1, 2}).leader_cpus, IsEmpty());
  EXPECT_THAT(plan_cpu_placement(config, {0, 0}, {0, 1, 2}).leader_cpus, IsEmpty());
}

TEST(CpuPlacement, BalancesLeadersTooIfASiteHasFewerThanTwoCpus) {
  config::ClusterConfig config = make_config({"a", "a"});
  for (const std::size_t replica_count : {3, 5}) {
    for (auto& site : config.sites) {
      site.replicas.resize(replica_count, site.replicas.front());
    }
    const CpuPlacement placement = plan_cpu_placement(config, {1, 0}, {4, 5, 6, 7});
    EXPECT_THAT(placement.leader_cpus, ElementsAre(5));
    EXPECT_EQ(placement.are_shared_cpus_crowded, replica_count == 5);
  }
  const CpuPlacement placement = plan_cpu_placement(config, {1, 0}, {4, 5, 6});
  EXPECT_THAT(placement.leader_cpus, IsEmpty());
  EXPECT_EQ(placement.first_balanced_cpu, 5);
}

TEST(CpuPlacement, StartsTheFollowersOfASiteOnDifferentSharedCpus) {
  config::ClusterConfig config = make_config({"a", "a"});
  config.sites[1].replicas.resize(3, config.sites[1].replicas.front());
  std::vector<std::optional<int>> cpus;
  for (const ReplicaIndex replica : {0, 1, 2}) {
    cpus.push_back(plan_cpu_placement(config, {1, replica}, {3, 4, 5, 6, 7}).first_balanced_cpu);
  }
  EXPECT_THAT(cpus, ElementsAre(6, 7, 5));
}

TEST(CpuPlacement, SparesTheDisksInterruptCpuUnlessCpusAreFew) {
  const config::ClusterConfig config = make_config({"a", "a"});
  EXPECT_THAT(
      plan_cpu_placement(config, {0, 0}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, 5).shared_cpus,
      ElementsAre(2, 3, 4, 6, 7, 8, 9, 10, 11));
  EXPECT_THAT(plan_cpu_placement(config, {0, 0}, {2, 3, 4, 5}, 5).shared_cpus, ElementsAre(4, 5));
}

}  // namespace
}  // namespace firmdb::server
