// Enumerates pairs of rules on one sensor. A lasting trip commits within three times the longer
// deadline, and no write that it contradicts follows it.
#include <cmath>

#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

constexpr Duration kSamplePeriod = 4ms;
constexpr Duration kTripDeadline = 100ms;

struct RuleShape {
  const char* name;
  const char* condition;
  /// The arguments of trigger_transaction().
  const char* action;
};

void PrintTo(const RuleShape& shape, std::ostream* stream) { *stream << shape.name; }

constexpr const char* kHigh = "WHERE NEW.mw > 1000";
/// Each opens the breaker at site 3, which takes several samples.
constexpr RuleShape kTrips[] = {
    {"condition", kHigh, "open_breaker()"},
    {"once", kHigh, "open_breaker(), repeat => 'once'"},
    {"interval", kHigh, "open_breaker(), repeat => '40ms'"},
    {"check", "", "check_flow(NEW.mw)"},
    {"check_with_child", "", "delegate_check(NEW.mw)"},
    {"remote_check", "", "check_flow(NEW.mw), site => 2"},
};

constexpr RuleShape kOthers[] = {
    {"noisy_alarm", "WHERE NEW.mw > OLD.mw", "raise_alarm(), deadline => '25ms'"},
    {"noisy_once_alarm", "WHERE NEW.mw > OLD.mw",
     "raise_alarm(), deadline => '25ms', repeat => 'once'"},
    {"idle_check", "", "check_flow(0), deadline => '25ms'"},
    {"critical_idle_check", "", "check_flow(0), deadline => '25ms', criticality => 15"},
    {"critical_idle_monitor", "",
     "check_flow(0), deadline => '25ms', criticality => 15, repeat => '1us'"},
    {"copy", "", "copy_flow(NEW.mw), repeat => '1us', deadline => '300ms'"},
    {"minor_copy", "", "copy_flow(NEW.mw), repeat => '1us', deadline => '300ms', criticality => 2"},
    {"reclosure", "WHERE NEW.mw < 900", "close_breaker(), repeat => '1us', deadline => '300ms'"},
    {"remote_reclosure", "WHERE NEW.mw < 900",
     "close_breaker(), repeat => '1us', deadline => '300ms', site => 1"},
};

class BreakerTest : public SensorTest {
 public:
  BreakerTest() {
    define("ALTER TABLE flow SET (valid_for = '10s'); ALTER TABLE far_flow SET (valid_for = '5s')");
    define_procedure("open_breaker()", R"(
      SELECT load_kw INTO load FROM feeder WHERE site = 1 AND id = 1;
      UPDATE feeder SET load_kw = 0 * load WHERE site = 3 AND id = 0;)");
    define_procedure("close_breaker()",
                     "UPDATE feeder SET load_kw = 77 WHERE site = 3 AND id = 0;");
    define_procedure("check_flow(p_mw float8)", "IF p_mw > 1000 THEN CALL open_breaker(); END IF;");
    define_procedure("delegate_check(p_mw float8)",
                     "IF p_mw > 1000 THEN PERFORM trigger_transaction(open_breaker()); END IF;");
    define_procedure("raise_alarm()", "UPDATE feeder SET load_kw = 1 WHERE site = 0 AND id = 1;");
    define_procedure("copy_flow(p_mw float8)",
                     "UPDATE feeder SET load_kw = p_mw::bigint WHERE site = 2 AND id = 1;");
  }

  /// Every other sample is a rise.
  void publish_noise(double mw, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 2 * kSamplePeriod) {
      publish_series({mw, mw + 1}, kSamplePeriod);
    }
  }

  /// The committed values of the breaker, each with its commit timestamp.
  std::map<Timestamp, std::int64_t> list_breaker_states() {
    std::map<Timestamp, std::int64_t> states;
    for (const auto& entry : subscriptions[3].changes.entries) {
      const Change& change = entry.record;
      if (change.row.at(1) == Value(std::int64_t{0})) {
        states[change.timestamp] = std::get<std::int64_t>(change.row.at(2));
      }
    }
    return states;
  }

  /// The reclosure waits at site 2 until publish_voltage() gives that a value.
  void define_waiting_reclosure() {
    define_procedure("await_voltage()",
                     "SELECT mw INTO far_mw FROM far_flow WHERE site = 2; CALL close_breaker();");
    publish_voltage(std::nan(""));
  }

  void publish_voltage(double value) {
    clients[2]->run_request<PublishResult>(&client::ClientCore::publish_readings, "far_flow",
                                           std::vector<Row>{{2, value, cluster.get_time()}});
  }
};

/// The parameters are the trip, the other rule, and whether the sensor's site fails over.
class RulePairTest : public BreakerTest,
                     public testing::WithParamInterface<std::tuple<RuleShape, RuleShape, bool>> {};

TEST_P(RulePairTest, LastingTripCommitsAndIsNotOverwritten) {
  const auto& [trip, other, has_failover] = GetParam();
  define_rule("other", other.condition, other.action);
  define_rule("trip", trip.condition, fmt::format("{}, deadline => '100ms'", trip.action));
  publish_noise(500, 200ms);
  publish_noise(1200, 16ms);
  if (has_failover) {
    fail_over(0);
    publish_noise(1200, 100ms);
  }
  publish_noise(1200, 3 * kTripDeadline);
  const auto is_open = [](const auto& state) { return state.second == 0; };
  EXPECT_TRUE(std::ranges::any_of(list_breaker_states(), is_open));
  publish_noise(1200, 300ms);
  const std::map<Timestamp, std::int64_t> states = list_breaker_states();
  EXPECT_TRUE(std::all_of(std::ranges::find_if(states, is_open), states.end(), is_open));
}

INSTANTIATE_TEST_SUITE_P(Pairs, RulePairTest,
                         testing::Combine(testing::ValuesIn(kTrips), testing::ValuesIn(kOthers),
                                          testing::Bool()));

/// The parameters are the trip, and the options of the reclosure's rule. With a short deadline, its
/// result is overdue at the trip.
class UnreachableReclosureTest
    : public BreakerTest,
      public testing::WithParamInterface<std::tuple<RuleShape, const char*>> {};

TEST_P(UnreachableReclosureTest, DoesNotFollowTheTrip) {
  const auto& [trip, options] = GetParam();
  define_waiting_reclosure();
  define_procedure("plan_reclosure()",
                   "PERFORM trigger_transaction(await_voltage(), extension => '5s');");
  define_rule("reclose", "WHERE NEW.mw < 900",
              fmt::format("plan_reclosure(), site => 2, repeat => 'once'{}", options));
  define_rule("trip", trip.condition, fmt::format("{}, deadline => '300ms'", trip.action));
  publish_series({950, 500}, 50ms);
  faults.isolate_sites({2}, Direction::kBoth, 1s);
  run_for(600ms);
  publish_series({1200, 1200, 1200}, 100ms);
  ASSERT_EQ(get_load(3, 0), 0);
  faults.isolate_sites({0}, Direction::kBoth, 1500ms);
  run_for(1s);
  publish_voltage(400);
  run_for(2s);
  EXPECT_EQ(get_load(3, 0), 0);
}

INSTANTIATE_TEST_SUITE_P(Trips, UnreachableReclosureTest,
                         testing::Combine(testing::Values(kTrips[0], kTrips[3], kTrips[4],
                                                          RuleShape{
                                                              "invalid_argument", kHigh,
                                                              "check_flow(1 / NEW.line), "
                                                              "contingency => open_breaker()"}),
                                          testing::Values("", ", deadline => '100ms'")));

TEST_F(BreakerTest, UnreachableReclosureDoesNotFollowTheCriticalChildOfAMinorCheck) {
  define_waiting_reclosure();
  define_procedure("check_minor(p_mw float8)", R"(IF p_mw > 1000 THEN
    PERFORM trigger_transaction(open_breaker(), criticality => 15); END IF;)");
  define_rule("reclose", "WHERE NEW.mw < 900", "await_voltage(), site => 2");
  define_rule("trip", "", "check_minor(NEW.mw), deadline => '300ms', criticality => 4");
  publish_series({950, 500}, 50ms);
  faults.isolate_sites({2}, Direction::kBoth, 1s);
  publish_series(std::vector<double>(12, 1200), 100ms);
  ASSERT_EQ(get_load(3, 0), 0);
  publish_voltage(400);
  run_for(2s);
  EXPECT_EQ(get_load(3, 0), 0);
}

TEST_F(BreakerTest, CheckWithoutACriticalChildIsNotProbedBehindALostSite) {
  define_waiting_reclosure();
  define_procedure("read_far_site()", R"(
    load := 0;
    FOR step IN 1..16 LOOP
      SELECT count(*) + load + 1 INTO load FROM feeder WHERE site = 1 AND id = 10 + load;
    END LOOP;
    CALL open_breaker();)");
  define_procedure("check_slowly(p_mw float8)",
                   "IF p_mw > 1000 THEN CALL read_far_site(); END IF;");
  define_rule("alarm", "WHERE NEW.mw < 900", "await_voltage(), site => 2, criticality => 12");
  define_rule("trip", "", "check_slowly(NEW.mw), deadline => '340ms'");
  publish_series({950, 500}, 50ms);
  faults.isolate_sites({2}, Direction::kBoth, 3s);
  publish_series({950, 950, 1200}, 400ms);
  EXPECT_EQ(get_load(3, 0), 0);
}

TEST_F(BreakerTest, FiringLimitRefusesTheRuleWithTheMostWaiters) {
  define_rule("other", "", "copy_flow(NEW.mw), repeat => '1us'");
  define_rule("trip", kHigh, "open_breaker(), deadline => '300ms'");
  publish_series(std::vector<double>(600, 500), 2ms);
  publish_series({1200}, 300ms);
  EXPECT_THAT(get_only_outcome("open_breaker").decision, is_committed());
}

TEST_F(BreakerTest, IdleCheckAbortsNoEquallyCriticalTripWhoseEpisodeHasEnded) {
  define_waiting_reclosure();
  define_rule("transient", kHigh, "await_voltage()");
  define_rule("other", "", "check_flow(0), deadline => '50ms', contingency => raise_alarm()");
  publish_series({500, 1200, 500, 500, 500}, 50ms);
  publish_voltage(400);
  run_for(100ms);
  EXPECT_THAT(get_only_outcome("await_voltage").decision, is_committed());
  EXPECT_EQ(get_load(0, 1), kInitialLoad);
}

TEST_F(BreakerTest, HangingCheckDelaysAnEquallyCriticalTripByAtMostASecond) {
  define_waiting_reclosure();
  define_rule("other", "", "await_voltage()");
  define_rule("alarm", "WHERE NEW.mw = 600", "raise_alarm(), deadline => '50ms'");
  define_rule("trip", kHigh, "open_breaker(), deadline => '100ms'");
  publish_series({500, 600, 500}, 50ms);
  publish_series(std::vector<double>(25, 1200), 50ms);
  EXPECT_EQ(get_load(3, 0), 0);
}

TEST_F(BreakerTest, HangingCheckDelaysTheThirdTripByAtMostASecond) {
  define_waiting_reclosure();
  define_rule("other", "", "await_voltage()");
  define_rule("trip", kHigh, "shed(3, 0, 1), deadline => '100ms'");
  publish_series({500, 1200, 500, 1200, 500}, 100ms);
  ASSERT_EQ(get_load(3, 0), kInitialLoad - 2);
  publish_series(std::vector<double>(25, 1200), 50ms);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 3);
}

TEST_F(BreakerTest, HangingCheckThatAnAlarmHasSupersededRefusesNoShortTrip) {
  define_waiting_reclosure();
  define_rule("other", "", "await_voltage()");
  define_rule("alarm", "WHERE NEW.mw = 600", "raise_alarm(), deadline => '50ms'");
  define_rule("trip", kHigh, "open_breaker(), deadline => '100ms'");
  publish_series({500, 600, 500, 600, 500, 1200, 500, 500, 500}, 50ms);
  EXPECT_EQ(get_load(3, 0), 0);
}

TEST_F(BreakerTest, IdleRepeatIsProbedAgainAfterItsRuleHasWritten) {
  define_waiting_reclosure();
  define_procedure(
      "await_meter(p_mw float8)",
      "IF p_mw > 1000 THEN SELECT mw INTO far_mw FROM far_flow WHERE site = 1; END IF;");
  define_procedure("copy_state(p_mw float8)", R"(
    SELECT load_kw INTO load FROM feeder WHERE site = 3 AND id = 0;
    IF p_mw > 1000 THEN CALL await_voltage(); ELSIF load = 77 THEN CALL open_breaker(); END IF;)");
  define_rule("changed", "WHERE NEW.mw <> OLD.mw",
              "copy_state(NEW.mw), repeat => '1us', deadline => '3s'");
  define_rule("other", "", "await_meter(NEW.mw), criticality => 2");
  publish_far_end(std::nan(""));
  publish_series({500, 1200, 500}, 50ms);
  run_for(600ms);
  publish_voltage(400);
  run_for(2s);
  EXPECT_EQ(get_load(3, 0), 0);
}

TEST_F(BreakerTest, IdleRepeatSupersedesItsOwnRuleBeforeItEnds) {
  define_waiting_reclosure();
  define_procedure("await_other()", "SELECT mw INTO far_mw FROM far_flow WHERE site = 2;");
  define_procedure("copy_state(p_mw float8)", "IF p_mw > 1000 THEN CALL await_voltage(); END IF;");
  define_rule("changed", "WHERE NEW.mw <> OLD.mw",
              "copy_state(NEW.mw), repeat => '1us', deadline => '1s'");
  define_rule("other", kHigh, "await_other(), deadline => '1s'");
  publish_series({500, 1200, 500}, 20ms);
  run_for(750ms);
  publish_voltage(400);
  run_for(300ms);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

/// The parameter is the number of samples before the overload.
class HangingIntervalTest : public BreakerTest, public testing::WithParamInterface<int> {};

TEST_P(HangingIntervalTest, RefusesNoEquallyCriticalTrip) {
  define_waiting_reclosure();
  define_rule("other", "", "await_voltage(), repeat => '300ms', deadline => '1s'");
  define_rule("trip", kHigh, "open_breaker(), deadline => '300ms'");
  publish_series(std::vector<double>(GetParam(), 500), 20ms);
  publish_series(std::vector<double>(15, 1200), 20ms);
  EXPECT_EQ(get_load(3, 0), 0);
}

INSTANTIATE_TEST_SUITE_P(Phases, HangingIntervalTest, testing::Range(100, 170, 10));

TEST_F(BreakerTest, ReclosureDoesNotFollowTheTripOfAnExpiry) {
  define_waiting_reclosure();
  define_rule("reclose", "WHERE NEW.mw < 900", "await_voltage()");
  define(R"(CREATE RULE sensor_lost AS ON DELETE TO flow DO ALSO
            SELECT trigger_transaction(open_breaker(), deadline => '300ms');)");
  publish_series({500, std::nan("")}, 400ms);
  ASSERT_EQ(get_load(3, 0), 0);
  publish_voltage(400);
  run_for(200ms);
  EXPECT_EQ(get_load(3, 0), 0);
}

/// The parameter is whether a new leader inherits the reclosure.
class OnceReclosureTest : public BreakerTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Failovers, OnceReclosureTest, testing::Bool());

TEST_P(OnceReclosureTest, DoesNotFollowAMoreCriticalTrip) {
  define_waiting_reclosure();
  define_rule("reclose", "WHERE NEW.mw > 100",
              "await_voltage(), repeat => 'once', criticality => 2");
  define_rule("trip", kHigh, "open_breaker(), deadline => '300ms', criticality => 15");
  publish_series({500}, 100ms);
  if (GetParam()) {
    fail_over(0);
    run_for(500ms);
  }
  publish_series({1200, 1200, 1200, 1200}, 100ms);
  ASSERT_EQ(get_load(3, 0), 0);
  publish_voltage(400);
  publish_series({1200, 500}, 100ms);
  fail_over(0);
  publish_series({500, 500, 500}, 100ms);
  EXPECT_EQ(get_load(3, 0), 0);
}

/// Its action needs about 60% of its deadline.
class SlowActionTest : public BreakerTest {
 public:
  SlowActionTest() {
    define_procedure("reduce_load()", fmt::format("{} CALL shed(1, 0, load / 16);", kSlowReads));
  }

  static constexpr std::string_view kSlowReads = R"(
      load := 0;
      FOR step IN 1..16 LOOP
        SELECT count(*) + load + 1 INTO load FROM feeder WHERE site = 1 AND id = 10 + load;
      END LOOP;)";
  static constexpr std::string_view kAction = "reduce_load(), deadline => '320ms'";
};

TEST_F(SlowActionTest, RepeatsOfItsOwnRuleDoNotStarveIt) {
  define_rule("trip", kHigh, fmt::format("{}, repeat => '20ms'", kAction));
  publish_series(std::vector<double>(100, 1200), 20ms);
  EXPECT_LE(get_load(1, 0), kInitialLoad - 6);
}

TEST_F(SlowActionTest, ChatteringSignalDoesNotStarveIt) {
  define_rule("trip", kHigh, kAction);
  for (int index = 0; index < 40; ++index) {
    publish_series({1200, 1200, 990}, 10ms);
  }
  EXPECT_LT(get_load(1, 0), kInitialLoad);
}

TEST_F(SlowActionTest, SlowSamplesOfItsOwnRuleDoNotStarveIt) {
  define_rule("trip", kHigh, fmt::format("{}, repeat => '1us'", kAction));
  publish_series(std::vector<double>(12, 1200), 140ms);
  EXPECT_LT(get_load(1, 0), kInitialLoad);
}

/// The parameters are the condition of a rule that copies each change, and the number of changes
/// that follow a bounce.
class LastChangeTest : public SlowActionTest,
                       public testing::WithParamInterface<std::pair<const char*, int>> {};

TEST_P(LastChangeTest, IsStored) {
  const auto& [condition, change_count] = GetParam();
  define_procedure(
      "copy_slowly(p_mw float8)",
      fmt::format("{} UPDATE feeder SET load_kw = p_mw::bigint WHERE site = 1 AND id = 0;",
                  kSlowReads));
  define_rule("copy", condition, "copy_slowly(NEW.mw), repeat => '1us', deadline => '380ms'");
  publish_series({0}, 1s);
  publish_series({1}, 10ms);
  for (int change = 0; change <= change_count; ++change) {
    publish_series({2.0 + change}, 145ms);
  }
  run_for(1s);
  EXPECT_EQ(get_load(1, 0), 2 + change_count);
}

constexpr const char* kChanged = "WHERE NEW.mw <> OLD.mw";
INSTANTIATE_TEST_SUITE_P(Bursts, LastChangeTest,
                         testing::Values(std::pair("", 1), std::pair(kChanged, 1),
                                         std::pair(kChanged, 2), std::pair(kChanged, 3),
                                         std::pair(kChanged, 6)));

/// The parameter is the time between samples, in milliseconds.
class AgedSampleTest : public SlowActionTest, public testing::WithParamInterface<int> {};

TEST_P(AgedSampleTest, RetriesReturnToFreshSamples) {
  define_rule("trip", kHigh, kAction);
  const Submission holder = begin_transaction(1, {.timeout = 2s, .criticality = 15});
  run_statement(holder, "SELECT load_kw FROM feeder WHERE site = 1 AND id = 0 FOR UPDATE");
  publish_series({1200, 1200}, GetParam() * 1ms);
  commit_transaction(holder);
  publish_series(std::vector<double>(8, 1200), GetParam() * 1ms);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
}

INSTANTIATE_TEST_SUITE_P(Periods, AgedSampleTest, testing::Values(145, 160, 175));

}  // namespace
}  // namespace firmdb::sim
