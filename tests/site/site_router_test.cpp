#include "site/site_router.h"

#include <gmock/gmock.h>

namespace firmdb::site {
namespace {

using namespace std::chrono_literals;

/// The round trip to site n is n ms plus `queue_delay`.
class LinearNetwork final : public Network {
 public:
  void send_message(PeerId /*peer*/, ByteView /*message*/,
                    const SendOptions& /*options*/) override {
    ++message_count;
  }
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId peer) const override {
    return std::chrono::milliseconds(to_node_id(peer).site) + queue_delay;
  }
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId /*peer*/) const override { return 0; }
  [[nodiscard]] Priority get_min_prompt_priority(PeerId /*peer*/,
                                                 Duration /*max_delay*/) const override {
    return min_prompt_priority;
  }

  Duration queue_delay{};
  Priority min_prompt_priority = 0;
  int message_count = 0;
};

// A witness outside the neighbors would become their contact too, and so on across the cluster.
TEST(SiteRouterTest, PrefersTheNearestNeighborsToNearerContactsAsWitnesses) {
  LinearNetwork network;
  NodeContext node{.topology = Topology(6, {.replica_locations = {0}}), .network = network};
  node.topology[ShardId{0}] = {.replica_locations = {0},
                               .neighbors = {ShardId{5}, ShardId{4}, ShardId{3}}};
  SiteRouter router(node);
  router.prepare_contact(ShardId{1});
  router.prepare_contact(ShardId{2});
  router.send_heartbeats({});
  EXPECT_THAT(router.get_witnesses(), testing::ElementsAre(ShardId{3}, ShardId{4}));
}

// Sites 0 and 1 have three shards, and the others one.
Topology make_sharded_topology(SiteId site_count) {
  Topology topology(site_count, {.replica_locations = {0}});
  topology.extend_to(make_shard_id(0, 2), {.replica_locations = {0}});
  topology.extend_to(make_shard_id(1, 2), {.replica_locations = {1}});
  std::vector<std::vector<SiteId>> neighbors(site_count);
  for (SiteId site = 1; site < site_count; ++site) {
    neighbors[0].push_back(site);
  }
  add_neighbors(topology, neighbors);
  return topology;
}

TEST(SiteRouterTest, SiblingsAreContactsAndSpreadOverWitnessesAtTwoOtherSites) {
  LinearNetwork network;
  for (ShardIndex index = 0; index < 3; ++index) {
    NodeContext node{.id = {0, 0, index}, .topology = make_sharded_topology(3), .network = network};
    SiteRouter router(node);
    router.send_heartbeats({});
    EXPECT_THAT(router.get_contacts(), testing::SizeIs(6));
    EXPECT_THAT(router.get_witnesses(),
                testing::UnorderedElementsAre(make_shard_id(1, index), ShardId{2}));
  }
}

TEST(SiteRouterTest, TwoSitesHaveNoWitnessesHoweverManyShardsTheyHave) {
  LinearNetwork network;
  NodeContext node{.topology = make_sharded_topology(2), .network = network};
  SiteRouter router(node);
  router.send_heartbeats({});
  EXPECT_THAT(router.get_witnesses(), testing::IsEmpty());
}

TEST(SiteRouterTest, IgnoresASenderWithAnotherShardCountForThisSite) {
  LinearNetwork network;
  NodeContext node{.topology = make_sharded_topology(3), .network = network};
  SiteRouter router(node);
  EXPECT_TRUE(router.accept_envelope(ShardId{2}, {.receiver_shard_count = 3}));
  EXPECT_FALSE(router.accept_envelope(ShardId{2}, {.receiver_shard_count = 2}));
  protocol::StatusReply status;
  router.describe_peers(status);
  EXPECT_THAT(status.warnings, testing::ElementsAre(testing::HasSubstr("another shard count")));
}

TEST(SiteRouterTest, CountsTheSilenceOfASiteOnlyWhileItAsksForHeartbeats) {
  LinearNetwork network;
  NodeContext node{.topology = Topology(2, {.replica_locations = {0}}), .network = network};
  SiteRouter router(node);
  router.set_own_term(state::Term{1});
  const auto advance_time = [&](int milliseconds) {
    node.now.monotonic += std::chrono::milliseconds(milliseconds);
    router.send_heartbeats({});
  };
  // A former leader of site 1 keeps its contacts, which the new leader does not have.
  router.observe_envelope({1, 0}, {.message = Heartbeat{.is_needed = true}});
  advance_time(1000);
  EXPECT_TRUE(router.is_reachable(ShardId{1}));

  router.prepare_contact(ShardId{1});
  advance_time(60);
  EXPECT_TRUE(router.is_reachable(ShardId{1}));
  advance_time(60);
  EXPECT_FALSE(router.is_reachable(ShardId{1}));
}

TEST(SiteRouterTest, SearchesForTheLeaderOfASilentSiteOnlyIfItNeedsThatSite) {
  LinearNetwork network;
  NodeContext node{.topology = Topology(2, {.replica_locations = {1, 1, 1}}), .network = network};
  SiteRouter router(node);
  router.set_own_term(state::Term{1});
  const auto count_heartbeats_after = [&](Duration delay) {
    node.now.monotonic += delay;
    network.message_count = 0;
    router.send_heartbeats({});
    return network.message_count;
  };
  router.observe_envelope({1, 0},
                          {.term = state::Term{1}, .message = Heartbeat{.is_needed = true}});
  EXPECT_EQ(count_heartbeats_after(1500ms), 3);
  EXPECT_EQ(count_heartbeats_after(20ms), 1);
  router.prepare_contact(ShardId{1});
  EXPECT_EQ(count_heartbeats_after(20ms), 3);
}

TEST(SiteRouterTest, KeepsAnotherHomesWitnessOnStandbyExceptDuringRecovery) {
  LinearNetwork network;
  NodeContext node{.topology = Topology(2, {.replica_locations = {1}}), .network = network};
  SiteRouter router(node);
  router.set_own_term(state::Term{1});
  const auto count_heartbeats_during = [&](Duration duration) {
    network.message_count = 0;
    for (const MonotonicTime end = node.now.monotonic + duration; node.now.monotonic < end;) {
      node.now.monotonic += 20ms;
      router.send_heartbeats({});
    }
    return network.message_count;
  };
  router.prepare_standby_contact(ShardId{1});
  EXPECT_EQ(count_heartbeats_during(3s), 3);

  router.send_message(ShardId{1}, Heartbeat{}, {kCompletionPriority});
  EXPECT_EQ(count_heartbeats_during(60ms), 3);
  EXPECT_TRUE(router.is_reachable(ShardId{1}));
  EXPECT_EQ(count_heartbeats_during(60ms), 3);
  EXPECT_FALSE(router.is_reachable(ShardId{1}));

  count_heartbeats_during(880ms);
  EXPECT_EQ(count_heartbeats_during(3s), 3);
}

TEST(SiteRouterTest, UsesAWitnessReportOnlyForItsPartnerAndWhileItIsHeard) {
  LinearNetwork network;
  NodeContext node{.topology = Topology(10, {.replica_locations = {0}}), .network = network};
  node.topology[ShardId{0}].neighbors = {ShardId{7}, ShardId{8}, ShardId{9}};
  SiteRouter router(node);
  router.set_own_term(state::Term{1});
  router.send_heartbeats({});
  const auto report_round_trip = [&](Duration round_trip) {
    router.observe_envelope(
        {7, 0}, {.term = state::Term{1},
                 .message = Heartbeat{.partner_round_trip = {{ShardId{8}, round_trip}}}});
  };
  EXPECT_EQ(router.get_witness_round_trip(ShardId{7}, ShardId{8}), 15ms);
  report_round_trip(30ms);
  EXPECT_EQ(router.get_witness_round_trip(ShardId{7}, ShardId{8}), 15ms);
  report_round_trip(4ms);
  EXPECT_EQ(router.get_witness_round_trip(ShardId{7}, ShardId{8}), 5ms);
  EXPECT_EQ(router.get_witness_round_trip(ShardId{8}, ShardId{7}), 5ms);
  EXPECT_EQ(router.get_witness_round_trip(ShardId{7}, ShardId{9}), 16ms);
  node.now.monotonic += SiteRouter::kMaxLiveSilence;
  EXPECT_EQ(router.get_witness_round_trip(ShardId{7}, ShardId{8}), 15ms);
}

class QueueingPathTest : public testing::Test {
 protected:
  QueueingPathTest() {
    router_.set_own_term(state::Term{1});
    router_.prepare_contact(ShardId{1});
    router_.observe_envelope({1, 0}, {.term = state::Term{1}, .message = Heartbeat{}});
    run_for(100ms, 0ms);
  }

  void run_for(Duration duration, Duration queue_delay) {
    network_.queue_delay = queue_delay;
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      node_.now.monotonic += 20ms;
      router_.send_heartbeats({});
    }
  }

  /// Returns how many of 100 messages for all replicas reach the followers.
  int count_broadcasts() {
    network_.message_count = 0;
    for (int index = 0; index < 100; ++index) {
      router_.send_message(ShardId{1}, Inquire{}, {}, true);
    }
    return (network_.message_count - 100) / 2;
  }

  LinearNetwork network_;
  NodeContext node_{.topology = Topology(2, {.replica_locations = {1, 1, 1}}), .network = network_};
  SiteRouter router_{node_};
};

TEST_F(QueueingPathTest, LimitsCopiesToFollowersWhileThePathQueues) {
  run_for(20ms, 2ms);
  EXPECT_EQ(count_broadcasts(), 100);
  run_for(20ms, 5ms);
  EXPECT_EQ(count_broadcasts(), 8);
  run_for(100ms, 0ms);
  EXPECT_EQ(count_broadcasts(), 100);
}

TEST_F(QueueingPathTest, ANarrowLinkRaisesTheAdmissionLevelUpToTheTopClass) {
  node_.policy.top_criticality = 9;
  for (const auto& [priority, level] :
       {std::pair<Priority, int>(5, 5), {kControlPriority, 9}, {0, 0}}) {
    network_.min_prompt_priority = priority;
    run_for(20ms, 0ms);
    EXPECT_EQ(router_.get_admission_level(ShardId{1}), level);
  }
}

TEST_F(QueueingPathTest, TreatsALastingDelayAsALongerRoute) {
  run_for(60ms, 20ms);
  EXPECT_EQ(router_.get_min_round_trip(ShardId{1}), 1ms);
  run_for(20ms, 20ms);
  EXPECT_EQ(router_.get_min_round_trip(ShardId{1}), 21ms);
  run_for(2120ms, 20ms);
  EXPECT_EQ(count_broadcasts(), 100);
}

TEST_F(QueueingPathTest, IgnoresALastingDelayThatStallsExplain) {
  node_.recurring_stall_time = 18ms;
  run_for(900ms, 20ms);
  EXPECT_EQ(router_.get_min_round_trip(ShardId{1}), 1ms);
}

}  // namespace
}  // namespace firmdb::site
