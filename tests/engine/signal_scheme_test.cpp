// The schemes of examples/schemes that use windows or delayed steps: none trips on noise, and each
// trips once within a frame of its analytic time.
#include <random>

#include "tests/engine/scheme_fixture.h"

namespace firmdb::sim {
namespace {

using Seconds = std::chrono::duration<double>;

class SignalSchemeTest : public SchemeTest {
 public:
  /// Publishes `signal(seconds)` plus noise for sensor 1 of site 0. Returns its first sample time.
  WallTime publish_signal(const std::string& table, Duration duration, double deviation,
                          const std::function<double(double)>& signal) {
    std::normal_distribution noise(0.0, deviation);
    const WallTime start_time = cluster.get_time();
    for (; cluster.get_time() < start_time + duration; run_for(kSamplePeriod)) {
      const double value = signal(Seconds(cluster.get_time() - start_time).count());
      publish_rows(0, table, {{0, 1, value + noise(random_), cluster.get_time()}});
    }
    return start_time;
  }

  void schedule_failover(Duration delay) {
    cluster.get_scheduler().schedule_after(delay, [this] { fail_over(0); });
  }

  void expect_one_trip(WallTime start_time, double expected_seconds) {
    const Outcome trip = get_only_outcome("shed_block");
    EXPECT_THAT(trip.decision, is_committed());
    EXPECT_NEAR(Seconds(trip.info.event_time - start_time).count(), expected_seconds,
                Seconds(kSamplePeriod).count());
    EXPECT_LT(trip.decision.decided_at - trip.info.event_time, kSamplePeriod);
    EXPECT_EQ(get_shed_mw(), 50);
  }

 private:
  std::mt19937 random_{1};
};

// The fit has half of a ramp's slope when the ramp covers half of the window.
TEST_F(SignalSchemeTest, RateOfChangeOfFrequency) {
  define_example("rate_of_change");
  publish_signal("bus_frequency", 60s, 0.002, [](double) { return 60; });
  EXPECT_THAT(list_outcomes("shed_block"), testing::IsEmpty());
  schedule_failover(20ms);
  const WallTime start_time =
      publish_signal("bus_frequency", 1s, 0.002, [](double seconds) { return 60 - (2 * seconds); });
  expect_one_trip(start_time, 0.125);
}

TEST_F(SignalSchemeTest, InverseTimeOverload) {
  define_example("inverse_time");
  publish_signal("tie_flow", 60s, 2, [](double) { return 990; });
  EXPECT_THAT(list_outcomes("shed_block"), testing::IsEmpty());
  schedule_failover(2s);
  const WallTime start_time = publish_signal("tie_flow", 5s, 2, [](double) { return 1600; });
  expect_one_trip(start_time, 80 * 0.05 / ((1.6 * 1.6) - 1));
  EXPECT_EQ(get_only_outcome("shed_block").info.criticality, 14);
}

TEST_F(SignalSchemeTest, BreakerFailure) {
  define_example("breaker_failure");
  const auto expect_breakers = [&](bool is_open, bool is_backup_open) {
    EXPECT_THAT(query_rows(0, "SELECT is_open, is_backup_open FROM breaker WHERE site = 0"),
                testing::ElementsAre(Row{is_open, is_backup_open}));
  };
  publish_signal("tie_flow", 60s, 20, [](double) { return 990; });
  expect_breakers(false, false);
  publish_signal("tie_flow", 1s, 2, [](double seconds) { return seconds < 0.1 ? 5000 : 0; });
  expect_breakers(true, false);

  schedule_failover(70ms);
  const WallTime start_time = publish_signal("tie_flow", 1s, 20, [](double) { return 5000; });
  expect_breakers(true, true);
  const std::vector<Outcome> checks = list_outcomes("check_breaker");
  ASSERT_THAT(checks, testing::SizeIs(2));
  EXPECT_GE(checks[1].decision.decided_at, start_time + 150ms);
  EXPECT_LT(checks[1].decision.decided_at, start_time + 150ms + kSamplePeriod);
}

}  // namespace
}  // namespace firmdb::sim
