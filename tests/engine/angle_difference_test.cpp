// examples/schemes/angle_difference.sql with one stream 50 ms late.
#include <cmath>
#include <random>

#include "tests/engine/scheme_fixture.h"

namespace firmdb::sim {
namespace {

/// The parameter is the site whose stream is late.
class AngleDifferenceTest : public SchemeTest, public testing::WithParamInterface<SiteId> {
 public:
  static constexpr Duration kStreamDelay = 50ms;

  AngleDifferenceTest() { define_example("angle_difference"); }

  /// Site 0 leads by `degrees` + `slope` x seconds. At 60.5 Hz, both angles advance by 9 degrees
  /// in `kStreamDelay`.
  void publish_angles(Duration duration, double degrees, double slope) {
    const WallTime start_time = cluster.get_time();
    for (Duration elapsed{}; elapsed < duration; elapsed += kSamplePeriod) {
      const double seconds = std::chrono::duration<double>(elapsed).count();
      for (const SiteId site : {0, 1}) {
        const double angle = (180 * seconds) + (site == 0 ? degrees + (slope * seconds) : 0);
        const Row row{site, 1, std::remainder(angle + noise(random), 360), start_time + elapsed};
        cluster.get_scheduler().schedule_after(
            site == GetParam() ? kStreamDelay : Duration(),
            [this, site, row] { publish_rows(site, "bus_angle", {row}); });
      }
      run_for(kSamplePeriod);
    }
    run_for(200ms);
  }

  std::mt19937_64 random{GetParam()};
  std::uniform_real_distribution<double> noise{-0.05, 0.05};
};

TEST_P(AngleDifferenceTest, ChecksEveryFrameOfAMinuteOfNoiseAndNeverTrips) {
  publish_angles(60s, 29.8, 0);
  EXPECT_EQ(list_outcomes("shed_block").size(), 0);
  std::set<WallTime> checked_frames;
  for (const Outcome& check : list_results(Reason::kNone, "check_angle")) {
    checked_frames.insert(check.info.event_time);
  }
  EXPECT_EQ(checked_frames.size(), 3600);
}

TEST_P(AngleDifferenceTest, TripsOnceWithinAFrameOfTheCrossing) {
  // Halfway between two frames, each of which is further from the limit than the noise.
  const WallTime crossed_at = cluster.get_time() + 625ms;
  publish_angles(3s, 20, 16);
  const std::vector<Outcome> trips = list_results(Reason::kNone);
  ASSERT_EQ(trips.size(), 1);
  EXPECT_GE(trips[0].info.event_time, crossed_at);
  EXPECT_LT(trips[0].info.event_time, crossed_at + kSamplePeriod);
  EXPECT_LT(trips[0].decision.decided_at,
            trips[0].info.event_time + kStreamDelay + (6 * kRoundTrip));
  RecordProperty("trip_us", (trips[0].decision.decided_at - trips[0].info.event_time).count());
  EXPECT_EQ(get_shed_mw(1), 100);
}

INSTANTIATE_TEST_SUITE_P(LateSite, AngleDifferenceTest, testing::Values(0, 1));

}  // namespace
}  // namespace firmdb::sim
