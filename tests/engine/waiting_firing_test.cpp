// Minor or undecided firings of a sensor do not keep its critical ones from acting.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

class WaitingFiringTest : public SensorTest {
 public:
  WaitingFiringTest() {
    define(R"(CREATE TABLE slow_flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
              WITH (site_column = site, time_column = sampled_at, valid_for = '20s');)");
  }

  void define_slow_rule(std::string_view name, std::string_view condition,
                        std::string_view arguments) {
    define(fmt::format(
        "CREATE RULE {} AS ON UPDATE TO slow_flow WHERE {} DO ALSO SELECT trigger_transaction({});",
        name, condition, arguments));
  }

  void publish_slow_flows(double mw, int sample_count, Duration period) {
    for (int index = 0; index < sample_count; ++index) {
      clients[0]->start_request<PublishResult>(&client::ClientCore::publish_readings, "slow_flow",
                                               std::vector<Row>{{0, mw, cluster.get_time()}});
      run_for(period);
    }
  }

  /// A block of criticality 1 holds feeder 0 of site 1.
  void lock_feeder() {
    run_statement(begin_transaction(1, {30s, 1}),
                  "SELECT load_kw FROM feeder WHERE site = 1 AND id = 0");
  }
};

TEST_F(WaitingFiringTest, FullQueueRefusesItsLeastCriticalFiring) {
  define_slow_rule("store", "NEW.mw > 0", "shed(1, 0, 0), criticality => 0, repeat => '1us'");
  define_slow_rule("protect", "NEW.mw > 1000",
                   "shed_pair(1, 10), criticality => 15, deadline => '1s', repeat => 'once'");
  lock_feeder();
  publish_slow_flows(500, 300, 1ms);
  publish_slow_flows(1100, 1, 1s);
  EXPECT_THAT(get_only_outcome("shed_pair").decision, is_committed());
}

TEST_F(WaitingFiringTest, UndecidedFiringOfAnIsolatedSiteDoesNotBlockALocalBackup) {
  define_slow_rule("reroute", "NEW.mw > 900",
                   "shed_pair(0, 10), criticality => 15, deadline => '300ms', repeat => 'once'");
  define_slow_rule("backup", "NEW.mw > 1500",
                   "shed(0, 1, 10), criticality => 14, deadline => '300ms'");
  publish_slow_flows(1000, 1, {});
  run_until_sent<site::YesVote>(3);
  run_for(kRoundTrip / 2 + 300us);
  faults.isolate_sites({0}, Direction::kBoth, 5s);
  run_for(1s);
  ASSERT_EQ(get_only_outcome("shed_pair").decision.status, Status::kOutcomeUnknown);
  publish_slow_flows(1600, 1, 50ms);
  EXPECT_THAT(get_only_outcome("shed").decision, is_committed());
}

class BlockedSiblingTest : public WaitingFiringTest,
                           public testing::WithParamInterface<const char*> {};

TEST_P(BlockedSiblingTest, DoesNotDelayTheRetryOfACriticalChild) {
  define_procedure("check_line()", R"(
    PERFORM trigger_transaction(shed(2, 0, 150), criticality => 15, deadline => '300ms');
    PERFORM trigger_transaction(shed(1, 0, 1), criticality => 0);)");
  define_slow_rule("protect", "NEW.mw > 1000", fmt::format("check_line(){}", GetParam()));
  lock_feeder();
  publish_slow_flows(1100, 1, 300ms);
  query_rows(2, "UPDATE feeder SET load_kw = 1000 WHERE site = 2 AND id = 0");
  publish_slow_flows(1100, 5, 50ms);
  EXPECT_EQ(get_load(2, 0), 850);
}

INSTANTIATE_TEST_SUITE_P(Homes, BlockedSiblingTest, testing::Values("", ", site => 3"));

TEST_F(WaitingFiringTest, ExpiryEventDoesNotRecurWhileItsFiringsWait) {
  define(R"(CREATE RULE silence AS ON DELETE TO flow DO ALSO
            SELECT trigger_transaction(shed_pair(0, 0), repeat => '1us');)");
  publish_flow(0, 0, 500);
  run_for(kValidity + 1s);
  const std::vector<Outcome> outcomes = list_outcomes("shed_pair");
  EXPECT_GT(outcomes.size(), 20);
  EXPECT_THAT(outcomes, testing::Each(testing::Field(&Outcome::decision, is_committed())));
}

}  // namespace
}  // namespace firmdb::sim
