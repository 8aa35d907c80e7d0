// A delayed step runs neither early nor after a disarming, and one that never runs satisfies no
// episode: docs/signals.md.
#include "tests/engine/scheme_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class StepSafetyTest : public SchemeTest {
 public:
  using SchemeTest::SchemeTest;

  /// Defines plan(), whose body triggers `call`, and a rule that fires it.
  void define_plan(std::string_view call, std::string_view rule_options = "") {
    define_procedure("plan()", fmt::format("PERFORM trigger_transaction({});", call));
    define_flow_rule("trip", fmt::format("plan(){}", rule_options));
  }

  void trigger_step(std::string_view arguments) {
    query_rows(0, fmt::format("SELECT trigger_transaction({})", arguments));
  }

  void cycle_arming(SiteId home) {
    query_rows(home, "CALL disarm_rule('trip')");
    query_rows(home, "CALL arm_rule('trip')");
  }
};

/// The parameter is the action of a rule on `breaker`, from which a step descends.
class StepAncestorTest : public StepSafetyTest,
                         public testing::WithParamInterface<std::string_view> {};

TEST_P(StepAncestorTest, DisarmingOfAnyRuleOfItsCascadeCancelsIt) {
  define_procedure("plan()", "PERFORM trigger_transaction(shed_block(0, 50), delay => '1s');");
  define_procedure("fail()", "RAISE EXCEPTION 'failed';");
  define_procedure("forward()", "PERFORM trigger_transaction(plan(), site => 1);");
  define_procedure("forward_twice()", "PERFORM trigger_transaction(forward());");
  define_procedure("defer()", "PERFORM trigger_transaction(forward(), coupling => 'deferred');");
  define_procedure("substitute()", "PERFORM trigger_transaction(fail(), contingency => plan());");
  define_procedure("chain()", "PERFORM trigger_transaction(forward(), delay => '10ms');");
  define_procedure("open_breaker()", "UPDATE breaker SET is_open = true WHERE site = 0;");
  define(fmt::format(
      "CREATE RULE reclose AS ON UPDATE TO breaker DO ALSO SELECT trigger_transaction({});",
      GetParam()));
  define_flow_rule("trip", "open_breaker(), repeat => 'once'");
  for (const bool is_disarmed : {false, true}) {
    query_rows(0, "CALL open_breaker()");
    publish_flows({1100, 0});
    if (is_disarmed) {
      query_rows(2, "CALL disarm_rule('reclose')");
    }
    run_for(2s);
    EXPECT_EQ(get_shed_mw(), 100);
  }
  EXPECT_THAT(list_results(Reason::kCanceled), SizeIs(2));
}

INSTANTIATE_TEST_SUITE_P(Cascades, StepAncestorTest,
                         testing::Values("plan()", "forward()", "forward_twice()", "substitute()",
                                         "chain()", "plan(), coupling => 'immediate'",
                                         "plan(), coupling => 'deferred'",
                                         "forward_twice(), coupling => 'immediate'",
                                         "defer(), coupling => 'immediate'",
                                         "defer(), coupling => 'deferred'"));

TEST_F(StepSafetyTest, DisarmingAndArmingInOneTransactionCancelsItAtEverySite) {
  define_procedure("plan()",
                   "PERFORM trigger_transaction(shed_block(0, 50), delay => '1s'); "
                   "PERFORM trigger_transaction(shed_block(1, 50), delay => '1s', site => 1);");
  define_flow_rule("trip", "plan()");
  publish_flows({1100, 0});
  query_rows(0, "DO $$ BEGIN CALL disarm_rule('trip'); CALL arm_rule('trip'); END $$");
  publish_flows({1100, 0});
  run_for(2s);
  EXPECT_THAT(list_results(Reason::kCanceled), SizeIs(2));
  EXPECT_EQ(get_shed_mw(0), 50);
  EXPECT_EQ(get_shed_mw(1), 50);
}

TEST_F(StepSafetyTest, SiteThatMissedADisarmingCancelsOnlyTheEarlierSteps) {
  define_plan("shed_block(0, 50), delay => '8s'");
  publish_flows({1100, 0});
  faults.isolate_sites({0}, Direction::kBoth, 5s);
  run_for(500ms);
  cycle_arming(2);
  run_for(3s);
  publish_flows({1100, 0});
  fail_over(0);
  run_for(9s);
  EXPECT_THAT(list_results(Reason::kCanceled), SizeIs(1));
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(StepSafetyTest, SiteThatMissedADisablingCancelsIt) {
  define_plan("shed_block(1, 50), delay => '20s', site => 1");
  publish_flows({1100, 0});
  faults.isolate_sites({1}, Direction::kBoth, 15s);
  define("ALTER TABLE tie_flow DISABLE RULE trip;");
  define("ALTER TABLE tie_flow ENABLE RULE trip;");
  run_for(21s);
  EXPECT_THAT(list_results(Reason::kCanceled), SizeIs(1));
}

TEST_F(StepSafetyTest, OverdueStepAwaitsTheLatestCatalog) {
  const auto define_step = [&](int mw) {
    define(fmt::format(R"(CREATE OR REPLACE PROCEDURE reclose() LANGUAGE plpgsql AS
        $$ BEGIN CALL shed_block(1, {}); END $$;)",
                       mw));
  };
  define_step(1000);
  trigger_step("reclose(), site => 1, delay => '6s', deadline => '30s'");
  for (Node* node : cluster.list_replicas(1)) {
    node->get_process().set_extra_background_delay(8s);
  }
  define_step(1);
  fail_over(1);
  run_for(20s);
  EXPECT_THAT(query_rows(0, "SELECT shed_mw FROM load_relief WHERE site = 1"), ElementsAre(Row{1}));
}

TEST_F(StepSafetyTest, ArgumentsFollowTheirParametersIntoTheLatestProcedure) {
  const auto define_add = [&](std::string_view parameters, int factor) {
    define(fmt::format(R"(CREATE OR REPLACE PROCEDURE add_mw({}) LANGUAGE plpgsql AS
        $$ BEGIN CALL shed_block(p_site, {} * p_mw); END $$;)",
                       parameters, factor));
  };
  define_procedure("fail()", "RAISE EXCEPTION 'failed';");
  define_add("p_site integer, p_note text, p_mw integer", 1000);
  trigger_step("add_mw(0, 'a', 1), delay => '3s'");
  trigger_step("fail(), contingency => add_mw(0, 'b', 10), delay => '3s'");
  define_add("p_mw integer, p_site integer", 1);
  faults.kill_nodes(cluster.list_replicas(0), 500ms);
  run_for(5s);
  EXPECT_EQ(get_shed_mw(), 11);
}

/// The clocks of one site step forward by 1.5 s at one time, and a step at one site must ignore it.
class StepClockTest : public StepSafetyTest,
                      public testing::WithParamInterface<std::tuple<int, int, int>> {};

TEST_P(StepClockTest, KeepsItsDelay) {
  const auto [step_site, clock_site, clock_delay_ms] = GetParam();
  const auto step_clocks = [&] {
    faults.step_clocks(cluster.list_replicas(clock_site), 1500ms, 1h);
  };
  if (clock_delay_ms == 0) {
    step_clocks();
    run_for(1s);
  }
  const WallTime start_time = cluster.get_time();
  trigger_step(fmt::format("shed_block({0}, 50), site => {0}, delay => '4s', deadline => '200ms'",
                           step_site));
  if (clock_delay_ms > 0) {
    run_for(clock_delay_ms * 1ms);
    step_clocks();
  }
  run_until(start_time + 2s);
  fail_over(step_site);
  run_until(start_time + 3980ms);
  EXPECT_THAT(list_outcomes("shed_block"), IsEmpty());
  run_for(100ms);
  EXPECT_THAT(get_only_outcome("shed_block").decision, is_committed());
}

INSTANTIATE_TEST_SUITE_P(Sites, StepClockTest,
                         testing::Combine(testing::Range(0, 2), testing::Range(0, 2),
                                          testing::Values(0, 500)));

TEST_F(StepSafetyTest, StepOfASilentSiteMovesThereWhenItReturns) {
  define_procedure("fail()", "RAISE EXCEPTION 'failed';");
  faults.pause_nodes(cluster.list_replicas(1), 1s);
  run_for(800ms);
  trigger_step("shed_block(1, 50), site => 1, delay => '8s'");
  trigger_step("fail(), contingency => shed_block(1, 7), site => 1, delay => '8s'");
  fail_over(0);
  run_for(3s);
  faults.kill_nodes(cluster.list_replicas(0), 6s);
  run_for(5500ms);
  EXPECT_EQ(get_shed_mw(1), 57);
  run_for(3s);
  EXPECT_THAT(list_outcomes("shed_block"), SizeIs(2));
}

TEST_F(StepSafetyTest, StepOfALostSiteRunsItsContingency) {
  faults.kill_nodes(cluster.list_replicas(3), 1h);
  run_for(1s);
  trigger_step("shed_block(3, 50), contingency => shed_block(0, 7), site => 3, delay => '2s'");
  run_for(4s);
  EXPECT_EQ(get_shed_mw(), 7);
}

/// The parameter is the call by which plan() leads to a step of shed_block() at any site.
class StepEpisodeTest : public StepSafetyTest,
                        public testing::WithParamInterface<std::string_view> {
 public:
  void define_scheme(std::string_view rule_options) {
    define_procedure("forward()",
                     "PERFORM trigger_transaction(shed_block(0, 50), delay => '200ms');");
    define_plan(GetParam(), rule_options);
  }
};

TEST_P(StepEpisodeTest, OverloadThatOutlastsTheHoldOffActsOnce) {
  define_scheme(", hold_off => '2s'");
  publish_flows(make_series({{20, 1100}, {5, 0}, {60, 1100}}));
  EXPECT_EQ(get_shed_mw(), 50);
  publish_flows(make_series({{120, 1100}}));
  EXPECT_EQ(get_shed_mw(), 100);
}

TEST_P(StepEpisodeTest, RuleWithoutAConditionSchedulesItOnceInEachOverload) {
  define_procedure("forward()",
                   "PERFORM trigger_transaction(shed_block(0, 50), delay => '200ms');");
  define_procedure(
      "plan(mw float8)",
      fmt::format("IF mw > 1000 THEN PERFORM trigger_transaction({}); END IF;", GetParam()));
  define("CREATE RULE trip AS ON UPDATE TO tie_flow DO SELECT trigger_transaction(plan(NEW.mw));");
  std::int64_t expected_mw = 0;
  // An overload ends before, at and after the step's time.
  for (int sample_count = 4; sample_count < 20; ++sample_count) {
    publish_flows(make_series({{sample_count, 1100}, {4, 0}, {40, 1100}, {4, 0}}));
    ASSERT_EQ(get_shed_mw(), expected_mw += 100) << sample_count;
  }
}

TEST_P(StepEpisodeTest, FailedStepIsScheduledAgainUntilItCommits) {
  define_scheme("");
  query_rows(0, "UPDATE load_relief SET shed_mw = 9223372036854775807 WHERE site = 0");
  publish_flows(make_series({{5, 1100}}));
  fail_over(0);
  publish_flows(make_series({{30, 1100}}));
  query_rows(0, "UPDATE load_relief SET shed_mw = 0 WHERE site = 0");
  publish_flows(make_series({{60, 1100}}));
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_P(StepEpisodeTest, StepThatFailsAfterItsEpisodeIsReported) {
  define_scheme("");
  query_rows(0, "UPDATE load_relief SET shed_mw = 9223372036854775807 WHERE site = 0");
  publish_flows({1100, 0});
  run_for(1s);
  EXPECT_EQ(
      std::ranges::count(subscriptions[0].outcomes.entries, Reason::kRetryAbandoned,
                         [](const auto& entry) { return entry.record.decision.error.reason; }),
      1);
}

TEST_P(StepEpisodeTest, CanceledStepIsNotScheduledAgain) {
  define_scheme("");
  publish_flows({1100});
  cycle_arming(0);
  publish_flows(make_series({{30, 1100}}));
  EXPECT_THAT(get_only_outcome("shed_block").decision, is_aborted(Reason::kCanceled));
}

INSTANTIATE_TEST_SUITE_P(Homes, StepEpisodeTest,
                         testing::Values("shed_block(0, 50), delay => '200ms'", "forward()",
                                         "shed_block(0, 50), delay => '200ms', site => 1",
                                         "forward(), site => 1"));

TEST_F(StepSafetyTest, ProbeThatSkipsAReadingDoesNotEndTheEpisodeOfAWaitingStep) {
  define_procedure("plan()", R"(
      IF (SELECT sum(mw) FROM flow WHERE site = 0 AND is_fresh(sampled_at)) > 1000 THEN
        PERFORM trigger_transaction(shed_block(0, 50), delay => '3s');
      END IF;)");
  define("CREATE RULE trip AS ON UPDATE TO tie_flow DO SELECT trigger_transaction(plan());");
  for (int count = 0; count < 2; ++count) {
    publish_flow(0, 1, 1100);
    publish_flows(make_series({{40, 0}}));
  }
  run_for(4s);
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(StepSafetyTest, WaitingStepIsNoFailedAction) {
  define_plan("shed_block(1, 50), delay => '1min', site => 1");
  publish_flows({1100});
  run_for(5s);
  EXPECT_THAT(query_rows(0, "SELECT state FROM firmdb_failed_actions"), IsEmpty());
}

TEST_F(StepSafetyTest, StepThatMissesItsDeadlineInADowntimeIsScheduledAgain) {
  define_plan("shed_block(0, 50), delay => '300ms', deadline => '100ms'");
  publish_flows({1100});
  faults.kill_nodes(cluster.list_replicas(0), 600ms);
  run_for(1s);
  publish_flows(make_series({{60, 1100}}));
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(StepSafetyTest, MinorStepsDoNotDelayACriticalOne) {
  define_procedure("check_alarm()", "");
  define_procedure("schedule_checks(due_at timestamptz)", R"(
      FOR id IN 1..250 LOOP
        PERFORM trigger_transaction(check_alarm(), delay => due_at - event_time(), criticality => 1);
      END LOOP;)");
  const WallTime due_at = cluster.get_time() + 2s;
  for (int count = 0; count < 40; ++count) {
    EXPECT_THAT(wait_for_answer(submit_call(0, "schedule_checks", {due_at})), is_committed());
  }
  trigger_step(fmt::format("shed_block(0, 50), criticality => 15, delay => '{}us'",
                           (due_at + 1ms - cluster.get_time()).count()));
  faults.slow_cpus(cluster.list_replicas(0), 10us, 10s);
  run_for(4s);
  const Outcome step = get_only_outcome("shed_block");
  EXPECT_LT(step.decision.timeline.started_at - step.info.event_time, 5ms);
}

class ShardedArmingTest : public StepSafetyTest {
 public:
  ShardedArmingTest()
      : StepSafetyTest([](ClusterOptions& options) { options.shard_counts = {2}; }) {
    define_flow_rule("trip", "shed_block(0, 50)");
  }

  Decision run_at_shard(ShardIndex index, const std::string& statement) {
    return run_sql(0, statement, {.timeout = 300ms, .home_shard = index});
  }
};

TEST_F(ShardedArmingTest, SiteIsNotShownAsDisarmedUntilAllOfItsShardsAre) {
  const std::string query = "SELECT is_armed FROM firmdb_rule_arming WHERE site = 0";
  faults.pause_nodes(cluster.list_replicas(0, 1), 2s);
  run_for(500ms);
  EXPECT_THAT(run_at_shard(0, "CALL disarm_rule('trip')"), is_committed());
  EXPECT_NE(run_at_shard(0, query).status, Status::kCommitted);
  run_for(3s);
  EXPECT_THAT(query_rows(0, query), ElementsAre(Row{false}));
}

TEST_F(ShardedArmingTest, LogHasTheChangesThatTheFirstShardMissed) {
  faults.kill_nodes(cluster.list_replicas(0, 0), 2s);
  run_for(500ms);
  for (const char* statement : {"CALL disarm_rule('trip')", "CALL arm_rule('trip')"}) {
    EXPECT_THAT(run_at_shard(1, statement), is_committed());
  }
  run_for(4s);
  EXPECT_THAT(
      query_rows(0, "SELECT action FROM firmdb_rule_changes WHERE site = 0 AND name = 'trip'"),
      ElementsAre(Row{"create"}, Row{"disarm"}, Row{"arm"}));
}

}  // namespace
}  // namespace firmdb::sim
