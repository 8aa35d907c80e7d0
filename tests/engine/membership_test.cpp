// Changes of a shard's replicas while clients and other sites use it.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using Replicas = std::vector<ReplicaIndex>;
using testing::ElementsAre;

template <Placement kPlacement>
void use_spare_nodes(ClusterOptions& options) {
  options.spare_count = 3;
  options.placement = kPlacement;
}

class MembershipTest : public EngineTest {
 public:
  explicit MembershipTest(OptionsEditor edit_options = use_spare_nodes<Placement::kSameSite>)
      : EngineTest(edit_options) {}

  /// Site 0 is home to half of the calls, and a participant of the others.
  void run_with_calls(Duration duration, Duration timeout = 100ms) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 2ms) {
      for (const SiteId home : {0, 1}) {
        calls.push_back(submit_call(home, "shed", {1 - home, 0, 0}, {timeout, kMaxCriticality}));
      }
      run_for(2ms);
    }
  }

  /// Follows the procedure of docs/operations.md for site 0.
  void change_replicas(const Replicas& added, const Replicas& removed, Duration timeout = 100ms) {
    const ReplicaSet listed =
        cluster.get_world().topology[ShardId{0}].get_replicas() | make_replica_set(added);
    const ReplicaSet voters = listed - make_replica_set(removed);
    cluster.set_replicas(ShardId{0}, listed);
    run_with_calls(added.empty() ? 0ms : 1100ms, timeout);
    clients[0]->start_request<std::optional<Error>>(&ClientCore::change_replicas, SiteId{0},
                                                    ShardIndex{0}, added, removed);
    run_with_calls(300ms, timeout);
    const NodeStatus::Membership membership = get_leader(0).get_shard().get_status().membership;
    EXPECT_EQ(membership.phase, "stable");
    EXPECT_EQ(membership.voters, voters.to_vector());
    cluster.set_replicas(ShardId{0}, voters);
  }

  void expect_all_committed() {
    for (const Submission& call : std::exchange(calls, {})) {
      ASSERT_THAT(wait_for_answer(call), is_committed());
    }
  }

  /// The shortest timeout with which `home` commits a write at the other of sites 0 and 1.
  Duration find_min_timeout(SiteId home) {
    Duration timeout = 1ms;
    while (wait_for_answer(submit_call(home, "shed", {1 - home, 0, 0}, {timeout, kMaxCriticality}))
               .status != Status::kCommitted) {
      timeout += 1ms;
    }
    return timeout;
  }

  std::vector<Submission> calls;
};

TEST_F(MembershipTest, EveryCallCommitsFromThreeToFiveAndBack) {
  change_replicas({3, 4}, {});
  change_replicas({}, {0, 1});
  expect_all_committed();
}

TEST_F(MembershipTest, SiteServesAndRestartsWithNoneOfItsFirstReplicas) {
  for (const ReplicaIndex replica : {0, 1, 2}) {
    change_replicas({static_cast<ReplicaIndex>(replica + 3)}, {replica});
  }
  expect_all_committed();
  EXPECT_THAT(run_sql(0, "CALL shed(0, 1, 7)"), is_committed());
  faults.cut_power(cluster.list_replicas(0), 10ms);
  run_for(1s);
  faults.kill_nodes({&get_leader(0)}, 10s);
  run_for(100ms);
  EXPECT_EQ(get_load(0, 1), kInitialLoad - 7);
  run_with_calls(20ms);
  expect_all_committed();
}

TEST_F(MembershipTest, FailoverReserveFollowsTheVotersAndNotTheClusterFile) {
  const Duration with_three = find_min_timeout(0);
  const Duration remote_with_three = find_min_timeout(1);
  cluster.set_replicas(ShardId{0}, make_replica_range(5));
  run_for(200ms);
  EXPECT_LE(find_min_timeout(0), with_three + 2ms);
  EXPECT_LE(find_min_timeout(1), remote_with_three + 2ms);
  change_replicas({3, 4}, {});
  EXPECT_GE(find_min_timeout(0), with_three + 5ms);
  EXPECT_GE(find_min_timeout(1), remote_with_three + 5ms);
  change_replicas({}, {3, 4});
  EXPECT_LE(find_min_timeout(0), with_three + 2ms);
  EXPECT_LE(find_min_timeout(1), remote_with_three + 2ms);
}

TEST_F(MembershipTest, OnlyAnAdministratorMayRequestAValidChange) {
  define("CREATE ROLE viewer");
  const auto request_change = [](ClientProcess& client, const Replicas& added,
                                 const Replicas& removed) {
    return client
        .run_request<std::optional<Error>>(&ClientCore::change_replicas, SiteId{0}, ShardIndex{0},
                                           added, removed)
        .value_or(Error{})
        .reason;
  };
  EXPECT_EQ(request_change(connect_client(0, "viewer"), {}, {1}), Reason::kPermissionDenied);
  EXPECT_EQ(request_change(*clients[0], {}, {200}), Reason::kInvalidRequest);
  EXPECT_EQ(request_change(*clients[0], {1}, {1}), Reason::kInvalidRequest);
  EXPECT_EQ(request_change(*clients[0], {3}, {}), Reason::kInvalidRequest);
  EXPECT_THAT(get_leader(0).get_shard().get_status().membership.voters, ElementsAre(0, 1, 2));
}

TEST_F(MembershipTest, LateDuplicateOfARequestUndoesNoLaterChange) {
  change_replicas({3}, {});
  std::vector<Bytes> requests;
  cluster.get_world().send_observer = [&](const Host& sender, ByteView message) {
    const auto envelope = decode_bytes<protocol::Envelope<protocol::Request>>(message);
    if (!sender.node && envelope &&
        std::holds_alternative<protocol::ChangeReplicas>(envelope->body)) {
      requests.emplace_back(message);
    }
  };
  change_replicas({}, {3});
  cluster.get_world().send_observer = {};
  change_replicas({3}, {});
  clients[0]->get_endpoint().send_message(to_peer_id(get_leader(0).get_id()), requests.at(0),
                                          {.lifetime = 1s});
  run_for(100ms);
  EXPECT_THAT(get_leader(0).get_shard().get_status().membership.voters, ElementsAre(0, 1, 2, 3));
}

class SpreadMembershipTest : public MembershipTest {
 public:
  SpreadMembershipTest() : MembershipTest(use_spare_nodes<Placement::kNearestSites>) {}
};

// Of four sites, replica 4 is at the location of replica 0.
TEST_F(SpreadMembershipTest, LeadershipFollowsAMoveOfTheReplicaAtHome) {
  change_replicas({4}, {0}, 250ms);
  expect_all_committed();
  run_for(6s);
  EXPECT_EQ(get_leader(0).get_id().replica, 4);
}

}  // namespace
}  // namespace firmdb::sim
