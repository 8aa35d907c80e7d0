// A leader that reaches its followers, but not a client or the other sites.
#include "tests/engine/client_fixture.h"

namespace firmdb::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr TransactionOptions kCritical{.timeout = 300ms, .criticality = 15};

class CutLeaderTest : public ClientProtocolTest, public testing::WithParamInterface<Direction> {
 public:
  using ClientProtocolTest::ClientProtocolTest;
  using HostFilter = std::function<bool(const Host&)>;

  /// Direction::kOutgoing drops what the `first` hosts send.
  Links::FaultId cut_links(const HostFilter& first, const HostFilter& second,
                           Direction direction = Direction::kBoth) {
    return cluster.get_world().links.add_fault({[=](const Host& sender, const Host& receiver) {
      return (direction != Direction::kIncoming && first(sender) && second(receiver)) ||
             (direction != Direction::kOutgoing && second(sender) && first(receiver));
    }});
  }

  HostFilter match_leader() {
    return [leader = get_leader(0).get_id()](const Host& host) { return host.node == leader; };
  }
  static bool is_client(const Host& host) { return !host.node; }
  static bool is_at_other_site(const Host& host) { return host.node && host.node->site != 0; }

  std::vector<Submission> submit_calls(int count, Duration interval, Duration timeout) {
    std::vector<Submission> calls;
    for (int index = 0; index < count; ++index) {
      calls.push_back(submit_call(0, "shed", {0, 0, 1}, {.timeout = timeout, .criticality = 15}));
      run_for(interval);
    }
    return calls;
  }

  std::vector<std::string> list_warnings(NodeId node) {
    return cluster.get_node(node).get_shard().get_status().warnings;
  }
  NodeId get_follower() {
    return {0, static_cast<ReplicaIndex>((get_leader(0).get_id().replica + 1) % 3)};
  }
};

TEST_P(CutLeaderTest, ClientIsServedThroughAFollower) {
  const NodeId leader = get_leader(0).get_id();
  const ChangeFollower& follower = follow_changes(*clients[0]);
  const auto cut = cut_links(match_leader(), is_client, GetParam());
  std::vector<Submission> calls = submit_calls(40, 20ms, 300ms);
  EXPECT_EQ(publish_flow(0, 1, 5).accepted_count, 1U);
  run_for(50ms);
  EXPECT_THAT(follower.tables, SizeIs(40));
  cluster.get_world().links.remove_fault(cut);
  std::ranges::move(submit_calls(40, 20ms, 300ms), std::back_inserter(calls));
  for (const Submission& call : calls) {
    EXPECT_THAT(wait_for_answer(call), is_committed());
  }
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 80);
  EXPECT_THAT(follower.tables, SizeIs(80));
  EXPECT_EQ(get_leader(0).get_id(), leader);

  run_for(3s);
  int forwarded_count = 0;
  cluster.get_world().send_observer = [&](const Host&, ByteView message) {
    forwarded_count += static_cast<Channel>(message.front()) == Channel::kForwarded ? 1 : 0;
  };
  query_rows(0, "CALL shed(0, 0, 1)");
  run_for(200ms);
  cluster.get_world().send_observer = nullptr;
  EXPECT_EQ(forwarded_count, 0);
}

TEST_P(CutLeaderTest, CallsThatEndBeforeTheCutIsDetectedHaveDefiniteAnswers) {
  cut_links(match_leader(), is_client, GetParam());
  std::int64_t commit_count = 0;
  for (const Submission& call : submit_calls(30, 10ms, 50ms)) {
    const Status status = wait_for_answer(call).status;
    EXPECT_NE(status, Status::kOutcomeUnknown);
    commit_count += status == Status::kCommitted ? 1 : 0;
  }
  EXPECT_EQ(get_load(0, 0), kInitialLoad - commit_count);
}

TEST_F(CutLeaderTest, DirectCopyOfADropDoesNotDeleteALaterCursor) {
  for (const Duration cut_time : {0s, 4s}) {
    follow_changes(*clients[0], {.cursor = "bay"});
    const auto cut = cut_links(match_leader(), is_client);
    EXPECT_EQ(update_cursor(*clients[0], "bay", std::nullopt), Reason::kNone);
    follow_changes(*clients[0], {.cursor = "bay"});
    run_for(cut_time);
    cluster.get_world().links.remove_fault(cut);
    run_for(3s);
    EXPECT_THAT(query_rows(0, "SELECT name FROM firmdb_cursors WHERE site = 0"), SizeIs(1));
  }
}

TEST_F(CutLeaderTest, ForwardedStreamsReplaceTheirDirectSubscriptions) {
  std::vector<const ChangeFollower*> followers(150);
  std::ranges::generate(followers, [&] { return &follow_changes(*clients[0]); });
  cut_links(match_leader(), is_client, Direction::kOutgoing);
  run_for(1s);
  query_rows(0, "CALL shed(0, 0, 1)");
  run_for(100ms);
  for (const ChangeFollower* follower : followers) {
    ASSERT_THAT(follower->tables, SizeIs(1));
  }
}

TEST_F(CutLeaderTest, CallsHaveDefiniteAnswersWhileEitherFollowerIsPaused) {
  cut_links(match_leader(), is_client);
  const NodeId leader = get_leader(0).get_id();
  for (const int offset : {1, 2, 1}) {
    run_for(1s);
    Process& process =
        cluster.get_node({0, static_cast<ReplicaIndex>((leader.replica + offset) % 3)})
            .get_process();
    process.pause();
    for (const Submission& call : submit_calls(15, 10ms, 50ms)) {
      EXPECT_NE(wait_for_answer(call).status, Status::kOutcomeUnknown);
    }
    process.resume();
  }
}

TEST_F(CutLeaderTest, ForwardedClientKeepsItsRole) {
  define("CREATE ROLE viewer; GRANT SELECT ON feeder TO viewer");
  ClientProcess& viewer = connect_client(0, "viewer");
  cut_links(match_leader(), is_client);
  run_for(300ms);
  EXPECT_THAT(wait_for_answer(submit_sql(viewer, "SELECT * FROM feeder WHERE site = 0")),
              is_committed());
  EXPECT_EQ(wait_for_answer(submit_sql(viewer, "DELETE FROM feeder WHERE site = 0")).error.reason,
            Reason::kPermissionDenied);
}

TEST_F(CutLeaderTest, ClientSurvivesTheCrashOfEitherFollower) {
  cut_links(match_leader(), is_client);
  const NodeId leader = get_leader(0).get_id();
  for (const int offset : {1, 2, 1}) {
    Node& node = cluster.get_node({0, static_cast<ReplicaIndex>((leader.replica + offset) % 3)});
    run_for(1s);
    node.crash();
    EXPECT_THAT(run_sql(0, "CALL shed(0, 0, 1)", kCritical), is_committed());
    node.start();
  }
}

TEST_P(CutLeaderTest, LeaderThatIsCutFromTheOtherSitesHandsOver) {
  Node& leader = get_leader(0);
  cut_links(match_leader(), is_at_other_site, GetParam());
  run_for(GetParam() == Direction::kBoth ? 1s : 3s);
  EXPECT_EQ(leader.get_shard().get_leadership_loss_cause(), "cut_from_sites");
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 1)", kCritical), is_committed());
}

TEST_P(CutLeaderTest, LeaderThatIsCutFromOneNeighborHandsOver) {
  Node& leader = get_leader(0);
  cut_links(match_leader(), [](const Host& host) { return host.location == 1; }, GetParam());
  run_for(2s);
  EXPECT_EQ(leader.get_shard().get_leadership_loss_cause(), "cut_from_sites");
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 1)", kCritical), is_committed());
}

TEST_P(CutLeaderTest, LeaderStaysIfItsFollowersShareTheCut) {
  Node& leader = get_leader(0);
  cut_links([](const Host& host) { return host.location == 0; }, is_at_other_site, GetParam());
  run_for(5s);
  EXPECT_EQ(leader.get_shard().get_leadership_loss_cause(), "");
}

TEST_F(CutLeaderTest, LeaderStaysIfAnotherSiteDoesNotHearItsFollowers) {
  Node& leader = get_leader(0);
  cut_links(match_leader(), [](const Host& host) { return host.location == 2; });
  cut_links(
      [id = leader.get_id()](const Host& host) { return host.location == 0 && host.node != id; },
      [](const Host& host) { return host.location == 1; }, Direction::kOutgoing);
  run_for(5s);
  EXPECT_EQ(leader.get_shard().get_leadership_loss_cause(), "");
}

TEST_F(CutLeaderTest, LeaderStaysWhileItsFollowersHaveNoBetterLinks) {
  const NodeId leader = get_leader(0).get_id();
  const auto is_at_site_0 = [](const Host& host) { return host.location == 0; };
  for (const Duration duration : {150ms, 700ms, 1500ms, 6000ms}) {
    const auto cut = cut_links(is_at_site_0, is_at_other_site);
    run_for(duration);
    cluster.get_world().links.remove_fault(cut);
    run_for(1s);
    EXPECT_EQ(get_leader(0).get_id(), leader);
  }
}

TEST_F(CutLeaderTest, NewLeaderStaysAfterANeighborHasFailed) {
  for (const Duration offset : {0ms, 250ms, 250ms, 250ms}) {
    run_for(2s + offset);
    const auto cut = cut_links([](const Host& host) { return host.location == 1; },
                               [](const Host& host) { return host.location != 1; });
    const NodeId successor = get_follower();
    get_leader(0).get_shard().transfer_leadership(successor.replica);
    run_for(2s);
    EXPECT_EQ(get_leader(0).get_id(), successor);
    cluster.get_world().links.remove_fault(cut);
  }
}

TEST_F(CutLeaderTest, LeaderStaysWhileItsSitesClocksAreWrong) {
  const NodeId leader = get_leader(0).get_id();
  for (ReplicaIndex replica = 0; replica < 3; ++replica) {
    cluster.get_node({0, replica}).get_process().step_wall_clock(10s);
  }
  run_for(4s);
  EXPECT_EQ(get_leader(0).get_id(), leader);
}

TEST_F(CutLeaderTest, LeaderStaysIfOneFaultCutsItsFollowersFromAnotherSite) {
  Node& leader = get_leader(0);
  cut_links(match_leader(), [](const Host& host) { return host.location == 2; });
  cut_links(
      [id = leader.get_id()](const Host& host) { return host.location == 0 && host.node != id; },
      [](const Host& host) { return host.location == 1; });
  run_for(5s);
  EXPECT_EQ(leader.get_shard().get_leadership_loss_cause(), "");
}

TEST_F(CutLeaderTest, FollowerReportsSitesThatItDoesNotHear) {
  const NodeId follower = get_follower();
  run_for(5s);
  EXPECT_THAT(list_warnings(follower), IsEmpty());
  const auto cut =
      cut_links([=](const Host& host) { return host.node == follower; }, is_at_other_site);
  run_for(4s);
  EXPECT_THAT(list_warnings(follower), Contains(HasSubstr("hears nothing from site 1, 2, 3")));
  cluster.get_world().links.remove_fault(cut);
  run_for(1500ms);
  EXPECT_THAT(list_warnings(follower), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, CutLeaderTest,
                         testing::Values(Direction::kBoth, Direction::kOutgoing,
                                         Direction::kIncoming));

class CutSpreadLeaderTest : public CutLeaderTest {
 public:
  CutSpreadLeaderTest()
      : CutLeaderTest(
            [](ClusterOptions& options) { options.placement = Placement::kNearestSites; }) {
    run_for(6s);
  }
};

TEST_F(CutSpreadLeaderTest, SiteCommitsWithoutItsHomeReplicaAndItsLinkToTheLeader) {
  ASSERT_EQ(get_leader(0).get_location(), 0);
  get_leader(0).crash();
  run_for(1s);
  cut_links([](const Host& host) { return host.location == 0; },
            [location = get_leader(0).get_location()](const Host& host) {
              return host.location == location;
            });
  for (const Submission& call : submit_calls(30, 50ms, 300ms)) {
    EXPECT_THAT(wait_for_answer(call), is_committed());
  }
}

TEST_F(CutSpreadLeaderTest, LeadershipFollowsAReloadedLocation) {
  Topology topology = cluster.get_world().topology;
  std::swap(topology[ShardId{0}].replica_locations[0], topology[ShardId{0}].replica_locations[1]);
  for (ReplicaIndex replica = 0; replica < 3; ++replica) {
    cluster.get_node({0, replica}).get_shard().update_topology(topology);
  }
  run_for(6s);
  for (int count = 0; count < 12; ++count) {
    EXPECT_EQ(get_leader(0).get_id().replica, 1);
    run_for(1s);
  }
}

}  // namespace
}  // namespace firmdb::sim
