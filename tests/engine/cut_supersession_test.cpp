// A firing whose home is cut off while a later sample of its sensor supersedes it.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

class CutSupersessionTest : public SensorTest {
 public:
  /// Leaves a reset at site 2, which waits for a sample there before it writes at site 1.
  CutSupersessionTest() {
    define_procedure("reset_feeder()", R"(
      SELECT mw INTO far_mw FROM far_flow WHERE site = 2;
      IF far_mw > 0 THEN UPDATE feeder SET load_kw = 77 WHERE site = 1 AND id = 0; END IF;)");
    define_procedure("trip_feeder()", "UPDATE feeder SET load_kw = 0 WHERE site = 1 AND id = 0;");
    define_rule("low", "WHERE NEW.mw < 900", "reset_feeder(), site => 2");
    define_rule("high", "WHERE NEW.mw > 1000", "trip_feeder(), site => 1, deadline => '150ms'");
    publish_voltage();
    run_for(kValidity);
    publish_series({850}, 30ms);
    faults.isolate_sites({2}, Direction::kBoth, 140ms);
  }

  void publish_voltage() {
    clients[2]->run_request<PublishResult>(&client::ClientCore::publish_readings, "far_flow",
                                           std::vector<Row>{{2, 500.0, cluster.get_time()}});
  }

  /// Site 2 returns while the sensor's site is cut off.
  void swap_isolated_site() {
    faults.isolate_sites({0}, Direction::kBoth, 500ms);
    run_for(50ms);
    publish_voltage();
    run_for(1s);
  }
};

TEST_F(CutSupersessionTest, OlderFiringAbortsAlthoughItsSensorsSiteIsGone) {
  publish_series({1100}, 135ms);
  ASSERT_EQ(get_load(1, 0), 0);
  swap_isolated_site();
  EXPECT_EQ(get_load(1, 0), 0);
  EXPECT_THAT(get_only_outcome("reset_feeder").decision, is_aborted(Reason::kSuperseded));
}

TEST_F(CutSupersessionTest, OlderFiringAbortsAfterFailoversAtTheOtherSites) {
  publish_series({1100}, 100ms);
  ASSERT_EQ(get_load(1, 0), 0);
  for (const SiteId site : {SiteId{1}, SiteId{3}}) {
    get_leader(site).crash();
  }
  run_for(35ms);
  swap_isolated_site();
  EXPECT_THAT(get_only_outcome("reset_feeder").decision, is_aborted(Reason::kSuperseded));
}

TEST_F(CutSupersessionTest, FiringWithoutASuccessorCommitsAlthoughItsSensorsSiteIsGone) {
  run_for(135ms);
  swap_isolated_site();
  EXPECT_THAT(get_only_outcome("reset_feeder").decision, is_committed());
}

}  // namespace
}  // namespace firmdb::sim
