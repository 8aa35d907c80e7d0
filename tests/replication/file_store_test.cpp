// Replicas on real FileLogStores, in real time, with limits that force reads from disk.
#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "storage/file_log_store.h"
#include "tests/replication/test_node.h"

namespace firmdb::replication {
namespace {

using namespace std::chrono_literals;

class FileStoreTest : public testing::Test, private Network {
 protected:
  static constexpr ReplicaIndex kReplicaCount = 3;

  ~FileStoreTest() override {
    stores_ = {};
    std::filesystem::remove_all(root_);
  }

  void restart_node(ReplicaIndex index, bool should_wipe) {
    const std::filesystem::path directory = root_ / std::to_string(index);
    nodes_[index].reset();
    stores_[index].reset();
    if (should_wipe) {
      std::filesystem::remove_all(directory);
    }
    // With replica_count 1, the store refuses a directory that looks corrupt.
    stores_[index] =
        std::get<0>(storage::open_file_log_store({.directory = directory, .segment_bytes = 16384}));
    const ReplicaOptions options{.max_cached_log_bytes = 2000, .checkpoint_log_bytes = 60000};
    nodes_[index].emplace(index, make_replica_range(kReplicaCount), options, ++start_count_ << 32U,
                          static_cast<Network&>(*this), *stores_[index], load_, checker_);
  }

  /// Runs until every node has applied `entry_count` new entries.
  void commit_entries(std::uint64_t entry_count) {
    const std::uint64_t target = checker_.get_commit_count() + entry_count;
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (std::any_of(nodes_.begin(), nodes_.end(), [&](const auto& node) {
      return node->get_applied_count() < target || node->get_status().role == "recovering";
    })) {
      check_property(std::chrono::steady_clock::now() < deadline, "no progress");
      for (current_ = 0; current_ < kReplicaCount; ++current_) {
        poll_current_node();
      }
      std::this_thread::sleep_for(100us);
    }
  }

  std::array<std::unique_ptr<storage::FileLogStore>, kReplicaCount> stores_;
  std::array<std::optional<TestNode>, kReplicaCount> nodes_;

 private:
  void poll_current_node() {
    const auto time = std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
    const Instant now{time, WallTime(time.time_since_epoch())};
    for (const auto& [from, message] : std::exchange(inboxes_[current_], {})) {
      nodes_[current_]->on_message(to_peer_id({0, from}), message, now);
    }
    nodes_[current_]->poll(now);
  }

  void send_message(PeerId peer, ByteView message, const SendOptions& /*options*/) override {
    inboxes_[to_node_id(peer).replica].emplace_back(current_, message);
  }
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId /*peer*/) const override {
    return {};
  }
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId /*peer*/) const override { return 0; }

  const std::filesystem::path root_ =
      testing::TempDir() + "firmdb-replicas-" + std::to_string(::getpid());
  const TestLoad load_{.proposal_interval = 500us, .entry_bytes = 1000};
  HistoryChecker checker_;
  std::array<std::vector<std::pair<ReplicaIndex, Bytes>>, kReplicaCount> inboxes_;
  ReplicaIndex current_ = 0;
  std::uint64_t start_count_ = 0;
};

TEST_F(FileStoreTest, SurvivesRestartsOfOneToAllReplicasWithOneWiped) {
  for (int round = 2; round < 20; ++round) {
    const auto wiped = static_cast<ReplicaIndex>(round / 2 % kReplicaCount);
    for (int offset = 0; offset <= round % kReplicaCount; ++offset) {
      restart_node(static_cast<ReplicaIndex>((wiped + offset) % kReplicaCount), offset == 0);
    }
    commit_entries(150);
    for (const auto& store : stores_) {
      ASSERT_EQ(store->get_failure(), "");
    }
  }
}

}  // namespace
}  // namespace firmdb::replication
