// trigger_transaction() with a delay: docs/signals.md.
#include "tests/engine/scheme_fixture.h"

namespace firmdb::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class DelayedStepTest : public SchemeTest {
 public:
  /// Defines plan(), whose body triggers the step `call`, and a rule that fires it.
  void define_plan(std::string_view call, std::string_view rule_options = "") {
    define_procedure("plan()", fmt::format("PERFORM trigger_transaction({});", call));
    define_flow_rule("trip", fmt::format("plan(){}", rule_options));
  }

  Decision trigger_step(std::string_view arguments) {
    return run_sql(0, fmt::format("SELECT trigger_transaction({})", arguments));
  }

  /// Expects one committed step that started at `scheduled_at`.
  void expect_step(WallTime scheduled_at) {
    const Outcome step = get_only_outcome("shed_block");
    EXPECT_THAT(step.decision, is_committed());
    EXPECT_EQ(step.info.event_time, scheduled_at);
    EXPECT_GE(step.decision.timeline.started_at, scheduled_at);
    EXPECT_LT(step.decision.timeline.started_at, scheduled_at + 1ms);
  }
};

TEST_F(DelayedStepTest, OutlastsItsParentAndItsReadingAndSatisfiesTheEpisode) {
  define_plan("shed_block(0, 50), delay => '5s', deadline => '40ms'", ", deadline => '100ms'");
  const WallTime start_time = cluster.get_time();
  publish_flows(make_series({{10, 1100}}));
  EXPECT_THAT(list_outcomes("plan"), SizeIs(1));
  run_for(6s);
  expect_step(start_time + 5s);
  EXPECT_EQ(get_only_outcome("shed_block").info.deadline, start_time + 5040ms);
}

TEST_F(DelayedStepTest, RuleWithADelayFiresOnceAndDelaysNoLaterFiring) {
  define_flow_rule("later", "shed_block(0, 50), delay => '500ms'");
  define_procedure("report()", "");
  define_flow_rule("sooner", "report(), repeat => '1us'");
  const WallTime start_time = cluster.get_time();
  publish_flows(make_series({{5, 1100}}));
  EXPECT_THAT(list_results(Reason::kNone, "report"), SizeIs(5));
  run_for(1s);
  expect_step(start_time + 500ms);
}

TEST_F(DelayedStepTest, DelaysOfAChainAddUp) {
  define_procedure("reclose()",
                   "PERFORM trigger_transaction(shed_block(0, 50), delay => '150ms');");
  define_plan("reclose(), delay => '2min'");
  const WallTime start_time = cluster.get_time();
  publish_flows({1100});
  run_for(121s);
  expect_step(start_time + 2min + 150ms);
}

TEST_F(DelayedStepTest, RunsAtAnotherSiteAfterTheLossOfItsSource) {
  define_plan("shed_block(1, 50), delay => '70s', site => 1");
  const WallTime start_time = cluster.get_time();
  publish_flows({1100});
  faults.kill_nodes(cluster.list_replicas(0), 100s);
  run_for(71s);
  expect_step(start_time + 70s);
  EXPECT_EQ(get_shed_mw(1), 50);
}

TEST_F(DelayedStepTest, RunsOnceWheneverItsLeaderFails) {
  define_plan("shed_block(0, 50), delay => '50ms'");
  int count = 0;
  for (const Duration delay : {0us, 300us, 800us, 1500us, 20'000us, 49'900us, 50'200us, 51'000us}) {
    cluster.get_scheduler().schedule_after(delay, [this] { fail_over(0); });
    publish_flows({1100, 0});
    run_for(1s);
    EXPECT_EQ(get_shed_mw(), 50 * ++count) << delay.count();
  }
}

TEST_F(DelayedStepTest, SurvivesARestartAndUsesTheLatestProcedure) {
  define_plan("shed_block(0, 50), delay => '3s'");
  publish_flows({1100});
  define(R"(CREATE OR REPLACE PROCEDURE shed_block(p_site integer, p_mw bigint) LANGUAGE plpgsql AS
      $$ BEGIN UPDATE load_relief SET shed_mw = 2 * p_mw WHERE site = p_site; END $$;)");
  faults.kill_nodes(cluster.list_replicas(0), 500ms);
  run_for(4s);
  EXPECT_EQ(get_shed_mw(), 100);
}

TEST_F(DelayedStepTest, KeepsItsProceduresIfTheirParametersChange) {
  const auto define_add = [&](std::string_view parameters) {
    define(fmt::format(R"(CREATE OR REPLACE PROCEDURE add_mw({}) LANGUAGE plpgsql AS
        $$ BEGIN UPDATE load_relief SET shed_mw = shed_mw + p_mw WHERE site = p_site; END $$;)",
                       parameters));
  };
  define_procedure("fail()", "RAISE EXCEPTION 'failed';");
  int count = 0;
  for (const std::string_view call : {"add_mw(0, 1)", "fail(), contingency => add_mw(0, 1)"}) {
    define_add("p_site integer, p_mw integer");
    EXPECT_THAT(trigger_step(fmt::format("{}, delay => '2s'", call)), is_committed());
    define_add("p_mw integer, p_site integer");
    run_for(3s);
    EXPECT_EQ(get_shed_mw(), ++count) << call;
  }
}

TEST_F(DelayedStepTest, DoesNotRunLateAfterADowntime) {
  define_plan("shed_block(0, 50), delay => '300ms', deadline => '100ms'");
  publish_flows({1100});
  faults.kill_nodes(cluster.list_replicas(0), 1s);
  run_for(3s);
  EXPECT_THAT(list_results(Reason::kDeadlineMissed), SizeIs(1));
  EXPECT_EQ(get_shed_mw(), 0);
}

TEST_F(DelayedStepTest, DisarmingCancelsItAndItsContingencyForGood) {
  define_plan("shed_block(0, 50), delay => '1s', contingency => shed_block(0, 70)");
  publish_flows({1100});
  query_rows(0, "CALL disarm_rule('trip')");
  fail_over(0);
  query_rows(0, "CALL arm_rule('trip')");
  run_for(2s);
  const std::vector<Outcome> canceled = list_results(Reason::kCanceled);
  ASSERT_THAT(canceled, SizeIs(1));
  EXPECT_EQ(canceled[0].decision.error.message, "rule trip is disarmed");
  EXPECT_EQ(get_shed_mw(), 0);
}

TEST_F(DelayedStepTest, DisablingOrDroppingItsRuleCancelsIt) {
  for (const char* statement :
       {"ALTER TABLE tie_flow DISABLE RULE trip;", "DROP RULE trip ON tie_flow;"}) {
    define_flow_rule("trip", "shed_block(1, 50), delay => '1s', site => 1");
    define("ALTER TABLE tie_flow ENABLE RULE trip;");
    publish_flows({0, 1100});
    define(statement);
    run_for(2s);
  }
  EXPECT_THAT(list_results(Reason::kCanceled), SizeIs(2));
  EXPECT_EQ(get_shed_mw(1), 0);
}

TEST_F(DelayedStepTest, RuleOnADurableTableSchedulesAndCancels) {
  define(R"(CREATE RULE follow AS ON UPDATE TO breaker
      DO ALSO SELECT trigger_transaction(shed_block(0, 50), delay => '300ms');)");
  for (const bool is_disarmed : {false, true}) {
    query_rows(0, "UPDATE breaker SET is_open = true WHERE site = 0 AND line = 1");
    if (is_disarmed) {
      query_rows(2, "CALL disarm_rule('follow')");
    }
    run_for(1s);
    EXPECT_EQ(get_shed_mw(), 50);
  }
  EXPECT_THAT(list_results(Reason::kCanceled), SizeIs(1));
}

TEST_F(DelayedStepTest, AbortedParentSchedulesNothing) {
  define_procedure("plan()",
                   "PERFORM trigger_transaction(shed_block(0, 50), delay => '50ms'); "
                   "CALL shed(1, 0, 1000);");
  EXPECT_THAT(run_sql(0, "CALL plan()"), is_aborted(Reason::kConstraintViolation));
  run_for(1s);
  EXPECT_THAT(list_outcomes("shed_block"), IsEmpty());
}

TEST_F(DelayedStepTest, RetryOfASiblingDoesNotScheduleItAgain) {
  define_procedure("plan()",
                   "PERFORM trigger_transaction(shed_block(0, 50), delay => '50ms'); "
                   "PERFORM trigger_transaction(shed(0, 0, 1000));");
  define_flow_rule("trip", "plan()");
  publish_flows(make_series({{8, 1100}}));
  EXPECT_THAT(list_outcomes("shed"), SizeIs(8));
  EXPECT_THAT(list_outcomes("shed_block"), SizeIs(1));
}

TEST_F(DelayedStepTest, ProbeCountsItAsAWrite) {
  define_procedure("plan(mw float8)",
                   "IF mw > 1000 THEN "
                   "PERFORM trigger_transaction(shed_block(0, 50), delay => '20ms'); END IF;");
  define("CREATE RULE trip AS ON UPDATE TO tie_flow DO SELECT trigger_transaction(plan(NEW.mw));");
  publish_flows(make_series({{8, 1100}, {2, 0}, {8, 1100}}));
  EXPECT_EQ(get_shed_mw(), 100);
}

TEST_F(DelayedStepTest, ContingencyOfAFailedArgumentWaitsToo) {
  define_flow_rule("trip",
                   "shed(0, 0, (1 / (NEW.mw - 1100))::bigint), delay => '500ms', "
                   "contingency => shed_block(0, 50)");
  publish_flows({1100});
  EXPECT_EQ(get_shed_mw(), 0);
  run_for(1s);
  EXPECT_THAT(get_only_outcome("shed").decision, is_aborted(Reason::kDataError));
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(DelayedStepTest, StepOfAShadowRuleWritesNothing) {
  define_plan("shed_block(0, 50), delay => '200ms'", ", shadow => true");
  publish_flows({1100, 1100});
  run_for(1s);
  EXPECT_THAT(list_results(Reason::kShadow), SizeIs(1));
  EXPECT_EQ(get_shed_mw(), 0);
}

TEST_F(DelayedStepTest, HoldOffCountsFromTheScheduledTime) {
  define_flow_rule("trip", "shed_block(0, 50), delay => '1s', hold_off => '100ms'");
  publish_flows(make_series({{1, 1100}, {1, 0}, {1, 1100}, {5, 0}, {1, 1100}}));
  run_for(2s);
  EXPECT_THAT(list_results(Reason::kHeldOff), SizeIs(1));
  EXPECT_EQ(get_shed_mw(), 100);
}

TEST_F(DelayedStepTest, RejectsAnInvalidDelay) {
  for (const auto& [arguments, message] : {
           std::pair("delay => 150", "with a unit"),
           {"delay => '61min'", "at most 1 hour"},
           {"delay => now() - now() - interval '1s'", "from 0 to 1 hour"},
           {"delay => (SELECT interval '1s' FROM breaker WHERE site = 3)", "from 0 to 1 hour"},
           {"delay => '1s', coupling => 'immediate'", "no other coupling"},
           {"delay => '1s', extension => '1s'", "no extension"},
       }) {
    EXPECT_THAT(trigger_step(fmt::format("shed_block(0, 50), {}", arguments)).error.message,
                HasSubstr(message));
  }
}

TEST_F(DelayedStepTest, LessCriticalStepsAreRefusedFirstForMemory) {
  define_procedure("keep(body text)", "");
  const auto schedule_large_step = [&](int criticality) {
    EXPECT_THAT(trigger_step(fmt::format(
                    "keep(repeat('x', 200000)), delay => '1h', criticality => {}", criticality)),
                is_committed());
    run_for(10ms);
  };
  for (int count = 0; count < 200 && list_outcomes("keep").empty(); ++count) {
    schedule_large_step(0);
  }
  schedule_large_step(1);
  run_for(100ms);
  const Outcome refused = get_only_outcome("keep");
  EXPECT_THAT(refused.decision, ends_with(Status::kRefused, Reason::kLimitExceeded));
  EXPECT_EQ(refused.info.criticality, 0);
}

}  // namespace
}  // namespace firmdb::sim
