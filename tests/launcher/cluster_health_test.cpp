#include "launcher/cluster_health.h"

#include <gmock/gmock.h>

#include "base/cluster_layout.h"
#include "protocol/client_messages.h"

namespace firmdb::launcher {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

/// The request is sent at time 0 on the local clock.
NodeReport make_leader_report(SiteId site, double node_time_ms, int round_trip_ms) {
  const NodeStatus::Metric clock{.name = std::string(protocol::kWallClockMetric),
                                 .value = node_time_ms / 1000};
  return {.node = {site, 0},
          .status = NodeStatus{.role = "leader", .metrics = {clock}},
          .received_at = WallTime(std::chrono::milliseconds(round_trip_ms))};
}

Diagnosis diagnose_third_site(double node_time_ms, int round_trip_ms) {
  return diagnose_cluster(config::make_local_config({3, 1}),
                          {make_leader_report(0, 5000, 1), make_leader_report(1, 5000, 1),
                           make_leader_report(2, node_time_ms, round_trip_ms)});
}

TEST(ClusterHealthTest, IgnoresAnErrorOfTheLocalClock) {
  EXPECT_EQ(diagnose_third_site(5000, 1).health, Health::kHealthy);
}

TEST(ClusterHealthTest, DoesNotMistakeNetworkDelayForClockError) {
  EXPECT_EQ(diagnose_third_site(5049, 50).health, Health::kHealthy);
}

TEST(ClusterHealthTest, ReportsTheProvenPartOfAClockError) {
  const Diagnosis diagnosis = diagnose_third_site(5010, 4);
  EXPECT_EQ(diagnosis.health, Health::kDegraded);
  EXPECT_THAT(diagnosis.problems,
              ElementsAre(HasSubstr("node 2.0 (127.0.0.1:7402) is at least 6.0 ms ahead")));
}

TEST(ClusterHealthTest, LaggingReplicaDegradesTheCluster) {
  const Diagnosis diagnosis =
      diagnose_cluster(config::make_local_config({1, 3}),
                       {make_leader_report(0, 5000, 1),
                        {.node = {0, 1}, .status = NodeStatus{.role = "follower"}},
                        {.node = {0, 2}, .status = NodeStatus{.role = "lagging"}}});
  EXPECT_EQ(diagnosis.health, Health::kDegraded);
  EXPECT_THAT(diagnosis.problems, ElementsAre("node 0.2 (127.0.0.1:7402) has the role lagging"));
}

TEST(ClusterHealthTest, OutdatedClusterFileDegradesTheCluster) {
  const auto diagnose_site_count = [](SiteId site_count) {
    const auto nodes_config = config::make_local_config({site_count, 1});
    const NodeStatus status{
        .role = "leader",
        .layout_digest = compute_layout(config::derive_topology(nodes_config)).digest};
    return diagnose_cluster(config::make_local_config({1, 1}),
                            {{.node = {0, 0}, .status = status}});
  };
  EXPECT_EQ(diagnose_site_count(1).health, Health::kHealthy);
  EXPECT_EQ(diagnose_site_count(2).health, Health::kDegraded);
  EXPECT_THAT(diagnose_site_count(2).problems, ElementsAre(HasSubstr("list other nodes")));
}

/// Site 0 changes from the voters 0, 1 and 2, and node 0.3 reports that it is no member.
Diagnosis diagnose_nonmember(std::vector<std::uint8_t> voters, std::uint64_t applied_index) {
  const NodeStatus leader{.role = "leader", .membership = {{0, 1, 2}, std::move(voters)}};
  const NodeStatus nonmember{.role = "nonmember", .applied_index = applied_index};
  return diagnose_cluster(
      config::make_local_config({1, 5}),
      {{.node = {0, 0}, .status = leader}, {.node = {0, 3}, .status = nonmember}});
}

TEST(ClusterHealthTest, AdvisesToAddOnlyAnUnusedReplica) {
  EXPECT_THAT(diagnose_nonmember({0, 1, 2}, 0).problems, ElementsAre(HasSubstr("replica add")));
  EXPECT_THAT(diagnose_nonmember({0, 1, 2}, 9).problems,
              ElementsAre(HasSubstr("has been removed")));
  const Diagnosis changing = diagnose_nonmember({0, 1, 2, 3}, 0);
  EXPECT_THAT(changing.problems, ElementsAre());
  EXPECT_THAT(changing.operations, ElementsAre(HasSubstr("is changing its voters")));
}

TEST(ClusterHealthTest, AdviceWithoutAnAppliedEntryAlsoCoversARemovedReplica) {
  EXPECT_THAT(diagnose_nonmember({0, 1, 2}, 0).problems,
              ElementsAre(HasSubstr("if it has been removed")));
}

TEST(ClusterHealthTest, UnreachableSiblingIsNotCalledAnUnreachableSite) {
  const NodeStatus status{.role = "leader", .unreachable_sites = {0, 2}};
  EXPECT_THAT(
      diagnose_cluster(config::make_local_config({1, 1}), {{.node = {0, 0}, .status = status}})
          .problems,
      ElementsAre(HasSubstr("cannot reach another shard of its own site"),
                  HasSubstr("cannot reach site 2")));
}

TEST(ClusterHealthTest, CurrentVotersAreThoseThatAQuorumCanNeed) {
  EXPECT_THAT(list_current_voters({{0, 1, 2}, {1, 2, 3}, "learning"}), ElementsAre(0, 1, 2));
  EXPECT_THAT(list_current_voters({{0, 1, 2}, {1, 2, 3}, "joint"}), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(list_current_voters({{0, 1, 2}, {1, 2, 3}, "retiring"}), ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace firmdb::launcher
