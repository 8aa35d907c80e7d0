#include "server/config_watcher.h"

#include <gmock/gmock.h>

#include "tests/support/temporary_directory.h"

namespace firmdb::server {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class ConfigWatcherTest : public ::testing::Test {
 protected:
  ConfigWatcherTest() {
    config::write_cluster_config(config::make_local_config({2, 3}), file_);
    std::filesystem::last_write_time(
        file_, std::filesystem::last_write_time(file_) - std::chrono::seconds(1));
    watcher_.emplace(file_, NodeId{0, 0});
  }

  void reload_config(const config::ClusterConfig& config) {
    config::write_cluster_config(config, file_);
    watcher_->reload_config();
  }

  test_support::TemporaryDirectory directory_;
  std::filesystem::path file_ = directory_.get_path() / "cluster.toml";
  std::optional<ConfigWatcher> watcher_;
};

TEST_F(ConfigWatcherTest, AdoptsAnAddedSite) {
  EXPECT_FALSE(watcher_->has_file_changed());
  config::write_cluster_config(config::make_local_config({3, 3}), file_);
  EXPECT_TRUE(watcher_->has_file_changed());
  watcher_->reload_config();
  EXPECT_EQ(watcher_->get_config().sites.size(), 3U);
  EXPECT_FALSE(watcher_->is_restart_required());
}

TEST_F(ConfigWatcherTest, OnlyTheOwnAddressRequiresARestart) {
  config::ClusterConfig config = watcher_->get_config();
  config.get_replica({0, 1}).address.port = 9001;
  reload_config(config);
  EXPECT_FALSE(watcher_->is_restart_required());
  config.get_replica({0, 0}).address.port = 9000;
  reload_config(config);
  EXPECT_TRUE(watcher_->is_restart_required());
}

TEST_F(ConfigWatcherTest, ChangedTunableRequiresARestart) {
  config::ClusterConfig config = watcher_->get_config();
  config.engine.use_intents = false;
  reload_config(config);
  EXPECT_TRUE(watcher_->is_restart_required());
}

TEST_F(ConfigWatcherTest, RejectsRemovedSitesAndASoleReplica) {
  EXPECT_THAT([&] { reload_config(config::make_local_config({1, 3})); },
              ThrowsMessage<config::ConfigError>(HasSubstr("cannot decrease from 2 to 1")));
  EXPECT_THAT([&] { reload_config(config::make_local_config({2, 1})); },
              ThrowsMessage<config::ConfigError>(HasSubstr("cannot change from 3 to 1")));
  EXPECT_EQ(watcher_->get_config().list_nodes().size(), 6U);
}

TEST_F(ConfigWatcherTest, AdoptsAddedAndRemovedReplicas) {
  config::ClusterConfig config = watcher_->get_config();
  config.sites[0].shards[0].push_back({{.port = 9000}});
  config.get_replica({0, 1}).is_removed = true;
  reload_config(config);
  EXPECT_THAT(derive_topology(watcher_->get_config())[ShardId{0}].get_replicas().to_vector(),
              testing::ElementsAre(0, 2, 3));
  EXPECT_EQ(watcher_->get_config().get_replica({0, 3}).address.port, 9000);
  EXPECT_FALSE(watcher_->is_restart_required());
}

TEST_F(ConfigWatcherTest, RejectsRenumberedReplicasAndItsOwnRemoval) {
  config::ClusterConfig config = watcher_->get_config();
  config.sites[1].shards[0].erase(config.sites[1].shards[0].begin());
  EXPECT_THAT(
      [&] { reload_config(config); },
      ThrowsMessage<config::ConfigError>(HasSubstr("from node 1.1 to 1.0: write \"removed\"")));
  config = watcher_->get_config();
  config.get_replica({0, 0}).is_removed = true;
  EXPECT_THAT([&] { reload_config(config); },
              ThrowsMessage<config::ConfigError>(HasSubstr("no longer has node 0.0")));
}

TEST_F(ConfigWatcherTest, ReportsADeletedFileOnce) {
  std::filesystem::remove(file_);
  EXPECT_TRUE(watcher_->has_file_changed());
  EXPECT_THROW(watcher_->reload_config(), config::ConfigError);
  EXPECT_FALSE(watcher_->has_file_changed());
}

}  // namespace
}  // namespace firmdb::server
