// The version that a cluster activates with its first definitions.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using testing::Each;

class NewClusterVersionTest : public testing::Test {
 public:
  void define_role() {
    cluster.get_scheduler().run_for(1s);
    ClientProcess& client = cluster.add_client(0);
    ASSERT_FALSE(
        client.run_request<std::optional<Error>>(&client::ClientCore::wait_until_connected, 5s));
    const auto result = client.run_request<Result<DefinitionResult>>(
        &client::ClientCore::apply_definitions, std::string("CREATE ROLE viewer"));
    ASSERT_TRUE(std::holds_alternative<DefinitionResult>(result));
    cluster.get_scheduler().run_for(1s);
  }

  std::vector<ClusterVersion> list_active_versions() {
    std::vector<ClusterVersion> versions;
    for (Node& node : cluster.get_nodes()) {
      versions.push_back(node.get_shard().get_status().versions.active);
    }
    return versions;
  }

  Cluster cluster{{.site_count = 8, .neighbor_count = 2, .shard_counts = {1, 3}}};
};

TEST_F(NewClusterVersionTest, EmptyShardsCanStillJoinAClusterOfThePreviousVersion) {
  cluster.get_scheduler().run_for(2s);
  EXPECT_THAT(list_active_versions(), Each(kFirstClusterVersion));
}

TEST_F(NewClusterVersionTest, EveryShardActivatesTheLatestVersionWithTheFirstDefinitions) {
  define_role();
  EXPECT_THAT(list_active_versions(), Each(get_build_versions().max));
}

}  // namespace
}  // namespace firmdb::sim
