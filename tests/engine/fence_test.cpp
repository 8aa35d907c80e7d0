// An older firing whose home never hears that it is superseded, and a sensor that outpaces a
// writer.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

/// The reset waits at site 2 for a sample there. The trip writes at site 1.
class FenceTest : public SensorTest {
 public:
  FenceTest() {
    define("ALTER TABLE flow SET (valid_for = '10s'); ALTER TABLE far_flow SET (valid_for = '5s')");
    define_procedure("close_feeder()", "UPDATE feeder SET load_kw = 77 WHERE site = 1 AND id = 0;");
    define_procedure("trip_feeder()", "UPDATE feeder SET load_kw = 0 WHERE site = 1 AND id = 0;");
    define_rule("high", "WHERE NEW.mw > 1000", "trip_feeder(), deadline => '600ms'");
    publish_voltage(std::nan(""));
  }

  void publish_voltage(double value) {
    clients[2]->run_request<PublishResult>(&client::ClientCore::publish_readings, "far_flow",
                                           std::vector<Row>{{2, value, cluster.get_time()}});
  }

  void start_reset(std::string_view statement, std::string_view options = "") {
    define_procedure(
        "reset_feeder()",
        fmt::format("SELECT mw INTO far_mw FROM far_flow WHERE site = 2; {}", statement));
    define_rule("low", "WHERE NEW.mw < 1200 AND NEW.mw <> 1100",
                fmt::format("reset_feeder(), site => 2{}", options));
    publish_series({850}, 50ms);
  }

  /// The reset's child outlives the deadline of its root.
  void start_overdue_reset(std::string_view condition, std::string_view options) {
    define_procedure("await_voltage()",
                     "SELECT mw INTO far_mw FROM far_flow WHERE site = 2; CALL close_feeder();");
    define_procedure("plan_reset()",
                     "PERFORM trigger_transaction(await_voltage(), extension => '9s');");
    define_rule(
        "low", condition,
        fmt::format("plan_reset(), site => 2, deadline => '100ms', repeat => 'once', {}", options));
    publish_series({850}, 50ms);
  }

  /// The trip has nothing to write until the reset has committed.
  void define_conditional_trip(std::string_view options) {
    define_procedure("trip_if_closed()",
                     "SELECT load_kw INTO load FROM feeder WHERE site = 1 AND id = 0; "
                     "IF load <> 0 THEN CALL trip_feeder(); END IF;");
    define_rule("high", "WHERE NEW.mw > 1000", fmt::format("trip_if_closed(), {}", options));
    const Submission writer = begin_transaction(1, {.timeout = 1s});
    run_statement(writer, "UPDATE feeder SET load_kw = 0 WHERE site = 1 AND id = 0");
    commit_transaction(writer);
  }

  /// Site 1 votes for the reset. Returns the transaction whose lock delays the vote of site 3.
  Submission start_reset_behind_lock() {
    // A less critical reset would need a validation for any timestamp above site 1's proposal.
    start_reset("CALL close_feeder(); CALL shed(3, 0, 1);", ", criticality => 15");
    Submission holder = begin_transaction(3, {.timeout = 2s, .criticality = 15});
    run_statement(holder, "SELECT load_kw FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE");
    publish_voltage(500);
    run_for(2 * kRoundTrip);
    return holder;
  }

  /// Site 3 votes for the reset `vote_delay` after the trip's only sample.
  void trip_between_reset_votes(Duration vote_delay) {
    const Submission holder = start_reset_behind_lock();
    faults.cut_links(2, {0, 1}, Direction::kIncoming, 1s);
    faults.cut_links(3, {0, 1}, Direction::kIncoming, 1s);
    publish_series({1300}, vote_delay);
    commit_transaction(holder);
    run_for(1500ms);
  }

  /// Each trip fences a reset that has the vote of site 0. Returns the highest lead of that site's
  /// commit timestamps over real time.
  Duration measure_clock_lead(int reset_criticality) {
    define_procedure("close_pair()", "CALL shed(0, 0, 1); CALL shed(1, 0, 1);");
    define_rule("low", "WHERE NEW.mw < 900",
                fmt::format("close_pair(), site => 2, criticality => {}", reset_criticality));
    define_rule("high", "WHERE NEW.mw > 1000",
                "shed(0, 1, 1), criticality => 15, deadline => '20ms'");
    Duration max_lead{};
    for (int index = 0; index < 10; ++index) {
      publish_series({850, 1300}, 10ms);
      run_for(10ms);
      const Decision decision = run_sql(0, "CALL shed(0, 2, 1)");
      const auto timestamp =
          std::chrono::nanoseconds(static_cast<std::int64_t>(decision.timestamp));
      max_lead = std::max(max_lead, std::chrono::duration_cast<Duration>(timestamp) -
                                        cluster.get_time().time_since_epoch());
      run_for(30ms);
    }
    return max_lead;
  }

  void trip_without_reset_site(double mw = 1300) {
    faults.isolate_sites({2}, Direction::kBoth, 3s);
    run_for(500ms);
    publish_series({mw}, 500ms);
    ASSERT_EQ(get_load(1, 0), 0);
  }

  /// Site 2 returns while the sensor's site is cut off, and after the others have restarted.
  void release_reset() {
    faults.isolate_sites({0}, Direction::kBoth, 4s);
    for (const SiteId site : {SiteId{1}, SiteId{3}}) {
      faults.kill_nodes(cluster.list_replicas(site), 100ms);
    }
    run_for(2800ms);
    publish_voltage(500);
    run_for(2s);
  }
};

TEST_F(FenceTest, OutlastsARestartOfTheWrittenSite) {
  start_reset("CALL close_feeder();",
              ", contingency => shed(3, 0, 1), contingency_reserve => '1s'");
  trip_without_reset_site();
  release_reset();
  EXPECT_EQ(get_load(1, 0), 0);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
  EXPECT_THAT(get_only_outcome("reset_feeder").decision, is_aborted(Reason::kSuperseded));
}

TEST_F(FenceTest, CoversADescendantAtAThirdSite) {
  start_reset("PERFORM trigger_transaction(close_feeder(), site => 3);");
  trip_without_reset_site();
  release_reset();
  EXPECT_EQ(get_load(1, 0), 0);
  EXPECT_THAT(get_only_outcome("close_feeder").decision, is_aborted(Reason::kSuperseded));
}

TEST_F(FenceTest, IsRaisedByADescendantAtAnotherSite) {
  define_procedure("plan_trip()", "PERFORM trigger_transaction(trip_feeder(), site => 1);");
  define_rule("high", "WHERE NEW.mw > 1000", "plan_trip(), site => 3, deadline => '600ms'");
  start_reset("CALL close_feeder();");
  trip_without_reset_site();
  release_reset();
  EXPECT_EQ(get_load(1, 0), 0);
}

TEST_F(FenceTest, CoversADescendantThatOutlivesItsRootsDeadline) {
  define_procedure("await_voltage()",
                   "SELECT mw INTO far_mw FROM far_flow WHERE site = 2; CALL close_feeder();");
  define_procedure("plan_reset()",
                   "PERFORM trigger_transaction(await_voltage(), extension => '9s');");
  define_rule("low", "WHERE NEW.mw < 900", "plan_reset(), site => 2, deadline => '100ms'");
  publish_series({850}, 50ms);
  trip_without_reset_site();
  release_reset();
  EXPECT_THAT(get_only_outcome("await_voltage").decision, is_aborted(Reason::kSuperseded));
}

TEST_F(FenceTest, SparesAMoreCriticalFiringWhoseEpisodeIsOpen) {
  start_reset("CALL close_feeder();", ", criticality => 15");
  trip_without_reset_site(1150);
  release_reset();
  EXPECT_EQ(get_load(1, 0), 77);
}

TEST_F(FenceTest, IsRaisedWhereTheSuccessorOnlyReads) {
  define_conditional_trip("deadline => '600ms'");
  start_reset("CALL close_feeder();");
  trip_without_reset_site();
  release_reset();
  EXPECT_EQ(get_load(1, 0), 0);
}

TEST_F(FenceTest, IsRaisedAtTheHomeOfASuccessorThatOnlyReads) {
  define_conditional_trip("site => 1, deadline => '600ms'");
  start_reset("CALL close_feeder();");
  trip_without_reset_site();
  release_reset();
  EXPECT_EQ(get_load(1, 0), 0);
}

TEST_F(FenceTest, CoversAnOverdueFiringWhoseEpisodeIsOpen) {
  start_overdue_reset("WHERE NEW.mw > 100", "criticality => 3");
  trip_without_reset_site();
  release_reset();
  EXPECT_THAT(get_only_outcome("await_voltage").decision, is_aborted(Reason::kSuperseded));
}

TEST_F(FenceTest, SparesAMoreCriticalOverdueFiringWhoseEpisodeIsOpen) {
  start_overdue_reset("WHERE NEW.mw > 100", "criticality => 15");
  trip_without_reset_site();
  release_reset();
  EXPECT_THAT(get_only_outcome("await_voltage").decision, is_committed());
}

// A repeat alone would not supersede the more critical reset.
TEST_F(FenceTest, OutlastsAFailoverAtTheSensorsSite) {
  start_overdue_reset("WHERE NEW.mw < 900", "criticality => 15");
  faults.isolate_sites({2}, Direction::kBoth, 4s);
  faults.isolate_sites({1}, Direction::kBoth, 1200ms);
  run_for(500ms);
  publish_series({1300}, 1s);
  ASSERT_EQ(get_load(1, 0), kInitialLoad);
  fail_over(0);
  run_for(300ms);
  publish_series({1300}, 300ms);
  ASSERT_EQ(get_load(1, 0), 0);
  release_reset();
  EXPECT_THAT(get_only_outcome("await_voltage").decision, is_aborted(Reason::kSuperseded));
}

TEST_F(FenceTest, OlderFiringThatHasVotedDoesNotCommitAboveItsSuccessor) {
  define_rule("high", "WHERE NEW.mw > 1000", "trip_feeder(), deadline => '120ms'");
  trip_between_reset_votes(110ms);
  EXPECT_THAT(get_only_outcome("trip_feeder").decision, is_committed());
  EXPECT_THAT(get_only_outcome("reset_feeder").decision, is_committed());
  EXPECT_EQ(get_load(1, 0), 0);
}

TEST_F(FenceTest, OlderFiringWhoseLastVoteExceedsItsLeadIsSuperseded) {
  define_rule("high", "WHERE NEW.mw > 1000", "trip_feeder(), deadline => '120ms'");
  trip_between_reset_votes(400ms);
  EXPECT_THAT(get_only_outcome("trip_feeder").decision, is_committed());
  EXPECT_THAT(get_only_outcome("reset_feeder").decision, is_aborted(Reason::kSuperseded));
  EXPECT_EQ(get_load(1, 0), 0);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

// The reset commits above the trip's first snapshot. The trip is a child, so that it starts early
// and still has time to await that outcome.
TEST_F(FenceTest, SuccessorReadsTheWriteOfAnOlderFiringThatHasVoted) {
  define_conditional_trip("deadline => '120ms'");
  define_procedure("plan_trip()",
                   "PERFORM trigger_transaction(trip_if_closed(), extension => '200ms');");
  define_rule("high", "WHERE NEW.mw > 1000", "plan_trip(), deadline => '120ms'");
  trip_between_reset_votes(110ms);
  EXPECT_THAT(get_only_outcome("trip_if_closed").decision, is_committed());
  EXPECT_THAT(get_only_outcome("reset_feeder").decision, is_committed());
  EXPECT_EQ(get_load(1, 0), 0);
}

TEST_F(FenceTest, AttemptThatExceedsItsLeadCommitsWithoutAFence) {
  const Submission holder = start_reset_behind_lock();
  run_for(400ms);
  commit_transaction(holder);
  run_for(300ms);
  EXPECT_THAT(get_only_outcome("reset_feeder").decision, is_committed());
  // The first attempt has waited for the voltage.
  EXPECT_EQ(get_only_outcome("reset_feeder").decision.timeline.attempt_count, 2);
  EXPECT_EQ(get_load(1, 0), 77);
}

TEST_F(FenceTest, ClockLeadDoesNotAccumulate) {
  const Duration lead = measure_clock_lead(15);
  EXPECT_GT(lead, 50ms);
  EXPECT_LE(lead, 150ms);
}

TEST_F(FenceTest, MinorFiringDoesNotSpendTheTimeOfItsChildrenOnAValidation) {
  define_procedure("close_pair()", R"(CALL shed(1, 0, 1); CALL shed(2, 0, 1);
      PERFORM trigger_transaction(shed(3, 0, 1), coupling => 'sequential');)");
  define_rule("low", "WHERE NEW.mw < 900",
              "close_pair(), site => 2, criticality => 3, deadline => '250ms', repeat => 'once'");
  publish_series({850}, 10ms);
  run_for(300ms);
  const Outcome outcome = get_only_outcome("close_pair");
  ASSERT_THAT(outcome.decision, is_committed());
  // The handoff, the votes and the witnesses' acceptance take two and a half round trips.
  EXPECT_LT(outcome.decision.decided_at - outcome.info.event_time, 7 * kRoundTrip / 2);
}

TEST_F(FenceTest, MinorFiringWithSpareTimeDoesNotAdvanceTheClock) {
  EXPECT_LE(measure_clock_lead(3), kMaxClockError);
}

}  // namespace
}  // namespace firmdb::sim
