// When an episode of the default repeat policy is satisfied, and when it ends.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

using testing::SizeIs;

constexpr const char* kOverloaded = "WHERE NEW.mw >= 1000";

class EpisodeTest : public SensorTest {
 public:
  EpisodeTest() {
    define_procedure("check_line()", R"(
      SELECT mw INTO total_mw FROM flow WHERE site = 0 AND line = 0;
      SELECT mw INTO far_mw FROM far_flow WHERE site = 1;
      IF least(total_mw, far_mw) >= 1000 THEN
        PERFORM trigger_transaction(shed_pair(0, 10));
      END IF;)");
  }

  /// Raises both ends of the line, the far end one sample later.
  void expect_one_action_after_far_end_rises() {
    for (const double far_mw : {500, 1600, 1600, 1600}) {
      publish_far_end(far_mw);
      publish_series({1600}, 100ms);
    }
    EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
  }
};

TEST_F(EpisodeTest, CheckThatDoesNothingRunsAgainAtTheNextSample) {
  define_rule("overload", kOverloaded, "check_line()");
  expect_one_action_after_far_end_rises();
  EXPECT_THAT(list_outcomes("check_line"), SizeIs(2));
}

TEST_F(EpisodeTest, NestedCheckThatDoesNothingRunsAgain) {
  define_procedure("delegate()", "PERFORM trigger_transaction(check_line());");
  define_rule("overload", kOverloaded, "delegate()");
  expect_one_action_after_far_end_rises();
  EXPECT_THAT(list_outcomes("delegate"), SizeIs(2));
}

TEST_F(EpisodeTest, CheckAtAnotherSiteThatDoesNothingRunsAgain) {
  define_rule("overload", kOverloaded, "check_line(), site => 2");
  expect_one_action_after_far_end_rises();
}

TEST_F(EpisodeTest, CheckThatOnlyGuardsARowRunsAgain) {
  define_procedure("check_load(mw double precision)", R"(
    SELECT load_kw INTO load FROM feeder WHERE site = 3 AND id = 1;
    IF load < 0 THEN RAISE EXCEPTION 'bad'; END IF;
    IF mw >= 1500 THEN CALL shed(3, 0, 10); END IF;)");
  define_rule("overload", kOverloaded, "check_load(NEW.mw)");
  publish_series({1100, 1600, 1600, 1600});
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_F(EpisodeTest, CheckThatDoesNothingKeepsTheRetryOfAFailedChild) {
  define_procedure("shed_two(mw double precision)", R"(
    IF mw >= 1500 THEN
      PERFORM trigger_transaction(shed(0, 0, 10));
      PERFORM trigger_transaction(shed(0, 1, 150));
    END IF;)");
  define_rule("overload", kOverloaded, "shed_two(NEW.mw)");
  publish_series({1600, 1100});
  query_rows(0, "UPDATE feeder SET load_kw = 1000 WHERE site = 0 AND id = 1");
  publish_series({1600, 1600});
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 10);
  EXPECT_EQ(get_load(0, 1), 850);
}

TEST_F(EpisodeTest, RuleWithoutConditionActsAgainAfterItsPolicyIsReplaced) {
  publish_far_end(1600);
  define_rule("corridor", "", "check_line(), repeat => 'once'");
  publish_series({1600});
  define_rule("corridor", "", "check_line()");
  publish_far_end(1600);
  publish_series({1600, 500, 1600, 1600});
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 20);
}

/// The parameter is the time from the samples to a failover.
class EpisodeFailoverTest : public EpisodeTest, public testing::WithParamInterface<int> {
 public:
  void run_with_failover() {
    run_for(GetParam() * 1ms);
    fail_over(0);
    run_for(250ms);
  }
};

TEST_P(EpisodeFailoverTest, NewestSampleIsCheckedWhenAFiringEndsUnsatisfied) {
  define_procedure("check_value(mw double precision)", R"(
    SELECT min(load_kw) INTO total_mw FROM feeder WHERE site = 1;
    IF mw >= 1500 AND total_mw > 0 THEN PERFORM trigger_transaction(shed_pair(0, 10)); END IF;)");
  define_rule("overload", kOverloaded, "check_value(NEW.mw)");
  publish_batch({1100, 1200, 1600});
  run_with_failover();
  EXPECT_THAT(list_outcomes("check_value"), SizeIs(2));
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

TEST_P(EpisodeFailoverTest, RuleWithoutConditionRearmsOnASampleBeforeTheFailover) {
  define_rule("overload", "", "check_line()");
  publish_far_end(1600);
  publish_series({1600}, 100ms);
  publish_far_end(1600);
  publish_flow(0, 0, 500);
  run_with_failover();
  publish_far_end(1600);
  publish_series({1600, 1600, 1600});
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 20);
}

INSTANTIATE_TEST_SUITE_P(Delays, EpisodeFailoverTest,
                         testing::Values(0, 5, 10, 11, 12, 15, 25, 35));

/// The parameter is a condition that no sample can make false.
class UnconditionalRuleTest : public EpisodeTest, public testing::WithParamInterface<const char*> {
 public:
  void expect_one_action_for_each_overload(std::string_view action) {
    define_procedure("check_total()",
                     fmt::format("SELECT sum(mw) INTO total_mw FROM flow WHERE site = 0;"
                                 "SELECT mw INTO far_mw FROM far_flow WHERE site = 1;"
                                 "IF total_mw + far_mw >= 2000 THEN {}; END IF;",
                                 action));
    define_rule("corridor", GetParam(), "check_total()");
    for (const double mw : {500, 500, 1600, 1600, 1600, 500, 1600, 1600, 500, 500, 1600, 1600}) {
      publish_far_end(500);
      publish_series({mw}, 80ms);
    }
    EXPECT_EQ(get_load(3, 0), kInitialLoad - 30);
    EXPECT_THAT(list_outcomes("check_total"), SizeIs(6));
  }
};

TEST_P(UnconditionalRuleTest, TriggersOnceOnEachOverload) {
  expect_one_action_for_each_overload("PERFORM trigger_transaction(shed_pair(0, 10))");
  EXPECT_THAT(list_outcomes("shed_pair"), SizeIs(3));
}

TEST_P(UnconditionalRuleTest, WritesOnceOnEachOverload) {
  expect_one_action_for_each_overload("CALL shed_pair(0, 10)");
}

TEST_P(UnconditionalRuleTest, NestedCheckActsOnceOnEachOverload) {
  define_procedure("delegate()", "PERFORM trigger_transaction(check_line(), site => 1);");
  define_rule("corridor", GetParam(), "delegate()");
  for (const double mw : {500, 1600, 1600, 500, 1600, 1600}) {
    publish_far_end(1600);
    publish_series({mw}, 100ms);
  }
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 20);
}

INSTANTIATE_TEST_SUITE_P(Conditions, UnconditionalRuleTest,
                         testing::Values("", "WHERE NEW.line = 0"));

}  // namespace
}  // namespace firmdb::sim
