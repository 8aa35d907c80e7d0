// Each sample of many sensors fires many rules, which is far more than the site's CPU can serve.
#include <absl/strings/str_split.h>

#include <set>

#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

constexpr int kSensorCount = 300;
constexpr int kRuleCount = 30;
constexpr Duration kSamplePeriod = 100ms;

constexpr std::string_view kSkipPrefix = "skipped rules: ";

bool is_skip_outcome(const Outcome& outcome) {
  return outcome.decision.error.message.starts_with(kSkipPrefix);
}

class FiringStormTest : public SensorTest {
 public:
  /// The key of each sensor, and the rule.
  using Firings = std::vector<std::pair<std::int64_t, std::string>>;

  explicit FiringStormTest(OptionsEditor edit_options = [](ClusterOptions&) {})
      : SensorTest(edit_options) {
    define_procedure("check_line(p_line integer)",
                     "SELECT load_kw INTO load FROM feeder WHERE site = 0 AND id = 3;");
    define(R"(CREATE RULE trip AS ON UPDATE TO far_flow WHERE NEW.mw > 100 DO ALSO SELECT
              trigger_transaction(shed(0, 0, 1), criticality => 15, deadline => '100ms',
                                  repeat => '1us');)");
  }

  void define_minor_rules(std::string_view event, std::string_view row, std::string_view options,
                          Duration extra_work_time = 10us) {
    std::string script;
    for (int index = 0; index < kRuleCount; ++index) {
      script += fmt::format(
          "CREATE RULE level{0} AS ON {1} TO flow WHERE {2}.mw > {0} DO ALSO SELECT "
          "trigger_transaction(check_line({2}.line), criticality => 0{3});",
          index, event, row, options);
    }
    define(script);
    faults.slow_cpus(cluster.list_replicas(0), extra_work_time, 10s);
  }

  Future<PublishResult> publish_rows(const char* table, std::vector<Row> rows) {
    return clients[0]->start_request<PublishResult>(&client::ClientCore::publish_readings, table,
                                                    std::move(rows));
  }

  Future<PublishResult> publish_sensors(int first_line, int line_count, double mw) {
    std::vector<Row> rows;
    for (int line = first_line; line < first_line + line_count; ++line) {
      rows.push_back({0, line, mw, cluster.get_time()});
    }
    return publish_rows("flow", std::move(rows));
  }

  Firings list_firings() {
    Firings firings;
    for (const Outcome& outcome : list_outcomes("check_line")) {
      const auto line = std::get<std::int64_t>(outcome.firing_reading->key.back());
      EXPECT_EQ(outcome.info.arguments, Row{line});
      if (!is_skip_outcome(outcome)) {
        firings.emplace_back(line, outcome.info.rule);
        continue;
      }
      EXPECT_EQ(outcome.decision.status, Status::kRefused);
      EXPECT_EQ(outcome.decision.error.reason, Reason::kOverload);
      const std::vector<std::string> rules =
          absl::StrSplit(outcome.decision.error.message.substr(kSkipPrefix.size()), ", ");
      for (const std::string& rule : rules) {
        firings.emplace_back(line, rule);
      }
    }
    return firings;
  }

  /// Publishes `get_value(index)` for each sensor in each period, and one trip.
  void expect_readings_and_trips(int period_count, const std::function<double(int)>& get_value) {
    constexpr int kFeedCount = 10;
    constexpr int kLinesPerFeed = kSensorCount / kFeedCount;
    const std::uint64_t pre_vote_count = get_counter("replication_pre_votes");
    std::vector<Future<PublishResult>> results;
    for (int period = 0; period < period_count; ++period) {
      for (int feed = 0; feed < kFeedCount; ++feed) {
        results.push_back(publish_sensors(feed * kLinesPerFeed, kLinesPerFeed, get_value(period)));
        run_for(kSamplePeriod / kFeedCount);
      }
      publish_rows("far_flow", {{0, 900.0, cluster.get_time()}});
    }
    run_for(1s);
    EXPECT_EQ(std::ranges::count_if(results,
                                    [](const Future<PublishResult>& result) {
                                      return result->value->accepted_count == kLinesPerFeed;
                                    }),
              results.size());
    EXPECT_EQ(get_load(0, 0), kInitialLoad - period_count);
    EXPECT_EQ(get_counter("replication_pre_votes"), pre_vote_count);
  }
};

TEST_F(FiringStormTest, RepeatsStarveNoReadingAndNoTrip) {
  define_minor_rules("UPDATE", "NEW", "");
  expect_readings_and_trips(12, [](int) { return 900; });
}

TEST_F(FiringStormTest, NewEpisodesStarveNoReadingAndNoTrip) {
  define_minor_rules("UPDATE", "NEW", ", repeat => 'once'");
  expect_readings_and_trips(12, [](int period) { return period % 2 == 0 ? 900 : -1; });
}

TEST_F(FiringStormTest, SkippedRuleFiresOnceAtALaterSample) {
  define_minor_rules("UPDATE", "NEW", ", repeat => 'once'");
  expect_readings_and_trips(kRuleCount, [](int) { return 900; });
  EXPECT_GT(get_counter("skipped_firings"), 0);
  EXPECT_EQ(std::ranges::count_if(list_outcomes("check_line"), std::not_fn(is_skip_outcome)),
            kSensorCount * kRuleCount);
}

TEST_F(FiringStormTest, EachFiringOfATransientStormIsInOneOutcome) {
  define_minor_rules("UPDATE", "NEW", ", repeat => 'once'");
  publish_sensors(0, kSensorCount, 900);
  run_for(1ms);
  publish_sensors(0, kSensorCount, -1);
  run_for(1s);
  EXPECT_GT(get_counter("skipped_firings"), 0);
  const Firings firings = list_firings();
  EXPECT_EQ(firings.size(), kSensorCount * kRuleCount);
  EXPECT_EQ(std::set(firings.begin(), firings.end()).size(), kSensorCount * kRuleCount);
}

TEST_F(FiringStormTest, EachFiringHasAnOutcomeAfterAFailoverInTheStorm) {
  define_minor_rules("UPDATE", "NEW", ", repeat => 'once'");
  const Future<PublishResult> result = publish_sensors(0, kSensorCount, 900);
  run_for(40ms);
  ASSERT_FALSE(result->value.has_value());
  fail_over(0);
  run_for(2s);
  ASSERT_EQ(result->value->accepted_count, kSensorCount);
  const Firings firings = list_firings();
  EXPECT_EQ(std::set(firings.begin(), firings.end()).size(), kSensorCount * kRuleCount);
}

TEST_F(FiringStormTest, CriticalSampleOvertakesWaitingOnesAfterItsPredecessor) {
  define_minor_rules("UPDATE", "NEW", ", repeat => 'once'");
  const Future<PublishResult> storm = publish_sensors(0, 10 * kSensorCount, 900);
  run_for(20ms);
  publish_rows("far_flow", {{0, 1.0, cluster.get_time() - 1ms}, {0, 900.0, cluster.get_time()}});
  run_for(110ms);
  EXPECT_FALSE(storm->value.has_value());
  run_for(1s);
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

class RankedStormTest : public FiringStormTest {
 public:
  /// Each sample of the storm satisfies a critical rule that is not due. The second one is `mw`.
  void expect_trip_during_second_storm(Duration first_extra_work_time, double mw) {
    define(R"(CREATE RULE sustained AS ON UPDATE TO flow WHERE NEW.mw > 10 DO ALSO SELECT
        trigger_transaction(check_line(NEW.line), criticality => 15, pickup_delay => '1min');)");
    define_minor_rules("UPDATE", "NEW", "", first_extra_work_time);
    publish_sensors(0, 10 * kSensorCount, 900);
    run_for(1s);
    if (first_extra_work_time == Duration()) {
      faults.slow_cpus(cluster.list_replicas(0), 10us, 10s);
    }
    const Future<PublishResult> storm = publish_sensors(0, 10 * kSensorCount, mw);
    run_for(20ms);
    publish_rows("far_flow", {{0, 900.0, cluster.get_time()}});
    run_for(110ms);
    EXPECT_FALSE(storm->value.has_value());
    run_for(1s);
    EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
  }
};

TEST_F(RankedStormTest, TripOvertakesAStormWhoseSamplesMatchACriticalRule) {
  expect_trip_during_second_storm(10us, 900);
}

TEST_F(RankedStormTest, TripBelowThePendingRuleOvertakesAStorm) {
  define(R"(CREATE OR REPLACE RULE trip AS ON UPDATE TO far_flow WHERE NEW.mw > 100 DO ALSO SELECT
      trigger_transaction(shed(0, 0, 1), criticality => 14, deadline => '100ms');)");
  expect_trip_during_second_storm(0us, 900);
}

TEST_F(RankedStormTest, TripOvertakesAStormAfterTheCpusSlowDown) {
  expect_trip_during_second_storm(0us, 900);
}

TEST_F(RankedStormTest, TripOvertakesAStormWhoseMinorMatchesVary) {
  expect_trip_during_second_storm(0us, kRuleCount - 2);
}

TEST_F(FiringStormTest, TripOfAStormSensorOvertakesAlthoughAMoreCriticalRuleIsPending) {
  define_rule("sustained", "WHERE NEW.mw > 10",
              "check_line(NEW.line), criticality => 15, pickup_delay => '1min'");
  define_rule("severe", "WHERE NEW.mw > 1000",
              "shed(0, 0, 1), criticality => 14, deadline => '100ms', repeat => 'once'");
  define_minor_rules("UPDATE", "NEW", "", 0us);
  publish_sensors(0, 10 * kSensorCount, 900);
  run_for(1s);
  faults.slow_cpus(cluster.list_replicas(0), 10us, 10s);
  publish_sensors(1, (10 * kSensorCount) - 1, 900);
  run_for(20ms);
  publish_sensors(0, 1, 2000);
  run_for(1s);
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(FiringStormTest, IdleSiteSkipsNoNewFiringAfterAStorm) {
  constexpr int kLineCount = 20;
  define_procedure("report_event()", "");
  for (const char* name : {"first_report", "second_report"}) {
    define(fmt::format(R"(CREATE RULE {} AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT
        trigger_transaction(report_event(), criticality => 0, repeat => 'once');)",
                       name));
  }
  define_minor_rules("UPDATE", "NEW", ", repeat => 'once'");
  const Future<PublishResult> storm = publish_sensors(0, 10 * kSensorCount, 900);
  ASSERT_TRUE(cluster.get_scheduler().run_until([&] { return storm->value.has_value(); }, 2s));
  run_for(400ms);
  // Sensors of the storm satisfy further rules, and further sensors those of the storm.
  constexpr int kFirstNewLine = 10 * kSensorCount;
  for (int line = 0; line < kLineCount; ++line) {
    publish_sensors(kFirstNewLine - 1 - line, 1, 2000);
    publish_sensors(kFirstNewLine + line, 1, 1.5);
    run_for(2ms);
  }
  run_for(100ms);
  std::vector<Outcome> outcomes = list_outcomes("report_event");
  for (const Outcome& outcome : list_outcomes("check_line")) {
    if (std::get<std::int64_t>(outcome.firing_reading->key.back()) >= kFirstNewLine) {
      outcomes.push_back(outcome);
    }
  }
  EXPECT_EQ(outcomes.size(), 4 * kLineCount);
  EXPECT_EQ(std::ranges::count_if(outcomes, is_skip_outcome), 0);
}

TEST_F(FiringStormTest, SkipReportsLongArgumentsAsNull) {
  define_procedure("report_text(p_line integer, p_text text)", "");
  define_minor_rules("UPDATE", "NEW", ", repeat => 'once'");
  define_rule("long_report", "WHERE NEW.mw > 0",
              "report_text(NEW.line, repeat('x', 2000)), criticality => 0, repeat => 'once'");
  publish_sensors(0, kSensorCount, 900);
  run_for(1s);
  std::vector<Outcome> skips = list_outcomes("report_text");
  std::erase_if(skips, std::not_fn(is_skip_outcome));
  ASSERT_GT(skips.size(), 1);
  EXPECT_EQ(std::ranges::count(skips, Row(2),
                               [](const Outcome& outcome) { return outcome.info.arguments; }),
            skips.size());
}

TEST_F(FiringStormTest, LongArgumentsStarveNoReadingAndNoTrip) {
  define_procedure("report_text(p_text text)", "");
  for (int index = 0; index < 4; ++index) {
    define_rule(fmt::format("long_report{}", index), "WHERE NEW.mw > 0",
                "report_text(repeat('x', 100000 + NEW.line % 2)), criticality => 0");
  }
  expect_readings_and_trips(4, [](int period) { return period % 2 == 0 ? 900 : 0; });
  EXPECT_GT(get_counter("skipped_firings"), 0);
}

TEST_F(FiringStormTest, LongArgumentsThatFitAreNotSkipped) {
  constexpr int kFiringCount = 100;
  define_procedure("report_text(p_text text)", "");
  define_rule("long_report", "WHERE NEW.mw > 0",
              "report_text(repeat('x', 100000 + NEW.line % 2)), criticality => 0");
  for (int line = 0; line < kFiringCount; line += 10) {
    publish_sensors(line, 10, 900);
    run_for(50ms);
  }
  run_for(1s);
  EXPECT_EQ(get_counter("rule_firings"), kFiringCount);
  EXPECT_EQ(get_counter("skipped_firings"), 0);
}

class StarvedStormTest : public FiringStormTest {
 public:
  /// One log entry takes longer than the default election timeout.
  StarvedStormTest()
      : FiringStormTest(
            [](ClusterOptions& options) { options.replication.min_election_timeout = 40ms; }) {}
};

TEST_F(StarvedStormTest, RepeatsStarveNoReadingAndNoTrip) {
  define_minor_rules("UPDATE", "NEW", "", 50us);
  expect_readings_and_trips(12, [](int) { return 900; });
}

// tests/repro/stress_slow_node_delays_readings.py runs it.
TEST_F(StarvedStormTest, DISABLED_NodeThatCannotMatchAllSamplesStarvesNoReadingAndNoTrip) {
  define_minor_rules("UPDATE", "NEW", "", 130us);
  expect_readings_and_trips(12, [](int) { return 900; });
}

TEST_F(FiringStormTest, RareRulesOfTheRefusedCriticalityAreNotSkipped) {
  define_procedure("report_event()", "");
  for (const char* name : {"first_report", "second_report"}) {
    define(fmt::format(R"(CREATE RULE {} AS ON UPDATE TO far_flow WHERE NEW.mw > 100 DO ALSO SELECT
        trigger_transaction(report_event(), criticality => 0, repeat => '1us');)",
                       name));
  }
  define_minor_rules("UPDATE", "NEW", "");
  expect_readings_and_trips(12, [](int) { return 900; });
  EXPECT_EQ(list_outcomes("report_event").size(), 2 * 12);
}

// None of these passes the admission of site 0, so it refuses none.
TEST_F(FiringStormTest, FiringsForAnotherSiteStarveNoReadingAndNoTrip) {
  // A handoff costs several times as much as a local firing.
  define_minor_rules("UPDATE", "NEW", ", site => 1", 3us);
  expect_readings_and_trips(12, [](int) { return 900; });
}

TEST_F(FiringStormTest, OverdueFiringsStarveNoReadingAndNoTrip) {
  define_minor_rules("UPDATE", "NEW", ", deadline => '1us'");
  expect_readings_and_trips(12, [](int) { return 900; });
}

TEST_F(FiringStormTest, BurstThatTheSiteCanServeSkipsNothing) {
  define_minor_rules("UPDATE", "NEW", ", repeat => 'once'");
  publish_sensors(0, 10, 900);
  run_for(1s);
  const std::vector<Outcome> outcomes = list_outcomes("check_line");
  EXPECT_EQ(outcomes.size(), 10 * kRuleCount);
  EXPECT_THAT(outcomes, testing::Each(testing::Field(&Outcome::decision, is_committed())));
}

TEST_F(FiringStormTest, SimultaneousExpiriesCauseNoElection) {
  define_minor_rules("DELETE", "OLD", ", repeat => 'once'");
  const std::uint64_t pre_vote_count = get_counter("replication_pre_votes");
  publish_sensors(0, kSensorCount, 900);
  run_for(3s);
  EXPECT_EQ(list_outcomes("check_line").size(), kSensorCount * kRuleCount);
  EXPECT_EQ(get_counter("replication_pre_votes"), pre_vote_count);
}

}  // namespace
}  // namespace firmdb::sim
