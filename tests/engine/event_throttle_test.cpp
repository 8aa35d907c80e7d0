// A table raises more events than the site can serve firings.
#include "rules/event_throttle.h"

#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

constexpr int kRowsPerPublish = 20;
constexpr int kSensorCount = 40'000;
constexpr int kMinRatePerS = rules::EventThrottle::kMinReadingsPerSecond;

class EventThrottleTest : public SensorTest {
 public:
  struct Counts {
    std::uint64_t accepted_count = 0;
    std::uint64_t commit_count = 0;
    std::uint64_t skipped_count = 0;
  };

  /// The site serves about 50,000 firings of `report_line` a second.
  EventThrottleTest() {
    define_procedure("report_line(p_line integer)", "");
    EXPECT_THAT(run_sql(0, "CALL shed(0, 0, 1)", {.criticality = 15}), is_committed());
  }

  void define_storm(Criticality criticality, Duration extra_work_time = 4us) {
    define_rule("storm", "WHERE NEW.mw > 0",
                fmt::format("report_line(NEW.line), criticality => {}, deadline => '200ms', "
                            "repeat => '1ms'",
                            criticality));
    faults.slow_cpus(cluster.list_replicas(0), extra_work_time, 10s);
  }

  void publish_readings(int rate_per_s, Duration duration) {
    for (Duration time{}; time < duration; time += 1ms) {
      for (int count = 0; count < rate_per_s / 1000; count += kRowsPerPublish) {
        std::vector<Row> rows(kRowsPerPublish);
        std::ranges::generate(
            rows, [&] { return Row{0, next_line_++ % kSensorCount, 1.0, cluster.get_time()}; });
        clients[0]->start_request<PublishResult>(&client::ClientCore::publish_readings, "flow",
                                                 std::move(rows));
      }
      if (time % 50ms == Duration()) {
        submit_sql(0, "CALL shed(0, 0, 1)", {.criticality = 15});
      }
      run_for(1ms);
    }
  }

  /// Counts the 500 ms after the first 300.
  Counts measure_storm(int rate_per_s) {
    publish_readings(rate_per_s, 300ms);
    const Counts first = get_counts();
    publish_readings(rate_per_s, 500ms);
    const Counts last = get_counts();
    return {last.accepted_count - first.accepted_count, last.commit_count - first.commit_count,
            last.skipped_count - first.skipped_count};
  }

  Counts get_counts() {
    return {get_counter("readings_accepted"),
            static_cast<std::uint64_t>(
                std::ranges::count(list_outcomes("report_line"), Status::kCommitted,
                                   [](const Outcome& outcome) { return outcome.decision.status; })),
            get_counter("skipped_firings")};
  }

 private:
  int next_line_ = 0;
};

TEST_F(EventThrottleTest, ExcessReadingsAreRefusedAndFiringsKeepTheirRate) {
  define_storm(1);
  const Counts fitting = measure_storm(40'000);
  EXPECT_EQ(fitting.accepted_count, 20'000);
  EXPECT_EQ(fitting.skipped_count, 0);
  const Counts overloaded = measure_storm(400'000);
  EXPECT_GT(overloaded.commit_count, fitting.commit_count * 9 / 10);
  EXPECT_LT(overloaded.skipped_count, overloaded.commit_count / 10);
}

TEST_F(EventThrottleTest, TableWithinTheMinimumRateKeepsAllReadings) {
  define_storm(1, 14us);
  const Counts counts = measure_storm(kMinRatePerS);
  EXPECT_LT(counts.commit_count, counts.accepted_count * 3 / 4);
  EXPECT_NEAR(counts.accepted_count, kMinRatePerS / 2.0, 100);
}

TEST_F(EventThrottleTest, TopClassCommitsAtItsCapacity) {
  define_storm(15);
  EXPECT_GT(measure_storm(80'000).commit_count, 20'000);
}

TEST_F(EventThrottleTest, CheckThatWaitsForAReadingExemptsItsTable) {
  define_storm(1);
  EXPECT_LT(measure_storm(80'000).accepted_count, 35'000);
  submit_flow(0, kSensorCount, 0);
  publish_readings(80'000, kValidity);
  submit_sql(0, fmt::format("SELECT mw FROM flow WHERE site = 0 AND line = {}", kSensorCount),
             {.criticality = 15});
  EXPECT_GT(measure_storm(80'000).accepted_count, 39'000);
}

TEST_F(EventThrottleTest, SimultaneousExpiriesWaitAndEachFiresOnce) {
  define(R"(CREATE RULE silent AS ON DELETE TO flow DO ALSO SELECT trigger_transaction(
      report_line(OLD.line), criticality => 1, deadline => '200ms', repeat => 'once');)");
  faults.slow_cpus(cluster.list_replicas(0), 4us, 10s);
  publish_readings(5 * kSensorCount, 200ms);
  run_for(1500ms);
  const Counts counts = get_counts();
  EXPECT_EQ(counts.accepted_count, kSensorCount);
  EXPECT_EQ(counts.commit_count, kSensorCount);
  EXPECT_EQ(counts.skipped_count, 0);
}

}  // namespace
}  // namespace firmdb::sim
