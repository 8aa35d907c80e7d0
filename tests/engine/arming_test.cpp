// Arming and disarming rules, and DDL, with a site down.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kDisarm = "CALL disarm_rule('overload')";
constexpr const char* kArm = "CALL arm_rule('overload')";

class ArmingTest : public EngineTest {
 public:
  explicit ArmingTest(OptionsEditor edit_options = [](ClusterOptions&) {})
      : EngineTest(edit_options) {
    define(R"(CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw >= 1000
              DO ALSO SELECT trigger_transaction(shed(NEW.site, 0, 1));
              CREATE ROLE dispatcher; GRANT ARM ON flow TO dispatcher;)");
  }

  Decision run_as(const std::string& role, SiteId home, const std::string& statement) {
    return wait_for_answer(submit_sql(connect_client(home, role), statement));
  }

  /// Publishes an overload of a new line. Returns whether the rule fires.
  bool does_fire(SiteId site) {
    const std::uint64_t previous_count = get_counter("rule_firings");
    EXPECT_EQ(publish_flow(site, next_line_++, 2000).accepted_count, 1);
    return get_counter("rule_firings") > previous_count;
  }

  std::vector<SiteId> list_firing_sites(std::vector<SiteId> sites = {0, 1, 2, 3}) {
    std::erase_if(sites, [&](SiteId site) { return !does_fire(site); });
    return sites;
  }

  void stop_site(SiteId site, Duration duration) {
    faults.kill_nodes(cluster.list_nodes_at(site), duration);
  }

  Result<DefinitionResult> try_define(ClientProcess& client, const std::string& script) {
    return client.run_request<Result<DefinitionResult>>(&ClientCore::apply_definitions, script);
  }

 private:
  int next_line_ = 100;
};

/// The parameter is the site that is down.
class ArmingWithLossTest : public ArmingTest, public testing::WithParamInterface<SiteId> {};

TEST_P(ArmingWithLossTest, DispatcherDisarmsAndArmsEverySite) {
  const SiteId lost_site = GetParam();
  const auto home = static_cast<SiteId>((lost_site + 1) % 4);
  std::vector<SiteId> other_sites{0, 1, 2, 3};
  std::erase(other_sites, lost_site);
  ClientProcess& dispatcher = connect_client(home, "dispatcher");
  for (const bool is_armed : {false, true}) {
    stop_site(lost_site, 1s);
    const Submission call = submit_sql(dispatcher, is_armed ? kArm : kDisarm, {50ms});
    const WallTime applied_at = call.submitted_at + 3ms;
    run_until(applied_at);
    EXPECT_EQ(does_fire(home), is_armed);
    run_until(applied_at + (kRoundTrip / 2) + 2ms);
    EXPECT_EQ(list_firing_sites(other_sites), is_armed ? other_sites : std::vector<SiteId>());
    const Decision decision = wait_for_answer(call);
    EXPECT_THAT(decision, is_committed());
    EXPECT_LT(decision.decided_at - call.submitted_at, 5ms);
    EXPECT_LT(call.answer->completed_at, call.deadline + 1ms);
    EXPECT_THAT(decision.result.skipped_sites, ElementsAre(lost_site));

    run_until(faults.get_repair_time() + 1s);
    EXPECT_EQ(does_fire(lost_site), is_armed);
    const Row expected{is_armed, is_armed, "dispatcher", decision.decided_at, std::int64_t{home}};
    EXPECT_EQ(query_rows(home,
                         "SELECT r.is_armed, a.is_armed, role_name, changed_at, origin_site "
                         "FROM firmdb_rules r JOIN firmdb_rule_arming a USING (site, name)"),
              std::vector<Row>(4, expected));
  }
  for (SiteId site = 0; site < 4; ++site) {
    EXPECT_THAT(query_rows(site,
                           "SELECT action, name FROM firmdb_rule_changes "
                           "WHERE site = current_site() AND role_name = 'dispatcher'"),
                ElementsAre(Row{"disarm", "overload"}, Row{"arm", "overload"}));
  }
}

INSTANTIATE_TEST_SUITE_P(Sites, ArmingWithLossTest, testing::Values(0, 1, 2, 3));

TEST_F(ArmingTest, ReconnectedSiteLearnsWithinAHeartbeatAndARequest) {
  faults.isolate_sites({0}, Direction::kBoth, 5s);
  EXPECT_THAT(run_sql(1, kDisarm), is_committed());
  run_for(100ms);
  EXPECT_THAT(list_firing_sites(), ElementsAre(0));
  run_until(faults.get_repair_time() + 20ms + (3 * kRoundTrip / 2) + 2ms);
  EXPECT_THAT(list_firing_sites(), IsEmpty());
}

TEST_F(ArmingTest, ChangeOutlivesItsOrigin) {
  stop_site(0, 1s);
  const WallTime restart_time = faults.get_repair_time();
  EXPECT_THAT(run_sql(1, kDisarm), is_committed());
  run_for(20ms);
  stop_site(1, 10s);
  run_until(restart_time + 1s);
  EXPECT_THAT(list_firing_sites({0, 2, 3}), IsEmpty());
}

TEST_F(ArmingTest, LaterOfTwoConcurrentChangesWins) {
  faults.isolate_sites({0}, Direction::kBoth, 500ms);
  EXPECT_THAT(run_sql(3, kArm), is_committed());
  run_for(5ms);
  EXPECT_THAT(run_sql(0, kDisarm), is_committed());
  run_until(faults.get_repair_time() + 100ms);
  EXPECT_THAT(list_firing_sites(), IsEmpty());
}

TEST_F(ArmingTest, ChangeSupersedesAKnownOneFromAFasterClock) {
  faults.step_clocks(cluster.list_nodes_at(0), 500ms, 10s);
  run_for(2s);
  const Decision arming = run_sql(0, kArm);
  run_for(20ms);
  const Decision disarming = run_sql(1, kDisarm);
  ASSERT_GT(arming.decided_at, disarming.decided_at);
  run_for(20ms);
  EXPECT_THAT(list_firing_sites({1, 2, 3}), IsEmpty());
}

TEST_F(ArmingTest, AnswerMatchesTheStateAfterAFailoverAtAnyMoment) {
  bool is_armed = true;
  for (Duration delay{}; delay < 2ms; delay += 100us) {
    const Submission call = submit_sql(1, is_armed ? kDisarm : kArm, {200ms});
    run_for(delay);
    faults.cut_power({&get_leader(1)}, 50ms);
    EXPECT_THAT(wait_for_answer(call), is_committed());
    is_armed = !is_armed;
    run_for(1s);
    EXPECT_EQ(list_firing_sites().size(), is_armed ? 4 : 0);
  }
}

TEST_F(ArmingTest, RequestThatWaitedPastItsDeadlineHasNoEffect) {
  faults.pause_nodes(cluster.list_nodes_at(1), 1s);
  const Submission call = submit_sql(1, kDisarm, {200ms});
  EXPECT_EQ(wait_for_answer(call).status, Status::kOutcomeUnknown);
  run_until(faults.get_repair_time() + 2s);
  EXPECT_THAT(fetch_outcome(call.id).decision, is_aborted(Reason::kNoEffect));
  EXPECT_EQ(list_firing_sites().size(), 4);
}

TEST_F(ArmingTest, ChangeIsAtomicWithTheWritesOfItsTransaction) {
  const auto run_script = [&](int load_kw) {
    return run_sql(1, fmt::format("DO $$ BEGIN {}; CALL shed(2, 1, {}); END $$", kDisarm, load_kw));
  };
  EXPECT_THAT(run_script(101), is_aborted(Reason::kConstraintViolation));
  const Submission rolled_back = begin_transaction(1);
  run_statement(rolled_back, kDisarm);
  clients[1]->invoke(&ClientCore::rollback_transaction, rolled_back.id);
  run_for(50ms);
  EXPECT_EQ(list_firing_sites().size(), 4);

  EXPECT_THAT(run_script(100), is_committed());
  run_for(10ms);
  EXPECT_THAT(list_firing_sites(), IsEmpty());
  EXPECT_EQ(get_load(2, 1), 0);

  const Submission committed = begin_transaction(1);
  run_statement(committed, kArm);
  EXPECT_FALSE(does_fire(1));
  EXPECT_THAT(commit_transaction(committed), is_committed());
  EXPECT_TRUE(does_fire(1));
}

TEST_F(ArmingTest, PrivilegeIsExplicitOrAProcedures) {
  define(R"(CREATE ROLE feed; GRANT ALL ON flow TO feed;
            CREATE PROCEDURE begin_maintenance() LANGUAGE plpgsql AS $$
            BEGIN CALL disarm_rule('overload'); END $$;
            CREATE ROLE crew; GRANT EXECUTE ON PROCEDURE begin_maintenance TO crew;
            REVOKE ALL ON flow FROM dispatcher;)");
  for (const char* role : {"feed", "crew", "dispatcher"}) {
    EXPECT_THAT(run_as(role, 1, kDisarm), is_aborted(Reason::kPermissionDenied)) << role;
  }
  EXPECT_THAT(run_sql(1, "SELECT trigger_transaction(begin_maintenance())"), is_committed());
  run_for(20ms);
  EXPECT_THAT(get_only_outcome("begin_maintenance").decision,
              is_aborted(Reason::kPermissionDenied));
  EXPECT_TRUE(does_fire(1));

  EXPECT_THAT(run_as("crew", 1, "CALL begin_maintenance()"), is_committed());
  EXPECT_EQ(
      run_as("feed", 1, "SELECT role_name FROM firmdb_rule_arming WHERE site = 1").result.rows,
      std::vector<Row>{{"crew"}});
}

TEST_F(ArmingTest, InvalidCallsNameTheCause) {
  EXPECT_EQ(run_sql(1, "CALL arm_rule('typo')").error.message, "rule \"typo\" does not exist");
  EXPECT_EQ(run_sql(1, "CALL arm_rule(NULL)").error.message, "the name of the rule is NULL");
  EXPECT_EQ(run_sql(1, "CALL arm_rule()").error.message,
            "arm_rule takes the name of one rule, but 0 arguments were given");
  EXPECT_THAT(run_sql(1, kDisarm, {.timeout = 1s, .is_read_only = true}),
              is_aborted(Reason::kInvalidRequest));
}

TEST_F(ArmingTest, ReplacedRuleStaysDisarmedAndRecreatedRuleIsArmed) {
  const std::string create =
      "CREATE OR REPLACE RULE overload AS ON UPDATE TO flow "
      "DO ALSO SELECT trigger_transaction(shed(NEW.site, 0, 2));";
  EXPECT_THAT(run_sql(1, kDisarm), is_committed());
  define(create + "ALTER TABLE flow ENABLE RULE overload");
  EXPECT_THAT(list_firing_sites(), IsEmpty());
  define("DROP RULE overload ON flow;" + create);
  EXPECT_EQ(list_firing_sites().size(), 4);
  EXPECT_THAT(query_rows(1, "SELECT name FROM firmdb_rule_arming"), IsEmpty());
}

TEST_F(ArmingTest, ArmedRuleStartsANewEpisode) {
  for (const char* statement : {kArm, kDisarm, kArm}) {
    EXPECT_THAT(run_sql(1, statement), is_committed());
    for (int sample = 0; sample < 3; ++sample) {
      publish_flow(1, 0, 2000);
      run_for(20ms);
    }
  }
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 2);
}

TEST_F(ArmingTest, EveryKindOfRuleIsDisarmed) {
  define(
      R"(CREATE RULE expiry AS ON DELETE TO flow DO ALSO SELECT trigger_transaction(shed(1, 1, 1));
            CREATE RULE timer AS ON UPDATE TO firmdb_timer WHERE NEW.site = 1
            DO ALSO SELECT trigger_transaction(shed(1, 2, 1), repeat => '100ms');
            CREATE RULE insertion AS ON INSERT TO feeder
            DO ALSO SELECT trigger_transaction(shed(1, 3, 1), coupling => 'immediate');)");
  int next_id = 10;
  for (const char* procedure : {"disarm_rule", "arm_rule"}) {
    query_rows(1,
               fmt::format("DO $$ DECLARE r record; BEGIN FOR r IN SELECT name FROM firmdb_rules "
                           "WHERE site = 1 LOOP CALL {}(r.name); END LOOP; END $$",
                           procedure));
    run_for(20ms);
    const std::array loads{get_load(1, 1), get_load(1, 2), get_load(1, 3)};
    publish_flow(1, 0, 1);
    query_rows(1, fmt::format("INSERT INTO feeder VALUES (1, {}, 0)", next_id++));
    run_for(2 * kValidity);
    for (int id = 1; id <= 3; ++id) {
      EXPECT_EQ(get_load(1, id) < loads.at(id - 1), next_id == 12) << procedure << id;
    }
  }
}

class ArmingCheckpointTest : public ArmingTest {
 public:
  ArmingCheckpointTest()
      : ArmingTest([](ClusterOptions& options) {
          options.replication.checkpoint_log_bytes = 4096;
          options.replication.checkpoint_size_multiple = 0;
        }) {}
};

TEST_F(ArmingCheckpointTest, SeveralPagesOfChangesSurviveTheRestartOfAllSites) {
  constexpr std::int64_t kRuleCount = 600;
  std::string script;
  for (int index = 0; index < kRuleCount; ++index) {
    script += fmt::format(
        "CREATE RULE r{0} AS ON UPDATE TO flow WHERE NEW.line = -{0} "
        "DO ALSO SELECT trigger_transaction(shed(0, 0, 1));",
        index);
  }
  define(script);
  const auto disarm_rules = [&](int first, int last) {
    return run_sql(1,
                   fmt::format("DO $$ BEGIN FOR i IN {}..{} LOOP CALL disarm_rule('r' || i::text); "
                               "END LOOP; END $$",
                               first, last));
  };
  EXPECT_THAT(disarm_rules(0, 256), is_aborted(Reason::kLimitExceeded));
  stop_site(0, 2s);
  for (int first = 0; first < kRuleCount; first += 200) {
    EXPECT_THAT(disarm_rules(first, first + 199), is_committed());
  }
  run_for(1s);
  for (const SiteId site : {1, 2, 3}) {
    faults.cut_power(cluster.list_nodes_at(site), 100ms);
  }
  run_until(faults.get_repair_time() + 2s);
  EXPECT_EQ(query_rows(0, "SELECT count(*) FROM firmdb_rules WHERE NOT is_armed GROUP BY site"),
            std::vector<Row>(4, {kRuleCount}));
}

/// The sites form a line, and each has only the previous one as its neighbor.
class ArmingLineTest : public ArmingTest {
 public:
  ArmingLineTest()
      : ArmingTest([](ClusterOptions& options) {
          options.site_count = 5;
          options.neighbor_count = 1;
          options.links = {.column_count = 5};
        }) {}
};

TEST_F(ArmingLineTest, ChangeBypassesTheOnlySiteBetweenTwoOthers) {
  stop_site(2, 10s);
  EXPECT_THAT(run_sql(0, kDisarm), is_committed());
  run_for(500ms);
  EXPECT_THAT(list_firing_sites({0, 1, 3, 4}), IsEmpty());
}

using DefinitionLossTest = ArmingTest;

TEST_F(DefinitionLossTest, TimedOutScriptIsNotAppliedWhenSiteZeroResumes) {
  faults.pause_nodes(cluster.list_nodes_at(0), 15s);
  const auto result = try_define(*clients[0], "DROP RULE overload ON flow");
  EXPECT_EQ(std::get<Error>(result).reason, Reason::kInProgress);
  run_until(faults.get_repair_time() + 3s);
  EXPECT_EQ(list_firing_sites().size(), 4);
}

TEST_F(DefinitionLossTest, ScriptThatRemovesItsOwnPrivilegeReportsSuccess) {
  define("CREATE ROLE engineer SUPERUSER");
  EXPECT_TRUE(std::holds_alternative<DefinitionResult>(
      try_define(connect_client(1, "engineer"), "ALTER ROLE engineer NOSUPERUSER")));
}

}  // namespace
}  // namespace firmdb::sim
