#include <gmock/gmock.h>

#include "tests/support/cluster_fixture.h"

namespace firmdb::launcher {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using LocalClusterTest = test_support::ClusterFixture;

TEST_F(LocalClusterTest, UsageAccumulatesAcrossAKill) {
  start_cluster(test_support::make_test_config(1, 1));
  const ResourceUsage running = get_processes().get_usage({0, 0});
  EXPECT_GT(running.resident_bytes, 0U);
  EXPECT_GT(running.cpu_time, Duration::zero());

  get_processes().kill_node({0, 0});
  EXPECT_EQ(get_processes().get_pid({0, 0}), std::nullopt);
  EXPECT_EQ(get_processes().get_usage({0, 0}).resident_bytes, 0U);
  EXPECT_GE(get_processes().get_usage({0, 0}).cpu_time, running.cpu_time);
  EXPECT_GT(measure_disk_bytes(get_cluster().get_config().get_node_directory({0, 0})), 0U);
}

TEST_F(LocalClusterTest, RefusesADataDirectoryInUse) {
  start_cluster(test_support::make_test_config(1, 1));
  EXPECT_THAT([&] { const LocalCluster second({get_cluster().get_cluster_file()}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("a running cluster already uses")));
}

TEST_F(LocalClusterTest, QuotesTheLogOfANodeWhosePortIsInUse) {
  start_cluster(test_support::make_test_config(1, 1));
  LocalCluster second({get_directory() / "second/cluster.toml",
                       config::ClusterConfig{.sites = get_cluster().get_config().sites},
                       test_support::get_firmdb_program()});
  second.start_nodes();
  EXPECT_THAT([&] { second.wait_until_ready(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("Address already in use")));
}

}  // namespace
}  // namespace firmdb::launcher
