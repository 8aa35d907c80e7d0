// pickup_delay, OLD and reset_when, however a sensor's samples arrive.
#include "tests/engine/scheme_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Delivery {
  /// All samples are in one request, behind enough others to pass through the backlog.
  bool is_burst = false;
  /// Each sample is followed by itself and its predecessor.
  bool has_duplicates = false;
  /// The leader fails this long after the first request.
  std::optional<Duration> failover_delay;
};

void PrintTo(const Delivery& delivery, std::ostream* stream) {
  *stream << fmt::format("burst {}, duplicates {}, failover after {} us", delivery.is_burst,
                         delivery.has_duplicates, delivery.failover_delay.value_or(-1us).count());
}

std::vector<Delivery> list_deliveries() {
  std::vector<Delivery> deliveries{{}, {.has_duplicates = true}, {true}, {true, true}};
  for (Duration delay = 1ms; delay < 330ms; delay += 25ms) {
    deliveries.push_back({.failover_delay = delay});
  }
  for (const Duration delay : {300us, 600us, 1000us, 1500us, 2000us, 3000us, 5000us}) {
    deliveries.push_back({.is_burst = true, .failover_delay = delay});
  }
  return deliveries;
}

/// More normal samples of other sensors than a leader stores in one poll.
std::vector<Row> make_filler_rows(WallTime sampled_at) {
  std::vector<Row> rows;
  for (int sensor = 2; sensor < 700; ++sensor) {
    rows.push_back({0, sensor, 60.0, sampled_at});
  }
  return rows;
}

class SampleHistoryTest : public SchemeTest, public testing::WithParamInterface<Delivery> {
 public:
  /// Publishes `series` for sensor 1 of site 0. Returns the indexes of the samples whose firing
  /// ended with `reason`.
  std::vector<std::int64_t> run_series(const std::string& table, const Series& series,
                                       Reason reason = Reason::kNone) {
    const Delivery& delivery = GetParam();
    const WallTime start_time =
        cluster.get_time() - (delivery.is_burst ? kSamplePeriod * std::ssize(series) : 0us);
    if (delivery.failover_delay) {
      cluster.get_scheduler().schedule_after(*delivery.failover_delay, [this] { fail_over(0); });
    }
    std::vector<Row> rows = delivery.is_burst ? make_filler_rows(start_time) : std::vector<Row>();
    for (int index = 0; index < std::ssize(series); ++index) {
      for (int age = 0; age < (delivery.has_duplicates ? 3 : 1); ++age) {
        const int source = std::max(index - (age / 2), 0);
        rows.push_back({0, 1, series[source], start_time + (source * kSamplePeriod)});
      }
      if (!delivery.is_burst) {
        publish_rows(0, table, std::exchange(rows, {}));
        run_for(kSamplePeriod);
      }
    }
    if (delivery.is_burst) {
      publish_rows(0, table, rows);
    }
    run_for(500ms);
    std::vector<std::int64_t> indexes;
    for (const Outcome& outcome : list_results(reason)) {
      indexes.push_back((outcome.info.event_time - start_time) / kSamplePeriod);
    }
    EXPECT_EQ(get_shed_mw(), 50 * std::ssize(list_results(Reason::kNone)));
    return indexes;
  }

  /// Sheds when the frequency falls by more than 1.5 Hz/s between two samples.
  void define_step_rule() {
    define(R"(
        CREATE RULE rate_of_change AS ON UPDATE TO bus_frequency
        WHERE (OLD.hz - NEW.hz) / extract(epoch FROM NEW.sampled_at - OLD.sampled_at) > 1.5
        DO ALSO SELECT trigger_transaction(shed_block(NEW.site, 50), criticality => 15);)");
    run_for(100ms);
  }

  /// The series had samples that no rule needs.
  void expect_collapse_in_burst() const {
    if (GetParam().is_burst && !GetParam().failover_delay) {
      EXPECT_GT(get_counter("readings_collapsed"), 0);
    }
  }
};

// Seven samples span 100 ms, and six span 83 ms.
TEST_P(SampleHistoryTest, UnderFrequencyShedsOnceAfter100Milliseconds) {
  define_example("under_frequency");
  const Series series = make_series({{3, 60}, {15, 59.2}, {3, 60}, {7, 59.0}});
  EXPECT_THAT(run_series("bus_frequency", series), ElementsAre(9, 27));
  expect_collapse_in_burst();
}

TEST_P(SampleHistoryTest, DipsOf83MillisecondsDoNothing) {
  define_example("under_frequency");
  run_series("bus_frequency",
             make_series({{6, 59.2}, {1, 59.3}, {6, 59.2}, {1, kMissing}, {6, 59.2}, {3, 60}}));
  EXPECT_THAT(list_outcomes("shed_block"), IsEmpty());
}

TEST_P(SampleHistoryTest, MissingDataRestartsThePickupDelayButNotTheEpisode) {
  define_example("under_frequency");
  const Series series = make_series({{4, 59}, {3, kMissing}, {7, 59}, {1, kMissing}, {8, 59}});
  EXPECT_THAT(run_series("bus_frequency", series), ElementsAre(13));
}

TEST_P(SampleHistoryTest, PickupDelayAppliesToARuleThatFiresOnce) {
  define_flow_rule("delayed", "shed_block(0, 50), pickup_delay => '50ms', repeat => 'once'");
  EXPECT_THAT(run_series("tie_flow", make_series({{3, 1100}, {1, 0}, {16, 1100}})), ElementsAre(7));
}

TEST_P(SampleHistoryTest, RateOfChangeComparesConsecutiveSamples) {
  define_step_rule();
  // A step of 0.02 Hz is 1.2 Hz/s, and one of 0.03 Hz is 1.8 Hz/s.
  const Series series{60.00, 59.98, 59.96, 59.94, 59.92, 59.89, 59.86, 59.86, 59.86, 59.84,
                      59.82, 59.80, 59.78, 59.90, 59.87, 59.87, 59.85, 59.83, 59.81, 59.79};
  EXPECT_THAT(run_series("bus_frequency", series), ElementsAre(5, 14));
}

TEST_P(SampleHistoryTest, OldIsTheLastSampleThatHadData) {
  define_step_rule();
  // Over three periods, 0.06 Hz is 1.2 Hz/s and 0.09 Hz is 1.8 Hz/s.
  const Series series{kMissing, 60, kMissing, kMissing, 59.94, kMissing, kMissing, 59.85, 59.85};
  EXPECT_THAT(run_series("bus_frequency", series), ElementsAre(7));
  EXPECT_THAT(list_outcomes("shed_block"), testing::SizeIs(1));
}

TEST_P(SampleHistoryTest, WindowHasEverySampleOnce) {
  define(R"(
      CREATE RULE mean AS ON UPDATE TO tie_flow WHERE window_avg(NEW.mw, '60ms') >= 1000
      DO ALSO SELECT trigger_transaction(shed_block(0, 50));)");
  run_for(100ms);
  const Series series{4000, 0, 0, 0, 0, 3999, 0, 0, 1, 0, 0, 0, 0, 2000, kMissing, 0, 1000, 0, 0};
  EXPECT_THAT(run_series("tie_flow", series), ElementsAre(8, 16));
}

TEST_P(SampleHistoryTest, OldIsAnArgumentOfAThresholdRule) {
  define_procedure("record_step(old_mw float8)", "CALL shed_block(1, 50);");
  define_flow_rule("step", "record_step(OLD.mw), repeat => 'once'");
  run_series("tie_flow", {1100, 100, 200, 300, 1200, 1300, 400, 500, 1400});
  std::vector<Row> arguments;
  for (const Outcome& outcome : list_outcomes("record_step")) {
    arguments.push_back(outcome.info.arguments);
  }
  EXPECT_THAT(arguments, ElementsAre(Row{Null{}}, Row{300.0}, Row{500.0}));
}

TEST_P(SampleHistoryTest, ChatteringSignalFiresOnce) {
  define_example("hysteresis");
  Series series{800, 800, 800};
  for (int cycle = 0; cycle < 30; ++cycle) {
    series.insert(series.end(), {1005, cycle == 9 ? kMissing : 995});
  }
  EXPECT_THAT(run_series("tie_flow", series), ElementsAre(3));
  expect_collapse_in_burst();
}

TEST_P(SampleHistoryTest, OneSampleBelowTheResetLevelRearms) {
  define_example("hysteresis");
  const Series series{1000, 950, 900, 950, 1000, 950, 950, 899, 950, 950, 1000, 950, 1100};
  EXPECT_THAT(run_series("tie_flow", series), ElementsAre(0, 10));
}

TEST_P(SampleHistoryTest, ResetConditionNeedNotBeAThreshold) {
  define_flow_rule("steady", "shed_block(0, 50), reset_when => abs(NEW.mw - OLD.mw) < 1");
  const Series series{1000, 100, 200, 1000, 100, 100, 200, 300, 1000};
  EXPECT_THAT(run_series("tie_flow", series), ElementsAre(0, 8));
}

TEST_P(SampleHistoryTest, HysteresisDoesNotExtendThePickupDelay) {
  define_flow_rule("trip", "shed_block(0, 50), pickup_delay => '30ms', reset_when => NEW.mw < 900");
  const Series series =
      make_series({{2, 1000}, {2, 950}, {3, 1000}, {1, 950}, {4, 1000}, {1, 0}, {3, 1000}});
  EXPECT_THAT(run_series("tie_flow", series), ElementsAre(6, 15));
}

TEST_P(SampleHistoryTest, ShadowRuleRecordsEachEpisodeOnce) {
  define_example("shadow");
  const Series series = make_series({{2, 900}, {8, 960}, {2, 900}, {8, 960}});
  EXPECT_THAT(run_series("tie_flow", series, Reason::kShadow), ElementsAre(2, 12));
  EXPECT_EQ(get_shed_mw(), 0);
}

INSTANTIATE_TEST_SUITE_P(Deliveries, SampleHistoryTest, testing::ValuesIn(list_deliveries()));

TEST_F(SchemeTest, SilenceOfASensorRestartsThePickupDelay) {
  define_flow_rule("delayed", "shed_block(0, 50), pickup_delay => '100ms'");
  publish_flows({1100});
  run_for(2s);
  publish_flows(make_series({{6, 1100}}));
  EXPECT_EQ(get_shed_mw(), 0);
  publish_flows({1100});
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(SchemeTest, SampleThatArrivesExpiredRestartsThePickupDelay) {
  define_flow_rule("delayed", "shed_block(0, 50), pickup_delay => '100ms'");
  const WallTime start_time = cluster.get_time();
  publish_flows({1100});
  run_until(start_time + 2100ms);
  publish_rows(0, "tie_flow", {{0, 1, 0.0, start_time + 50ms}, {0, 1, 1100.0, start_time + 1s}});
  run_for(200ms);
  EXPECT_THAT(list_outcomes("shed_block"), IsEmpty());
}

TEST_F(SchemeTest, RetryOfTheNewestSampleHasItsPredecessor) {
  define_procedure("shed_on_step(step_mw float8)",
                   "IF step_mw > 100 THEN CALL shed_block(0, step_mw::bigint); END IF;");
  define_flow_rule("step", "shed_on_step(NEW.mw - OLD.mw)");
  const WallTime now = cluster.get_time();
  publish_rows(0, "tie_flow",
               {{0, 1, 1000.0, now - 2ms}, {0, 1, 1050.0, now - 1ms}, {0, 1, 1300.0, now}});
  run_for(200ms);
  EXPECT_EQ(get_shed_mw(), 250);
}

TEST_F(SchemeTest, OldSurvivesAnAddedColumn) {
  define_procedure("shed_on_step(step_mw float8)", "CALL shed_block(0, step_mw::bigint);");
  define_flow_rule("step", "shed_on_step(NEW.mw - OLD.mw)");
  publish_flows({900});
  define("ALTER TABLE tie_flow ADD COLUMN mvar double precision;");
  publish_flows({1100});
  EXPECT_EQ(get_shed_mw(), 200);
}

TEST_F(SchemeTest, BacklogKeepsTheSampleThatRearms) {
  define_example("hysteresis");
  publish_flows({1000});
  const WallTime now = cluster.get_time();
  std::vector<Row> rows = make_filler_rows(now);
  rows.insert(rows.end(), {{0, 1, 800.0, now - 2ms}, {0, 1, 899.0, now - 1ms}, {0, 1, 950.0, now}});
  publish_rows(0, "tie_flow", rows);
  run_for(50ms);
  publish_flows({1000});
  EXPECT_EQ(get_counter("readings_collapsed"), 1);
  EXPECT_EQ(get_shed_mw(), 100);
}

TEST_F(SchemeTest, DisabledRuleIsRearmedWithoutItsResetCondition) {
  define_example("hysteresis");
  publish_flows({1000, 950});
  define("ALTER TABLE tie_flow DISABLE RULE line_overload;");
  publish_flows({950});
  define("ALTER TABLE tie_flow ENABLE RULE line_overload;");
  publish_flows({1000});
  EXPECT_EQ(get_shed_mw(), 100);
}

}  // namespace
}  // namespace firmdb::sim
