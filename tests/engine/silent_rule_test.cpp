// Cases in which a rule or a child must still act, and only once.
#include "tests/engine/sensor_fixture.h"
#include "tests/support/source_file.h"

namespace firmdb::sim {
namespace {

constexpr const char* kOverloaded = "WHERE NEW.mw >= 1000";

class SilentRuleTest : public SensorTest {
 public:
  SilentRuleTest() {
    define(R"(CREATE TABLE slow_flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
              WITH (site_column = site, time_column = sampled_at, valid_for = '15min');
              CREATE TABLE breaker (site integer, line integer, is_open boolean,
                                    PRIMARY KEY (site, line)) WITH (site_column = site);)");
    define_procedure("open_breaker(p_line integer)",
                     "UPDATE breaker SET is_open = true WHERE site = 1 AND line = p_line;");
  }

  void publish_slow_flow(double mw, Duration age = {}) {
    clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "slow_flow",
                                           std::vector<Row>{{0, mw, cluster.get_time() - age}});
    run_for(100ms);
  }

  void expect_open_breaker() {
    EXPECT_EQ(query_rows(1, "SELECT is_open FROM breaker"), std::vector<Row>{{true}});
  }
};

TEST_F(SilentRuleTest, FreshSampleOlderThanTheLongestTimeoutFires) {
  define_procedure("delegate()", "PERFORM trigger_transaction(shed_pair(0, 1), site => 2);");
  define(R"(CREATE RULE overload AS ON UPDATE TO slow_flow WHERE NEW.mw >= 1000
            DO ALSO SELECT trigger_transaction(delegate());)");
  publish_slow_flow(1100, 5min);
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(SilentRuleTest, RuleWhosePolicyIsReplacedFiresUnlessItsEpisodeHasWritten) {
  define_rule("failed", kOverloaded, "shed(0, 0, 500), repeat => 'once'");
  define_rule("written", kOverloaded, "shed(0, 1, 1), repeat => 'once'");
  publish_series({1100, 1100});
  define_rule("failed", kOverloaded, "shed(0, 0, 1)");
  define_rule("written", kOverloaded, "shed(0, 1, 1)");
  publish_series({1100, 1100, 1100});
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
  EXPECT_EQ(get_load(0, 1), kInitialLoad - 1);
}

TEST_F(SilentRuleTest, UpdateOfAMissingRowSatisfiesNoEpisode) {
  define_rule("overload", kOverloaded, "open_breaker(0)");
  publish_series({1100, 1100});
  query_rows(1, "INSERT INTO breaker VALUES (1, 0, false)");
  publish_series({1100, 1100});
  expect_open_breaker();
}

TEST_F(SilentRuleTest, UpdateOfAMissingRowStartsNoHoldOff) {
  query_rows(1, "INSERT INTO breaker VALUES (1, 1, false)");
  define_rule("overload", kOverloaded,
              "open_breaker(NEW.line), repeat => 'once', hold_off => '1min', "
              "hold_off_group => 'corridor', hold_off_site => 0");
  publish_series({1100}, 100ms);
  publish_flow(0, 1, 1100);
  run_for(100ms);
  expect_open_breaker();
}

TEST_F(SilentRuleTest, ExpiryRuleRepeatsForMissingDataAfterAFailover) {
  define(R"(CREATE RULE silence AS ON DELETE TO slow_flow
            DO ALSO SELECT trigger_transaction(shed(0, 0, 1), repeat => '100ms');)");
  publish_slow_flow(500);
  publish_slow_flow(std::nan(""));
  fail_over(0);
  run_for(300ms);
  const std::int64_t load = get_load(0, 0);
  run_for(1s);
  EXPECT_LE(get_load(0, 0), load - 9);
}

TEST_F(SilentRuleTest, ChildOfAParentWithoutReadingsSurvivesARestartOfItsSite) {
  define_procedure(
      "delegate()",
      "CALL shed(0, 0, 1); PERFORM trigger_transaction(shed(0, 1, 1), coupling => 'sequential');");
  const Submission holder = begin_transaction(0, {10s, 15});
  run_statement(holder, "SELECT load_kw FROM feeder WHERE site = 0 AND id = 1 FOR UPDATE");
  EXPECT_THAT(wait_for_answer(submit_call(0, "delegate", {}, {10s, 1})), is_committed());
  // The holder's client would replay its block after the restart, and take the lock again.
  clients[0]->get_process().pause();
  faults.kill_nodes(cluster.list_replicas(0), 100ms);
  run_for(2s);
  clients[0] = &connect_client(0, "admin");
  EXPECT_EQ(get_load(0, 1), kInitialLoad - 1);
}

TEST_F(SilentRuleTest, ChildRunsAtASiteThatReceivesSeveralCatalogVersionsAtOnce) {
  define(R"(CREATE RULE overload AS ON UPDATE TO slow_flow WHERE NEW.mw >= 1000 DO ALSO
            SELECT trigger_transaction(shed(3, 0, 1), site => 3, repeat => 'once');)");
  const auto submit_procedure = [&](std::string_view name) {
    clients[0]->start_request<Result<DefinitionResult>>(
        &client::ClientCore::apply_definitions,
        fmt::format("CREATE PROCEDURE {}() LANGUAGE plpgsql AS $$ BEGIN END $$;", name));
    run_for(15ms);
  };
  faults.pause_nodes(cluster.list_replicas(3), 60ms);
  submit_procedure("first_addition");
  clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "slow_flow",
                                         std::vector<Row>{{0, 1100.0, cluster.get_time()}});
  submit_procedure("second_addition");
  run_for(500ms);
  EXPECT_THAT(get_only_outcome("shed").decision, is_committed());
}

TEST_F(SilentRuleTest, TimerRuleThatIsDisabledAndEnabledFiresOnceInItsPeriod) {
  define(R"(CREATE RULE hourly AS ON UPDATE TO firmdb_timer WHERE NEW.site = 0
            DO ALSO SELECT trigger_transaction(shed(0, 0, 1), repeat => '1h');)");
  for (const char* action : {"DISABLE", "ENABLE"}) {
    run_for(50ms);
    define(fmt::format("ALTER TABLE firmdb_timer {} RULE hourly;", action));
  }
  run_for(50ms);
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(SilentRuleTest, SheddingExampleShedsItsAmountOnceForAllSensors) {
  define(read_source_file("examples/priority_shedding.sql"));
  query_rows(0, R"(INSERT INTO sheddable_feeder VALUES (0, 0, 1, 1500), (1, 0, 2, 1500),
                   (2, 0, 3, 1500), (3, 0, 4, 1500))");
  for (SiteId site = 0; site < 3; ++site) {
    clients[site]->run_request<PublishResult>(
        &client::ClientCore::publish_readings, "bus_frequency",
        std::vector<Row>{{std::int64_t{site}, 59.0, cluster.get_time()}});
    run_for(150ms);
  }
  EXPECT_EQ(query_rows(0, "SELECT count(*) FROM sheddable_feeder WHERE NOT is_closed"),
            std::vector<Row>{{2}});
}

}  // namespace
}  // namespace firmdb::sim
