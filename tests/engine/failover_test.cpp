// Faults of single replicas.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using FailoverTest = EngineTest;

constexpr Duration kFaultDuration = 300ms;

/// Submits a call each millisecond for `duration`, expects all to commit exactly once, and returns
/// the longest latency.
Duration run_steady_load(EngineTest& test, SiteId written_site, Duration duration) {
  std::vector<Submission> calls(duration / 1ms);
  for (Submission& call : calls) {
    call = test.submit_call(0, "shed", {written_site, 0, -1}, {150ms, kMaxCriticality});
    test.run_for(1ms);
  }
  Duration max_latency{};
  for (const Submission& call : calls) {
    EXPECT_THAT(test.wait_for_answer(call), is_committed());
    max_latency = std::max(max_latency, call.get_latency());
  }
  EXPECT_EQ(test.get_load(written_site, 0), kInitialLoad + std::ssize(calls));
  return max_latency;
}

struct LeaderFault {
  const char* name;
  Duration max_gap;
  void (*inject)(FaultInjector&, Node&);
};

void PrintTo(const LeaderFault& fault, std::ostream* stream) { *stream << fault.name; }

constexpr LeaderFault kLeaderFaults[] = {
    {"Pause", 17ms, [](auto& faults, auto& node) { faults.pause_nodes({&node}, kFaultDuration); }},
    {"Kill", 17ms, [](auto& faults, auto& node) { faults.kill_nodes({&node}, kFaultDuration); }},
    {"FailedDisk", 17ms, [](auto& faults, auto& node) { faults.fail_disk(node, kFaultDuration); }},
    {"OutgoingPartition", 17ms,
     [](auto& faults, auto& node) {
       faults.isolate_node(node, Direction::kOutgoing, true, kFaultDuration);
     }},
    {"IncomingPartition", 40ms,
     [](auto& faults, auto& node) {
       faults.isolate_node(node, Direction::kIncoming, true, kFaultDuration);
     }},
    {"StalledDisk", 17ms,
     [](auto& faults, auto& node) { faults.slow_disks({&node}, 200ms, kFaultDuration); }},
    {"PeriodicPause", 17ms,
     [](auto& faults, auto& node) { faults.pause_periodically(node, 30ms, 10ms, kFaultDuration); }},
    {"Handover", 6ms, [](auto& faults, auto& node) { faults.transfer_leadership(node); }},
};

class LeaderFaultTest : public EngineTest, public testing::WithParamInterface<LeaderFault> {
 public:
  void schedule_fault(SiteId site) {
    cluster.get_scheduler().schedule_after(
        50ms, [this, site] { GetParam().inject(faults, get_leader(site)); });
  }
};

TEST_P(LeaderFaultTest, LocalCommitsResumeWithinTheGap) {
  constexpr Duration kCommitTime = 2ms;
  schedule_fault(0);
  EXPECT_LE(run_steady_load(*this, 0, 500ms).count(), (GetParam().max_gap + kCommitTime).count());
}

TEST_P(LeaderFaultTest, CrossSiteCallsSurviveAFaultAtHome) {
  schedule_fault(0);
  run_steady_load(*this, 3, 150ms);
}

TEST_P(LeaderFaultTest, CrossSiteCallsSurviveAFaultAtTheParticipant) {
  schedule_fault(3);
  run_steady_load(*this, 3, 150ms);
}

INSTANTIATE_TEST_SUITE_P(AllKinds, LeaderFaultTest, testing::ValuesIn(kLeaderFaults));

TEST_F(FailoverTest, ReturningReplicaDoesNotDisturbTheLeader) {
  faults.isolate_node(get_leader(0), Direction::kBoth, true, 500ms);
  run_for(100ms);
  const std::uint64_t leadership_count = get_counter("leaderships");
  EXPECT_LT(run_steady_load(*this, 0, 800ms), 4ms);
  EXPECT_EQ(get_counter("leaderships"), leadership_count);
}

TEST_F(FailoverTest, NewLeaderResumesAFiring) {
  define(R"(CREATE RULE overload AS ON UPDATE TO flow DO ALSO
            SELECT trigger_transaction(shed_pair(0, 10), deadline => '100ms');)");
  ASSERT_EQ(publish_flow(0, 0, 1).accepted_count, 1);
  faults.kill_nodes({&get_leader(0)}, 1s);
  run_for(100ms);
  EXPECT_THAT(get_only_outcome("shed_pair").decision, is_committed());
  EXPECT_EQ(get_counter("inherited_firings"), 1);
  EXPECT_EQ(get_load(3, 0), 90);
}

TEST_F(FailoverTest, ResentPrepareLeavesNoIntentOfAnAbortedSlot) {
  ASSERT_THAT(run_sql(0, "CALL shed(0, 0, 1)"), is_committed());
  faults.kill_nodes({&get_leader(3)}, 1s);
  const std::uint64_t block_count = get_counter("blocks");
  const Submission failing = submit_call(0, "shed_pair", {0, kInitialLoad}, {10s});
  const Submission succeeding = submit_call(0, "shed_pair", {1, 10}, {10s});
  // Home receives both requests in one poll.
  faults.pause_nodes({&get_leader(0)}, 1ms);
  EXPECT_THAT(wait_for_answer(failing), is_aborted(Reason::kConstraintViolation));
  EXPECT_THAT(wait_for_answer(succeeding), is_committed());
  ASSERT_EQ(get_counter("blocks"), block_count + 1);
  run_for(kRoundTrip);
  EXPECT_EQ(count_locks(3), 0);
  EXPECT_THAT(run_sql(3, "SELECT * FROM feeder WHERE site = 3", {100ms, kMaxCriticality}),
              is_committed());
}

TEST_F(FailoverTest, InheritedAttemptWithoutAClientIsReportedAsHavingNoEffect) {
  const Submission call = submit_call(0, "shed_pair", {0, 10}, {100ms});
  run_until_sent<site::YesVote>(3);
  faults.kill_nodes(cluster.list_replicas(0), 200ms);
  EXPECT_EQ(wait_for_answer(call).status, Status::kOutcomeUnknown);
  run_for(1s);
  EXPECT_EQ(get_counter("inherited_attempts"), 1);
  const Decision decision = fetch_outcome(call.id).decision;
  EXPECT_THAT(decision, is_aborted(Reason::kNoEffect));
  EXPECT_THAT(decision.error.message, testing::HasSubstr("failover"));
  EXPECT_EQ(get_load(0, 0), kInitialLoad);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

TEST_F(FailoverTest, OldDiskDoesNotEraseACommit) {
  Node& first = get_leader(0);
  Node& second = *cluster.list_replicas(0)[(first.get_id().replica + 1) % 3];
  Node& third = *cluster.list_replicas(0)[(first.get_id().replica + 2) % 3];
  const DiskImage old_copy = second.get_disk().get_image();
  faults.isolate_node(third, Direction::kBoth, true, 50ms);
  ASSERT_THAT(run_sql(0, "CALL shed(0, 0, 10)"), is_committed());

  faults.replace_disk(second, old_copy, 1ms);
  faults.kill_nodes({&first}, 2s);
  run_for(100ms);
  EXPECT_NE(run_sql(0, "SELECT * FROM feeder WHERE site = 0", {1s}).status, Status::kCommitted);
  run_until(faults.get_repair_time());
  EXPECT_EQ(get_load(0, 0), 90);
}

class SmallLogTest : public EngineTest {
 public:
  SmallLogTest()
      : EngineTest([](ClusterOptions& options) {
          options.replication.checkpoint_log_bytes = 2'000;
          options.replication.max_cached_log_bytes = 2'000;
        }) {}
};

TEST_F(SmallLogTest, EveryReplicaCanBeReplacedInTurn) {
  run_steady_load(*this, 0, 200ms);
  for (Node* node : cluster.list_replicas(0)) {
    faults.replace_disk(*node, {}, 10ms);
    run_for(300ms);
  }
  EXPECT_EQ(get_load(0, 0), kInitialLoad + 200);
  EXPECT_GT(get_counter("replication_checkpoints_received"), 0);
}

using DeposedLeaderTest = EngineTest;

TEST_F(DeposedLeaderTest, ServesNoSnapshotThatLacksPartOfATransfer) {
  define(
      "CREATE PROCEDURE move_load() LANGUAGE plpgsql AS $$ BEGIN CALL shed(0, 0, 1); CALL shed(3, "
      "0, -1); END $$;");
  const std::string query = "SELECT sum(load_kw) FROM feeder";
  query_rows(1, query);
  faults.isolate_from_replicas(get_leader(3), 300ms);
  std::vector<Submission> reads;
  for (int step = 0; step < 80; ++step) {
    submit_call(0, "move_load", {});
    reads.push_back(submit_sql(1, query));
    run_for(2ms);
  }
  for (const Submission& read : reads) {
    EXPECT_EQ(wait_for_answer(read).result.rows, std::vector<Row>{{16 * kInitialLoad}});
  }
  EXPECT_GT(get_load(3, 0), kInitialLoad);
}

TEST_F(FailoverTest, ClientFindsALeaderThatHasJustRestarted) {
  for (int round = 0; round < 5; ++round) {
    Node& leader = get_leader(0);
    const auto successor = static_cast<ReplicaIndex>((leader.get_id().replica + 1) % 3);
    Node& restarted = cluster.get_node({0, successor});
    restarted.crash();
    restarted.start();
    while (restarted.get_shard().get_status().role == "recovering") {
      run_for(1ms);
    }
    faults.pause_nodes({&leader}, 100ms);
    const Submission call = submit_call(0, "shed", {0, 0, 1}, {150ms});
    EXPECT_THAT(wait_for_answer(call), is_committed());
    EXPECT_LT(call.get_latency(), 20ms);
    run_until(call.submitted_at + 510ms);
  }
}

TEST_F(FailoverTest, ElectedReplicaHasTheRoleLeaderOnlyOnceItServes) {
  const auto successor = static_cast<ReplicaIndex>((get_leader(0).get_id().replica + 1) % 3);
  const shard::Shard& shard = cluster.get_node({0, successor}).get_shard();
  faults.slow_disks(cluster.list_nodes_at(0), 3ms, kFaultDuration);
  faults.pause_nodes({&get_leader(0)}, kFaultDuration);
  for (int step = 0; step < 50; ++step) {
    run_for(1ms);
    EXPECT_EQ(shard.get_status().role == "leader", shard.is_leader());
  }
  EXPECT_TRUE(shard.is_leader());
}

TEST_F(FailoverTest, NewLeaderStartsAChildFromItsBufferedHandoff) {
  define(R"(CREATE PROCEDURE delegate() LANGUAGE plpgsql AS $$ BEGIN
              PERFORM trigger_transaction(shed(2, 0, 10), site => 2);
            END $$;)");
  run_for(100ms);
  faults.pause_nodes({&get_leader(2)}, kFaultDuration);
  EXPECT_THAT(run_sql(0, "CALL delegate()", {22ms}), is_committed());
  run_for(100ms);
  EXPECT_THAT(get_only_outcome("shed").decision, is_committed());
}

}  // namespace
}  // namespace firmdb::sim
