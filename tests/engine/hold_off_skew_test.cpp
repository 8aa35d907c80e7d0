// A hold-off whose sites disagree about the time.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

class HoldOffSkewTest : public SensorTest {
 public:
  HoldOffSkewTest() {
    define_rule("overload", "WHERE NEW.mw >= 1000",
                "shed(2, 0, 1), hold_off => '1s', hold_off_group => 'north', hold_off_site => 2");
    run_for(100ms);
  }

  /// Publishes an overload of a new line at `site`, whose clocks are `lead` ahead.
  void publish_overload(SiteId site, Duration lead) {
    const std::vector<Row> rows{
        {std::int64_t{site}, next_line_++, 1100.0, cluster.get_time() + lead}};
    EXPECT_EQ(clients[site]
                  ->run_request<PublishResult>(&client::ClientCore::publish_readings, "flow", rows)
                  .accepted_count,
              1);
    run_for(100ms);
  }

 private:
  int next_line_ = 0;
};

TEST_F(HoldOffSkewTest, LastsItsDurationForASiteThatSteppedForwardAlone) {
  constexpr Duration kStep = 900ms;
  publish_overload(0, {});
  faults.step_clocks(cluster.list_nodes_at(1), kStep, 10s);
  run_for(300ms);
  publish_overload(1, kStep);
  EXPECT_EQ(get_load(2, 0), kInitialLoad - 1);
  run_for(600ms);
  publish_overload(1, kStep);
  EXPECT_EQ(get_load(2, 0), kInitialLoad - 2);
}

}  // namespace
}  // namespace firmdb::sim
