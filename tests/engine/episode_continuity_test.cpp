// What a sensor's later samples, DDL and disarming may and may not change in its open episodes.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

class EpisodeContinuityTest : public SensorTest {
 public:
  EpisodeContinuityTest() {
    define("ALTER TABLE flow SET (valid_for = '20s')");
    define_procedure("check_line()", "RETURN;");
  }

  /// The update of feeder 0 at site 3 waits until the returned block ends.
  Submission lock_feeder() {
    const Submission holder = begin_transaction(3, {20s, 15});
    run_statement(holder, "SELECT * FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE");
    return holder;
  }

  void expect_slow_trip(const std::vector<double>& samples) {
    publish_series({500, 500}, 100ms);
    const Submission holder = lock_feeder();
    publish_series(samples, 100ms);
    commit_transaction(holder);
    run_for(100ms);
    EXPECT_EQ(get_load(3, 0), kInitialLoad - 1);
  }
};

TEST_F(EpisodeContinuityTest, MinorRepeatDoesNotAbortATripWhoseEpisodeHasEnded) {
  define_rule("trip", "WHERE NEW.mw >= 1000", "shed(3, 0, 1), criticality => 14");
  define_rule("minor", "", "check_line(), criticality => 0, deadline => '200ms'");
  expect_slow_trip({1100, 500, 500, 500, 500});
}

TEST_F(EpisodeContinuityTest, CheckAfterItsHoldOffDoesNotAbortAnEquallyCriticalTrip) {
  define_rule("trip", "WHERE NEW.mw >= 1000", "shed(3, 0, 1), criticality => 14, repeat => 'once'");
  define_rule("corridor", "",
              "shed(0, 0, 1), criticality => 14, deadline => '200ms', hold_off => '50ms'");
  expect_slow_trip({1100, 1100, 1100, 1100, 1100});
}

TEST_F(EpisodeContinuityTest, ExpiryRuleThatIsArmedAgainFires) {
  define(R"(CREATE RULE silence AS ON DELETE TO far_flow
            DO ALSO SELECT trigger_transaction(shed(1, 0, 1));)");
  run_for(100ms);
  publish_far_end(500);
  run_for(1s);
  for (const char* procedure : {"disarm_rule", "arm_rule"}) {
    query_rows(1, fmt::format("CALL {}('silence')", procedure));
    run_for(1s);
  }
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 2);
}

TEST_F(EpisodeContinuityTest, ReplacedRuleStartsItsPickupDelayAgain) {
  define_rule("overload", "WHERE NEW.mw >= 900", "shed(0, 0, 1), pickup_delay => '1min'");
  publish_series({950, 950, 950, 950, 1100}, 100ms);
  define_rule("overload", "WHERE NEW.mw >= 1000", "shed(0, 0, 1), pickup_delay => '250ms'");
  publish_series({1100, 1100, 1100}, 100ms);
  EXPECT_EQ(get_load(0, 0), kInitialLoad);
  publish_series({1100}, 100ms);
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(EpisodeContinuityTest, SkippedSampleFiresAfterItsPredecessorIsCollected) {
  define_procedure("shed_rise(p_kw bigint)", R"(
    SELECT load_kw INTO load FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE;
    UPDATE feeder SET load_kw = load - p_kw WHERE site = 3 AND id = 0 AND p_kw % 2 = 1;)");
  define_rule("rise", "WHERE NEW.mw > OLD.mw",
              "shed_rise((NEW.mw - OLD.mw)::bigint), criticality => 1, site => 3");
  publish_series({500}, 100ms);
  const Submission holder = lock_feeder();
  publish_series({1000, 1007}, 100ms);
  // Each log entry advances the garbage collection.
  for (int index = 0; index < 40; ++index) {
    publish_flow(0, 1, 0);
    run_for(200ms);
  }
  commit_transaction(holder);
  run_for(200ms);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 7);
}

TEST_F(EpisodeContinuityTest, ArgumentsOfShadowRulesDoNotAbortTheirWriter) {
  define_procedure("note(p_text text)", "RETURN;");
  define(R"(CREATE RULE trial AS ON UPDATE TO feeder
            DO ALSO SELECT trigger_transaction(note(repeat('x', 50000)), shadow => true);)");
  EXPECT_THAT(run_sql(0, "UPDATE feeder SET load_kw = 1"), is_committed());
}

TEST_F(EpisodeContinuityTest, ShadowChildNeedsNoHandoff) {
  define(R"(CREATE RULE trial AS ON UPDATE TO feeder WHERE NEW.site = 3
            DO ALSO SELECT trigger_transaction(check_line(), site => 3, shadow => true,
                                               deadline => '200ms');)");
  submit_sql(0, "UPDATE feeder SET load_kw = 1 WHERE site = 3 AND id = 0");
  run_until_sent<site::Prepare>(0);
  run_for(kRoundTrip + 1ms);
  faults.isolate_sites({3}, Direction::kBoth, 1s);
  run_for(2s);
  EXPECT_EQ(get_only_outcome("check_line").decision.status, Status::kAborted);
}

/// The parameter is the time from the publication to the step, in units of 250 us.
class SteppedBurstTest : public SensorTest, public testing::WithParamInterface<int> {};

TEST_P(SteppedBurstTest, BurstFiresUnlessItIsReportedAsIgnored) {
  define_rule("overload", "WHERE NEW.mw >= 1000", "shed(0, 0, 1), repeat => 'once'");
  publish_flow(0, 0, 500);
  run_for(10ms);
  std::vector<Row> rows;
  for (int index = 2000; index > 0; --index) {
    rows.push_back({0, 0, index == 100 ? 1100.0 : 500.0, cluster.get_time() - (index * 1us)});
  }
  const auto result =
      clients[0]->start_request<PublishResult>(&client::ClientCore::publish_readings, "flow", rows);
  run_for(GetParam() * 250us);
  faults.step_clocks(cluster.list_replicas(0), 8h, 1s);
  const PublishResult counts = clients[0]->wait_for(result);
  run_for(3s);
  EXPECT_EQ(list_outcomes("shed").size(), counts.accepted_count > 1900 ? 1 : 0);
  EXPECT_EQ(counts.accepted_count + counts.ignored_count, rows.size());
}

INSTANTIATE_TEST_SUITE_P(Delays, SteppedBurstTest, testing::Range(0, 8));

}  // namespace
}  // namespace firmdb::sim
