// The time that a rule's children cost their parent and each other, over several round trips.
#include "tests/engine/scheme_fixture.h"

namespace firmdb::sim {
namespace {

using testing::SizeIs;

/// Site 1 is `kRoundTripMs` from the others, which are 4 ms apart.
template <int kRoundTripMs>
struct DistantSite {
  static constexpr Duration kDistance = std::chrono::milliseconds(kRoundTripMs);

  static void edit_options(ClusterOptions& options) {
    options.links.round_trips.assign(4, {4ms, kDistance, 4ms, 4ms});
    options.links.round_trips[1].assign(4, kDistance);
  }
};

template <typename Layout>
class ChildTimingTest : public SchemeTest {
 public:
  ChildTimingTest() : SchemeTest(Layout::edit_options) { run_for(2s); }

  /// Replaces the rule on tie_flow, and overloads its line for `sample_count` samples.
  void run_overload(std::string_view arguments, int sample_count = 1) {
    define_flow_rule("overload", arguments);
    run_for(1s);
    publish_flows(make_series({{1, 0}, {sample_count, 1100}, {1, 0}}));
    run_for(3s);
  }

  /// A rule on line 1 of `slow_flow` reads line 2, and then runs `action`.
  void define_check(std::string_view action, std::string_view repeat) {
    define(fmt::format(
        R"(CREATE TABLE slow_flow (site int, line int, mw float8, sampled_at timestamptz,
               PRIMARY KEY (site, line))
             WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
           CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$ BEGIN
             IF (SELECT mw FROM slow_flow WHERE site = 0 AND line = 2) > 1000 THEN {} END IF;
           END $$;
           CREATE RULE overload AS ON UPDATE TO slow_flow WHERE NEW.line = 1 AND NEW.mw > 1000
           DO ALSO SELECT trigger_transaction(check_line(), criticality => 15, repeat => '{}'))",
        action, repeat));
    run_for(1s);
  }

  /// Line 1 reports when line 2's sample has `time_left`, and 10 ms before its next one.
  void publish_lines(Duration time_left, int period_count = 1) {
    const auto publish_line = [&](int line) {
      publish_rows(0, "slow_flow", {{0, line, 1200.0, cluster.get_time()}});
    };
    publish_line(2);
    for (int period = 0; period < period_count; ++period) {
      run_for(1s - time_left);
      publish_line(1);
      run_for(10ms);
      publish_line(2);
    }
    run_for(1s);
  }
};

using Layouts = testing::Types<DistantSite<30>, DistantSite<100>, DistantSite<160>>;
TYPED_TEST_SUITE(ChildTimingTest, Layouts);

TYPED_TEST(ChildTimingTest, DistantChildWithALaterDeadlineTakesNoTimeFromItsParent) {
  int trip_count = 0;
  for (const char* option : {"delay => '500ms'", "delay => '2s'", "extension => '10s'"}) {
    for (const int deadline_ms : {30, 80}) {
      const std::string name = fmt::format("trip{}", ++trip_count);
      this->define_procedure(
          name + "()", fmt::format("CALL shed_block(0, 1); "
                                   "PERFORM trigger_transaction(shed_block(1, 1), site => 1, {});",
                                   option));
      this->run_overload(fmt::format(
          "{}(), criticality => 15, repeat => 'once', deadline => '{}ms'", name, deadline_ms));
      EXPECT_THAT(this->get_only_outcome(name).decision, is_committed()) << option;
    }
  }
  EXPECT_THAT(this->list_results(Reason::kNone), SizeIs(trip_count));
}

TYPED_TEST(ChildTimingTest, DistantChildWithTheSameDeadlineKeepsItsTime) {
  this->define_procedure(
      "trip()", "CALL shed_block(0, 1); PERFORM trigger_transaction(shed_block(1, 1), site => 1);");
  this->run_overload("trip(), criticality => 15, repeat => 'once', deadline => '30ms'");
  EXPECT_EQ(this->get_only_outcome("trip").decision.error.reason, Reason::kDeadlineMissed);
}

// No deadline allows a second run.
TYPED_TEST(ChildTimingTest, ChildrenOfOneFiringDoNotCompeteForTheirHoldOff) {
  this->define_procedure("shed_all(child_count int)",
                         "FOR position IN 1..child_count LOOP "
                         "PERFORM trigger_transaction(shed_block(1, position)); END LOOP;");
  std::size_t total_count = 0;
  for (const int child_count : {2, 5, 12}) {
    this->run_overload(fmt::format(
        "shed_all({}), criticality => 15, repeat => 'once', deadline => '{}ms', hold_off => '1s', "
        "hold_off_site => 1",
        child_count, (TypeParam::kDistance * 9 / 2 + 50ms) / 1ms));
    total_count += child_count;
    EXPECT_THAT(this->list_results(Reason::kNone), SizeIs(total_count));
  }
  for (const Outcome& outcome : this->list_outcomes("shed_block")) {
    EXPECT_EQ(outcome.decision.timeline.attempt_count, 1);
  }
}

TYPED_TEST(ChildTimingTest, FirstCheckWaitsForTheSampleThatItsChildNeeds) {
  this->define_check("PERFORM trigger_transaction(shed_block(1, 1));", "once");
  this->publish_lines(TypeParam::kDistance);
  EXPECT_THAT(this->get_only_outcome("shed_block").decision, is_committed());
}

TYPED_TEST(ChildTimingTest, FirstCheckWaitsForTheSampleThatItsGrandchildNeeds) {
  this->define_procedure("delegate()", "PERFORM trigger_transaction(shed_block(1, 1));");
  this->define_check("PERFORM trigger_transaction(delegate());", "once");
  this->publish_lines(TypeParam::kDistance);
  EXPECT_THAT(this->get_only_outcome("shed_block").decision, is_committed());
}

TYPED_TEST(ChildTimingTest, CheckDoesNotWaitIfItsChildHasTheTime) {
  this->define_check("PERFORM trigger_transaction(shed_block(1, 1));", "once");
  this->publish_lines(2 * TypeParam::kDistance + 40ms);
  const Outcome child = this->get_only_outcome("shed_block");
  EXPECT_THAT(child.decision, is_committed());
  EXPECT_LT(child.decision.timeline.started_at, child.info.event_time + 8ms);
}

TYPED_TEST(ChildTimingTest, LocalChildCommitsAtOnceAndTheRetryWaitsForTheDistantOne) {
  this->define_check(
      "PERFORM trigger_transaction(shed_block(0, 1)); "
      "PERFORM trigger_transaction(shed_block(1, 1));",
      "until_committed");
  this->publish_lines(TypeParam::kDistance + 5ms, 3);
  const std::vector<Outcome> commits = this->list_results(Reason::kNone);
  ASSERT_THAT(commits, SizeIs(2));
  EXPECT_LT(commits[0].decision.timeline.started_at, commits[0].info.event_time + 8ms);
}

/// The parameters are the number of transactions between the first writer and the step, and the
/// milliseconds from the step to another firing of its group.
class StepHoldOffTest : public SchemeTest,
                        public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(StepHoldOffTest, StepOfAWriterChecksAndStartsTheHoldOff) {
  const auto [depth, offset_ms] = GetParam();
  define_procedure("relieve(p_site int, depth int)",
                   "CALL shed(p_site, 0, 1); IF depth > 0 THEN "
                   "PERFORM trigger_transaction(relieve(p_site, depth - 1)); ELSE "
                   "PERFORM trigger_transaction(shed_block(p_site, 50), delay => '3s'); END IF;");
  define_flow_rule("overload",
                   fmt::format("relieve(NEW.site, {}), repeat => 'once', hold_off => '1s', "
                               "hold_off_group => 'north', hold_off_site => 0",
                               depth));
  const WallTime step_time = cluster.get_time() + 3s;
  publish_flows({1100}, 0);
  run_until(step_time + offset_ms * 1ms);
  publish_flows({1100}, 1);
  run_for(1500ms);
  EXPECT_EQ(get_load(0, 0), kInitialLoad - depth - 1);
  EXPECT_EQ(get_shed_mw(0), offset_ms > -1000 && offset_ms < 0 ? 0 : 50);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - (offset_ms > 0 && offset_ms < 1000 ? 0 : depth + 1));
}

INSTANTIATE_TEST_SUITE_P(Offsets, StepHoldOffTest,
                         testing::Combine(testing::Range(0, 3),
                                          testing::Values(-1100, -900, -100, 100, 900, 1100)));

}  // namespace
}  // namespace firmdb::sim
