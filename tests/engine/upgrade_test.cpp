// Shards whose replicas have this version and that of sim/next_version.
#include "sim/faults/recovery_operator.h"
#include "sim/next_version/next_shard.h"
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr ClusterVersion kNextVersion = kNextVersions.max;

class UpgradeTest : public EngineTest {
 public:
  UpgradeTest()
      : EngineTest([](ClusterOptions& options) {
          options.next_version_ratio = 1;
          options.replication.checkpoint_log_bytes = 2048;
        }) {}

  /// Returns the error's message.
  std::string request_version(SiteId site, bool should_activate, ClientProcess* client = nullptr) {
    const auto error =
        (client != nullptr ? client : clients[site])
            ->run_request<std::optional<Error>>(&client::ClientCore::advance_version, site,
                                                ShardIndex{0}, kNextVersion, should_activate);
    run_for(20ms);
    return error ? error->message : "";
  }

  void finalize_upgrade() {
    for (const bool should_activate : {false, true}) {
      for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
        EXPECT_EQ(request_version(site, should_activate), "");
      }
    }
  }

  Node& get_follower() {
    return cluster.get_node(
        {0, static_cast<ReplicaIndex>((get_leader(0).get_id().replica + 1) % 3)});
  }

  void restart_node(Node& node, bool has_next_version) {
    node.install_binary(has_next_version);
    faults.kill_nodes({&node}, 1ms);
    run_for(300ms);
  }

  void commit_calls(int count) {
    for (int index = 0; index < count; ++index) {
      EXPECT_THAT(wait_for_answer(submit_call(0, "shed_pair", {0, 0})), is_committed());
    }
  }
};

TEST_F(UpgradeTest, LeaderRefusesAcceptanceUntilEveryMemberSupportsIt) {
  Node& follower = get_follower();
  restart_node(follower, false);
  commit_calls(1);
  EXPECT_THAT(request_version(0, false), HasSubstr("supports only versions up to 8"));
  EXPECT_THAT(request_version(0, true), HasSubstr("has not accepted version 9"));
  EXPECT_EQ(follower.get_shard().get_status().role, "follower");

  restart_node(follower, true);
  EXPECT_EQ(request_version(0, false), "");
  EXPECT_EQ(follower.get_disk().get_image().accepted_version, kNextVersion);
  EXPECT_EQ(follower.get_shard().get_status().versions.active, kNextVersions.min);
}

TEST_F(UpgradeTest, OnlyAnAdministratorMayFinalize) {
  define("CREATE ROLE viewer");
  run_for(100ms);
  EXPECT_THAT(request_version(0, false, &connect_client(0, "viewer")),
              HasSubstr("only an administrator"));
}

TEST_F(UpgradeTest, VersionSurvivesCheckpointsAndPowerLoss) {
  finalize_upgrade();
  commit_calls(40);
  ASSERT_GT(get_leader(0).get_disk().get_image().first_index, 1U);
  faults.cut_power(cluster.list_replicas(0), 1ms);
  run_for(1s);
  commit_calls(1);
  EXPECT_EQ(get_leader(0).get_shard().get_status().versions.active, kNextVersion);
}

TEST_F(UpgradeTest, RecoveredSiteHasTheVersionOfTheOthers) {
  finalize_upgrade();
  for (Node* node : cluster.list_replicas(0)) {
    faults.replace_disk(*node, {}, 200ms);
  }
  run_for(400ms);
  SimulatedEnvironment environment(cluster, std::nullopt);
  recovery::RecoveryOptions options = make_recovery_options(cluster, {0});
  options.on_report = [](const recovery::LossReport&) {};
  recovery::RowSource source;
  recover_sites(environment, options, source);
  EXPECT_EQ(get_leader(0).get_shard().get_status().versions.active, kNextVersion);
}

TEST_F(UpgradeTest, OldBinaryOnAnEmptyDiskStopsThoughItCannotReadItsLeader) {
  finalize_upgrade();
  Node& follower = get_follower();
  follower.install_binary(false);
  faults.replace_disk(follower, {}, 1ms);
  run_for(300ms);
  const protocol::StatusReply status = follower.get_shard().get_status();
  EXPECT_EQ(status.role, "failed");
  EXPECT_THAT(status.warnings, Contains(HasSubstr("site 0 has accepted version 9")));
  commit_calls(1);
}

// Such a site has joined after the finalization, or after a new cluster's first definitions.
TEST_F(UpgradeTest, SiteThatLacksTheActiveVersionIsUnreachableAndNamed) {
  const auto install_at_last_site = [&](bool has_next_version) {
    for (Node* node : cluster.list_replicas(3)) {
      restart_node(*node, has_next_version);
    }
    run_for(1s);
  };
  install_at_last_site(false);
  for (const bool should_activate : {false, true}) {
    for (SiteId site = 0; site < 3; ++site) {
      EXPECT_EQ(request_version(site, should_activate), "");
    }
  }
  run_for(1s);
  const auto names_old_node = Contains(testing::ContainsRegex("node 3.. supports only versions"));
  EXPECT_THAT(get_leader(0).get_shard().get_status().warnings, names_old_node);
  EXPECT_THAT(run_sql(0, "SELECT * FROM feeder WHERE site = 3"), testing::Not(is_committed()));
  EXPECT_THAT(run_sql(0, "DELETE FROM feeder WHERE site = 1"), is_committed());

  install_at_last_site(true);
  EXPECT_THAT(get_leader(0).get_shard().get_status().warnings, testing::Not(names_old_node));
  EXPECT_THAT(run_sql(0, "SELECT * FROM feeder WHERE site = 3"), is_committed());
}

TEST_F(UpgradeTest, OnlyTheDivergedFollowerWarns) {
  Node& follower = get_follower();
  follower.get_options().extension.apply_record = skip_next_record;
  restart_node(follower, true);
  commit_calls(20);
  EXPECT_GT(get_counter("digest_comparisons"), 0U);
  EXPECT_EQ(get_counter("digest_mismatches"), 0U);

  finalize_upgrade();
  commit_calls(20);
  for (Node& node : cluster.get_nodes()) {
    EXPECT_EQ(node.get_shard().get_status().is_diverged, &node == &follower);
  }
  EXPECT_THAT(follower.get_shard().get_status().warnings, Contains(HasSubstr("has diverged")));
}

}  // namespace
}  // namespace firmdb::sim
