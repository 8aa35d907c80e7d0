// When an episode that has fired gives way to a new one, although no sample has ended it.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

class EpisodeBoundaryTest : public SensorTest {
 public:
  void define_overload_rule(std::string_view options = "") {
    define_rule("overload", "WHERE NEW.mw >= 1000", fmt::format("shed(0, 0, 1){}", options));
  }

  void define_expiry_rule() {
    define(R"(CREATE OR REPLACE RULE overload AS ON DELETE TO flow
              DO ALSO SELECT trigger_transaction(shed(0, 0, 1));)");
  }

  std::int64_t count_actions() { return kInitialLoad - get_load(0, 0); }
};

TEST_F(EpisodeBoundaryTest, OverloadAfterALongSilenceFiresAgain) {
  define_overload_rule();
  publish_series({1100, 1100});
  run_for(59s);
  publish_series({1100, 1100});
  EXPECT_EQ(count_actions(), 1);
  run_for(61s);
  publish_series({1100, 1100});
  EXPECT_EQ(count_actions(), 2);
}

TEST_F(EpisodeBoundaryTest, OverloadAfterALongSeriesOfMissingDataFiresAgain) {
  define_overload_rule(", repeat => 'once'");
  publish_series({1100});
  publish_series(std::vector(62, std::numeric_limits<double>::quiet_NaN()), 1s);
  publish_series({1100, 1100});
  EXPECT_EQ(count_actions(), 2);
}

TEST_F(EpisodeBoundaryTest, ForwardClockStepIsNoSilence) {
  define_overload_rule();
  publish_series({1100});
  for (SiteId site = 0; site < 4; ++site) {
    faults.step_clocks(cluster.list_nodes_at(site), 1h, 20s);
  }
  run_for(2s);
  const std::vector<Row> rows{{0, 0, 1100.0, cluster.get_time() + 1h}};
  EXPECT_EQ(clients[0]
                ->run_request<PublishResult>(&client::ClientCore::publish_readings, "flow", rows)
                .accepted_count,
            1);
  run_for(100ms);
  EXPECT_EQ(get_counter("rule_firings"), 1);
}

TEST_F(EpisodeBoundaryTest, RuleThatIsReplacedByAnExpiryRuleFiresOnce) {
  define_overload_rule();
  publish_series({1100});
  define_expiry_rule();
  run_for(5 * kValidity);
  EXPECT_EQ(count_actions(), 2);
}

TEST_F(EpisodeBoundaryTest, ExpiryRuleThatIsReplacedByASampleRuleFiresOnce) {
  define_expiry_rule();
  publish_series({1100});
  run_for(2 * kValidity);
  define_overload_rule();
  publish_series({1100, 1100, 1100});
  EXPECT_EQ(count_actions(), 2);
}

}  // namespace
}  // namespace firmdb::sim
