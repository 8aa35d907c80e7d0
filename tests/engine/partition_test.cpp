// Cut links that leave a path through a third site, and splits that leave none.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr Duration kFaultDuration = 1500ms;

/// The parameters are the direction of the cut, seen from home, and its delay after the request.
class LinkCutTest : public EngineTest,
                    public testing::WithParamInterface<std::tuple<Direction, int>> {
 public:
  using EngineTest::EngineTest;

  /// Cuts the links of `location` to `peers` during a transaction of sites 0 and 3.
  void expect_settlement_despite_cut(SiteId location, const std::vector<SiteId>& peers) {
    const auto& [direction, delay_milliseconds] = GetParam();
    const Submission call = submit_call(0, "shed_pair", {0, 10}, {130ms});
    run_for(delay_milliseconds * 1ms);
    faults.cut_links(location, peers, direction, kFaultDuration);
    const Status status = wait_for_answer(call).status;
    EXPECT_NE(status, Status::kOutcomeUnknown);
    run_until(call.deadline + kAnswerGrace);
    EXPECT_EQ(count_locks(0), 0);
    EXPECT_EQ(count_locks(3), 0);
    run_until(faults.get_repair_time() + 300ms);
    EXPECT_EQ(get_load(3, 0), status == Status::kCommitted ? 90 : kInitialLoad);
  }
};

class NearestSitesLinkCutTest : public LinkCutTest {
 public:
  NearestSitesLinkCutTest()
      : LinkCutTest([](ClusterOptions& options) { options.placement = Placement::kNearestSites; }) {
  }
};

TEST_P(NearestSitesLinkCutTest, ParticipantReachesHomeThroughAThirdSite) {
  expect_settlement_despite_cut(0, {1, 3});
}

class HomeLeaderTest : public EngineTest {
 public:
  HomeLeaderTest()
      : EngineTest([](ClusterOptions& options) { options.placement = Placement::kNearestSites; }) {}

  /// Returns the location of the next leader of site 3.
  SiteId restart_home_replica() {
    faults.kill_nodes({&cluster.get_node({3, 0})}, 100ms);
    run_for(1s);
    return get_leader(3).get_location();
  }
};

TEST_F(HomeLeaderTest, LeadershipReturnsToTheLocationOfTheClients) {
  const SiteId location = restart_home_replica();
  ASSERT_NE(location, 3);
  run_for(replication::ReplicaOptions{}.min_handover_interval);
  EXPECT_EQ(get_leader(3).get_location(), 3);
  faults.cut_links(3, {location}, Direction::kBoth, kFaultDuration);
  EXPECT_THAT(run_sql(3, "CALL shed(3, 0, 10)", {100ms}), is_committed());
}

TEST_F(HomeLeaderTest, LeadershipReturnsAtOnceFromALocationWithACutLink) {
  const SiteId location = restart_home_replica();
  ASSERT_THAT(location, testing::AnyOf(0, 1));
  faults.cut_links(location, {2}, Direction::kIncoming, kFaultDuration);
  run_for(250ms);
  EXPECT_THAT(run_sql(3, "CALL shed(2, 0, 10)", {150ms}), is_committed());
  EXPECT_THAT(run_sql(2, "CALL shed(3, 0, 10)", {150ms}), is_committed());
  EXPECT_EQ(get_leader(3).get_location(), 3);
}

TEST_F(HomeLeaderTest, StoppedShardCausesNoHandover) {
  const SiteId location = restart_home_replica();
  ASSERT_NE(location, 3);
  faults.pause_nodes(cluster.list_replicas(2), kFaultDuration);
  run_for(1s);
  EXPECT_EQ(get_leader(3).get_location(), location);
}

TEST_F(HomeLeaderTest, StoppedHomeReplicaCausesNoHandover) {
  const SiteId location = restart_home_replica();
  ASSERT_NE(location, 3);
  faults.pause_nodes({&cluster.get_node({3, 0})}, 730ms);
  run_for(1450ms);
  EXPECT_EQ(get_leader(3).get_location(), location);
  faults.kill_nodes({&cluster.get_node({3, 0})}, 730ms);
  run_for(1450ms);
  EXPECT_EQ(get_leader(3).get_location(), location);
}

/// The parameter is the direction of the cut, seen from the leader.
class HomeLinkCutTest : public HomeLeaderTest, public testing::WithParamInterface<Direction> {};

TEST_P(HomeLinkCutTest, LeaderThatIsCutFromItsSiteHandsOverToTheThirdReplica) {
  const SiteId location = restart_home_replica();
  ASSERT_NE(location, 3);
  faults.cut_links(location, {3}, GetParam(), kFaultDuration);
  run_for(500ms);
  EXPECT_NE(get_leader(3).get_location(), location);
  EXPECT_THAT(run_sql(3, "CALL shed(3, 0, 10)", {150ms}), is_committed());
}

INSTANTIATE_TEST_SUITE_P(Directions, HomeLinkCutTest,
                         testing::Values(Direction::kBoth, Direction::kOutgoing,
                                         Direction::kIncoming));

class SameSiteLinkCutTest : public LinkCutTest {
 public:
  SameSiteLinkCutTest()
      : LinkCutTest([](ClusterOptions& options) {
          options.site_count = 7;
          options.neighbor_count = 6;
        }) {}
};

TEST_P(SameSiteLinkCutTest, ParticipantReachesTheDecidersThroughItsOnlyPeer) {
  expect_settlement_despite_cut(3, {0, 1, 2, 4, 5});
}

TEST_P(SameSiteLinkCutTest, HomeReachesItsWitnessesThroughAThirdSite) {
  expect_settlement_despite_cut(0, {1, 2, 3});
}

const auto kCuts =
    testing::Combine(testing::Values(Direction::kBoth, Direction::kOutgoing, Direction::kIncoming),
                     testing::Values(3, 9, 14, 19, 24, 29));
INSTANTIATE_TEST_SUITE_P(Cuts, NearestSitesLinkCutTest, kCuts);
INSTANTIATE_TEST_SUITE_P(Cuts, SameSiteLinkCutTest, kCuts);

/// The parameter is the transaction's timeout in milliseconds. Its range spans one interval between
/// heartbeats, so in some cases the first witness has just heard the second.
class UndetectedCutTest : public EngineTest, public testing::WithParamInterface<int> {
 public:
  UndetectedCutTest()
      : EngineTest([](ClusterOptions& options) {
          options.site_count = 7;
          options.neighbor_count = 6;
        }) {}
};

TEST_P(UndetectedCutTest, WitnessesRecoverInTime) {
  const Submission call = submit_call(0, "shed_pair", {0, 10}, {GetParam() * 1ms});
  run_for(5ms);
  faults.slow_disks(cluster.list_replicas(0), 200ms, kFaultDuration);
  run_until(call.deadline - 10ms);
  ASSERT_EQ(count_locks(3), 1);
  faults.cut_links(1, {3}, Direction::kOutgoing, kFaultDuration);
  run_until(call.deadline + kAnswerGrace);
  EXPECT_EQ(count_locks(3), 0);
}

INSTANTIATE_TEST_SUITE_P(Timeouts, UndetectedCutTest, testing::Range(80, 100, 2));

/// Site 3 receives home's messages, and its own reach home only through a third site. The parameter
/// is the age of that cut when the parent starts, in milliseconds.
class OneWayCutTest : public EngineTest, public testing::WithParamInterface<int> {
 public:
  void expect_child_at_its_site(Duration child_timeout) {
    faults.cut_links(0, {3}, Direction::kIncoming, kFaultDuration);
    run_for(GetParam() * 1ms);
    const Submission parent = submit_sql(0,
                                         fmt::format(R"(DO $$ BEGIN CALL shed_pair(0, 10);
        PERFORM trigger_transaction(shed(3, 1, 10), site => 3, deadline => '{}ms'); END $$)",
                                                     child_timeout / 1ms),
                                         {400ms});
    EXPECT_THAT(wait_for_answer(parent), is_committed());
    run_until(parent.submitted_at + child_timeout);
    const Outcome child = get_only_outcome("shed");
    EXPECT_THAT(child.decision, is_committed());
    EXPECT_EQ(child.info.id.get_home(), 3);
  }
};

TEST_P(OneWayCutTest, ChildRunsAtTheSiteThatVotedOnItsParent) { expect_child_at_its_site(300ms); }

TEST_P(OneWayCutTest, ChildWithAShortDeadlineRunsAtTheSiteThatVotedOnItsParent) {
  expect_child_at_its_site(90ms);
}

INSTANTIATE_TEST_SUITE_P(CutAges, OneWayCutTest, testing::Values(50, 160));

class SplitTest : public EngineTest {
 public:
  /// The parent writes at sites 0 and 3. Returns after site 3 has sent its vote.
  Submission submit_parent(std::string_view trigger_options = "") {
    const Submission parent = submit_sql(0,
                                         fmt::format(R"(DO $$ BEGIN CALL shed_pair(0, 10);
        PERFORM trigger_transaction(shed(3, 1, 10), site => 3, extension => '40ms'{}); END $$)",
                                                     trigger_options),
                                         {100ms});
    child_deadline = parent.deadline + 40ms;
    run_until_sent<site::YesVote>(3);
    return parent;
  }

  /// Cuts a firing's home off from its witnesses just before the proposal. Returns its deadline.
  WallTime fire_rule_before_split() {
    define(R"(CREATE RULE overload AS ON UPDATE TO flow DO ALSO
              SELECT trigger_transaction(shed_pair(0, 10), deadline => '100ms');)");
    const WallTime deadline = cluster.get_time() + 100ms;
    submit_flow(0, 0, 1);
    run_until_sent<site::YesVote>(3);
    faults.isolate_sites({0, 3}, Direction::kBoth, kFaultDuration);
    return deadline;
  }

  [[nodiscard]] std::vector<Status> list_statuses(std::string_view procedure) const {
    std::vector<Status> statuses;
    for (const Outcome& outcome : list_outcomes(procedure)) {
      statuses.push_back(outcome.decision.status);
    }
    return statuses;
  }

  /// Expects `count` refusals of the parent's children on time, and no more after the repair.
  void expect_refusals(std::size_t count) {
    const std::vector<Status> expected(count, Status::kRefused);
    run_until(child_deadline + kAnswerGrace);
    EXPECT_EQ(list_statuses("shed"), expected);
    run_until(faults.get_repair_time() + 500ms);
    EXPECT_EQ(list_statuses("shed"), expected);
    EXPECT_EQ(get_load(3, 1), kInitialLoad);
  }

  WallTime child_deadline;
};

TEST_F(SplitTest, ChildIsRefusedOnTimeAndIsNotRunAfterTheRepair) {
  const Submission parent = submit_parent();
  faults.isolate_sites({3}, Direction::kBoth, kFaultDuration);
  EXPECT_THAT(wait_for_answer(parent), is_committed());
  expect_refusals(1);
  EXPECT_EQ(get_only_outcome("shed").info.parent, parent.id);
}

/// Site 3 does not expect the child, because the parent does not write there.
class UnexpectedChildTest : public SplitTest {
 public:
  void submit_local_parent() {
    child_deadline = submit_sql(0, R"(DO $$ BEGIN CALL shed(0, 0, 10);
        PERFORM trigger_transaction(shed(3, 1, 10), site => 3); END $$)",
                                {200ms})
                         .deadline;
  }

  void expect_unknown_and_then(Status status) {
    run_until(child_deadline + kAnswerGrace);
    ASSERT_THAT(list_outcomes("shed"), testing::Not(testing::IsEmpty()));
    EXPECT_THAT(list_outcomes("shed").front().decision,
                ends_with(Status::kOutcomeUnknown, Reason::kSiteUnreachable));
    run_until(faults.get_repair_time() + 500ms);
    EXPECT_THAT(list_statuses("shed"), testing::ElementsAre(Status::kOutcomeUnknown, status));
    EXPECT_EQ(get_load(3, 1), status == Status::kCommitted ? 90 : kInitialLoad);
  }
};

TEST_F(UnexpectedChildTest, LostHandoffIsReportedOnTimeAndRefusedAfterTheRepair) {
  submit_local_parent();
  faults.isolate_sites({3}, Direction::kBoth, kFaultDuration);
  expect_unknown_and_then(Status::kRefused);
}

TEST_F(UnexpectedChildTest, NewLeaderReportsALostHandoffOnTime) {
  submit_local_parent();
  faults.isolate_sites({3}, Direction::kBoth, kFaultDuration);
  run_until(child_deadline - 10ms);
  faults.kill_nodes({&get_leader(0)}, 100ms);
  run_until(child_deadline + kAnswerGrace);
  EXPECT_THAT(list_statuses("shed"), testing::ElementsAre(Status::kOutcomeUnknown));
}

TEST_F(UnexpectedChildTest, ChildWhoseConfirmationIsLostStillCommits) {
  submit_local_parent();
  faults.isolate_sites({3}, Direction::kOutgoing, kFaultDuration);
  expect_unknown_and_then(Status::kCommitted);
}

TEST_F(UnexpectedChildTest, NoticeIsNoSecondRowOfTheTransactionTable) {
  submit_local_parent();
  faults.isolate_sites({3}, Direction::kOutgoing, kFaultDuration);
  expect_unknown_and_then(Status::kCommitted);
  EXPECT_EQ(query_rows(0, "SELECT status FROM firmdb_transactions WHERE procedure_name = 'shed'"),
            std::vector<Row>{{"committed"}});
}

TEST_F(UnexpectedChildTest, ConfirmedHandoffIsNotReported) {
  submit_local_parent();
  run_for(50ms);
  faults.isolate_sites({3}, Direction::kBoth, kFaultDuration);
  run_until(faults.get_repair_time() + 500ms);
  EXPECT_THAT(list_statuses("shed"), testing::ElementsAre(Status::kCommitted));
}

TEST_F(SplitTest, NewLeaderRefusesTheChildThatItsPredecessorVotedOn) {
  submit_parent();
  faults.isolate_sites({3}, Direction::kBoth, kFaultDuration);
  faults.kill_nodes({&get_leader(3)}, 500ms);
  expect_refusals(1);
}

TEST_F(SplitTest, RefusedChildStartsNoContingency) {
  submit_parent(", contingency => shed(3, 1, 20)");
  faults.isolate_sites({3}, Direction::kBoth, kFaultDuration);
  expect_refusals(2);
}

// A workload file allows 256 children with 40 text keys each, which take about 1,300 bytes.
TEST_F(SplitTest, EveryChildOfALargeParentIsRefusedOnTime) {
  define("CREATE PROCEDURE ignore_text(p_text text) LANGUAGE plpgsql AS $$ BEGIN END $$;");
  const Submission parent = submit_sql(0, R"(DO $$ BEGIN CALL shed_pair(0, 10);
      FOR child_number IN 1..256 LOOP
        PERFORM trigger_transaction(ignore_text(repeat('x', 1900)), site => 3);
      END LOOP; END $$)",
                                       {300ms});
  run_until_sent<site::YesVote>(3);
  faults.isolate_sites({3}, Direction::kBoth, kFaultDuration);
  EXPECT_THAT(wait_for_answer(parent), is_committed());
  for (const WallTime time : {parent.deadline + kAnswerGrace, faults.get_repair_time() + 500ms}) {
    run_until(time);
    const std::vector<Status> statuses = list_statuses("ignore_text");
    EXPECT_EQ(statuses.size(), 256);
    EXPECT_THAT(statuses, testing::Each(Status::kRefused));
  }
}

TEST_F(SplitTest, ChildOfAParentThatIsKnownToBeAbortedHasNoOutcome) {
  const Submission parent = submit_parent();
  faults.pause_nodes(cluster.list_nodes_at(0), kFaultDuration);
  expect_refusals(0);
  EXPECT_EQ(fetch_outcome(parent.id).decision.status, Status::kAborted);
}

TEST_F(SplitTest, FiringWithoutAQuorumIsReportedAsUnknownAndThenResolved) {
  const WallTime deadline = fire_rule_before_split();
  run_until(deadline + kAnswerGrace);
  EXPECT_THAT(get_only_outcome("shed_pair").decision,
              ends_with(Status::kOutcomeUnknown, Reason::kInProgress));

  faults.kill_nodes({&get_leader(0)}, 100ms);
  run_until(faults.get_repair_time() + 500ms);
  EXPECT_THAT(list_statuses("shed_pair"),
              testing::ElementsAre(Status::kOutcomeUnknown, Status::kAborted));
  EXPECT_EQ(query_rows(0, R"(SELECT status FROM firmdb_transactions
                             WHERE site = 0 AND procedure_name = 'shed_pair')"),
            std::vector<Row>{{std::string("aborted")}});
}

/// The parameter is the time of the leader's failure after the deadline, in milliseconds.
class SplitFailoverTest : public SplitTest, public testing::WithParamInterface<int> {};

TEST_P(SplitFailoverTest, NewLeaderReportsAnInheritedFiringAsUnknownInTime) {
  const WallTime deadline = fire_rule_before_split();
  run_until(deadline + (GetParam() * 1ms));
  faults.kill_nodes({&get_leader(0)}, 100ms);
  run_until(deadline + kAnswerGrace);
  EXPECT_THAT(list_statuses("shed_pair"), testing::ElementsAre(Status::kOutcomeUnknown));
}

INSTANTIATE_TEST_SUITE_P(Times, SplitFailoverTest, testing::Values(-24, -12, -8, -4, -1));

}  // namespace
}  // namespace firmdb::sim
