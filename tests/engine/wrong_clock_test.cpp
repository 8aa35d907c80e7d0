// A site whose clocks other witnesses prove wrong: the publisher's, the neighbors' or its own
// earlier ones.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

using testing::HasSubstr;

constexpr Duration kLag = 1500ms;

class WrongClockTest : public SensorTest {
 public:
  using SensorTest::SensorTest;

  void step_sites(const std::vector<SiteId>& sites, Duration step) {
    for (const SiteId site : sites) {
      for (Node* node : cluster.list_replicas(site)) {
        node->get_process().step_wall_clock(step);
      }
    }
  }

  /// No replica of site 1 sees the step.
  void restart_with_step(const std::vector<SiteId>& sites, Duration step) {
    faults.cut_power(cluster.list_replicas(1), 200ms);
    run_for(50ms);
    step_sites(sites, step);
    run_for(1s);
  }

  /// Publishes with the timestamp of a sensor whose clock is `lead` ahead of true time.
  PublishResult publish_at(SiteId site, int line, Duration lead) {
    return publish_flow(site, line, 2000, -lead);
  }

  Decision read_flow(SiteId site, int line) {
    return run_sql(site,
                   fmt::format("SELECT mw FROM flow WHERE site = {} AND line = {}", site, line));
  }
};

TEST_F(WrongClockTest, SiteThatIsBehindItsNeighborsRejectsAnExpiredSample) {
  restart_with_step({1}, -kLag);
  const PublishResult result = publish_flow(1, 0, 2000, kLag);
  EXPECT_EQ(result.rejected_count, 1);
  EXPECT_THAT(result.error.value_or(Error{}).message, HasSubstr("clock of site 1 is"));
}

TEST_F(WrongClockTest, IsolatedSiteRejectsASampleFromBeforeItsStep) {
  faults.isolate_sites({1}, Direction::kBoth, 10s);
  step_sites({1}, -kLag);
  run_for(kLag);
  EXPECT_EQ(publish_flow(1, 0, 2000, kLag).rejected_count, 1);
}

TEST_F(WrongClockTest, CorrectSensorsKeepFiringAndExpireOnTime) {
  define_rule("overload", "WHERE NEW.mw >= 1000", "shed(NEW.site, 0, 1)");
  restart_with_step({1}, -kLag);
  const std::vector<Row> rows{{1, 0, 2000.0, cluster.get_time() - 100ms}};
  const auto publish = [&] {
    return clients[1]->run_request<PublishResult>(&client::ClientCore::publish_readings, "flow",
                                                  rows);
  };
  const WallTime expires_at = cluster.get_time() - 100ms + kValidity;
  EXPECT_EQ(publish().accepted_count, 1);
  run_for(30ms);
  EXPECT_EQ(publish().ignored_count, 1);
  fail_over(1);
  run_for(60ms);
  EXPECT_THAT(read_flow(1, 0), is_committed());
  run_until(expires_at + (2 * kMaxClockError));
  EXPECT_THAT(read_flow(1, 0), is_aborted(Reason::kStaleReading));
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
}

TEST_F(WrongClockTest, SmallLagDoesNotProlongAReading) {
  step_sites({1}, -100ms);
  run_for(2s);
  const WallTime expires_at = cluster.get_time() - 150ms + kValidity;
  EXPECT_EQ(publish_flow(1, 0, 2000, 150ms).accepted_count, 1);
  EXPECT_THAT(read_flow(1, 0), is_committed());
  run_until(expires_at + (2 * kMaxClockError));
  EXPECT_THAT(read_flow(1, 0), is_aborted(Reason::kStaleReading));
}

TEST_F(WrongClockTest, SensorsThatStepWithTheSiteKeepItsClock) {
  EXPECT_EQ(publish_at(1, 0, {}).accepted_count, 1);
  step_sites({1}, -kLag);
  for (int count = 0; count < 40; ++count) {
    run_for(100ms);
    ASSERT_EQ(publish_at(1, 0, -kLag).accepted_count, 1);
  }
  EXPECT_EQ(publish_at(1, 1, -kLag).accepted_count, 1);
  EXPECT_THAT(read_flow(1, 1), is_committed());
}

TEST_F(WrongClockTest, WrongPublisherOrWrongNeighborsAloneChangeNothing) {
  clients[1]->get_process().step_wall_clock(kLag);
  EXPECT_EQ(publish_at(1, 0, {}).accepted_count, 1);
  EXPECT_THAT(read_flow(1, 0), is_committed());
  clients[1]->get_process().step_wall_clock(-kLag);
  step_sites({0, 2, 3}, kLag);
  run_for(500ms);
  EXPECT_EQ(publish_at(1, 1, {}).accepted_count, 1);
  EXPECT_THAT(read_flow(1, 1), is_committed());
}

TEST_F(WrongClockTest, OneNeighborAndThePublisherDoNotOutvoteASite) {
  faults.isolate_sites({2, 3}, Direction::kBoth, 10s);
  step_sites({0}, kLag);
  clients[1]->get_process().step_wall_clock(kLag);
  run_for(1500ms);
  EXPECT_EQ(publish_flow(1, 0, 2000).accepted_count, 1);
}

TEST_F(WrongClockTest, CorrectionThatTheNeighborsHaveConfirmedIsNoWitness) {
  step_sites({0, 1, 2, 3}, -1h);
  run_for(500ms);
  faults.isolate_sites({1}, Direction::kBoth, 10s);
  run_for(1500ms);
  EXPECT_EQ(publish_at(1, 0, -1h).accepted_count, 1);
}

TEST_F(WrongClockTest, IsolatedSiteAcceptsSamplesOfBothClocksSoonAfterItsStep) {
  faults.isolate_sites({1}, Direction::kBoth, 20s);
  step_sites({1}, -1h);
  run_for(5500ms);
  EXPECT_EQ(publish_at(1, 0, -1h).accepted_count, 1);
  EXPECT_THAT(read_flow(1, 0), is_committed());
  EXPECT_EQ(publish_at(1, 1, {}).accepted_count, 1);
  EXPECT_THAT(read_flow(1, 1), is_committed());
}

TEST_F(WrongClockTest, SensorAndPublisherThatStepToAnOutvotedSitesClockKeepFiring) {
  restart_with_step({1}, -kLag);
  EXPECT_EQ(publish_at(1, 0, {}).accepted_count, 1);
  clients[1]->get_process().step_wall_clock(-kLag);
  EXPECT_EQ(publish_at(1, 0, -kLag).accepted_count, 1);
}

/// The parameter is whether the clocks step forward by an hour during the downtime.
class RestartWithoutRebootTest : public WrongClockTest, public testing::WithParamInterface<bool> {};

TEST_P(RestartWithoutRebootTest, HoldOffLastsItsDuration) {
  const Duration step = GetParam() ? 1h : 0h;
  for (Node* node : cluster.list_replicas(1)) {
    node->get_options().boot_id = fmt::format("machine {}", node->get_id().replica);
  }
  restart_with_step({}, {});
  run_for(1s);
  define_rule("overload", "WHERE NEW.mw >= 1000",
              "shed(NEW.site, 0, 1), hold_off => '5s', "
              "hold_off_group => 'north', hold_off_site => 1");
  run_for(100ms);
  const WallTime ends_at = cluster.get_time() + 5s;
  publish_at(1, 0, {});
  run_for(200ms);
  faults.cut_power(cluster.list_nodes_at(0), 1s);
  faults.cut_power(cluster.list_nodes_at(2), 1s);
  faults.cut_power(cluster.list_nodes_at(3), 1s);
  // Its slow disk makes the last leader lose the first election.
  Node& leader = get_leader(1);
  faults.slow_disks({&leader}, 300ms, 1500ms);
  restart_with_step({0, 1, 2, 3}, step);
  EXPECT_NE(&get_leader(1), &leader);
  run_until(ends_at - 200ms);
  EXPECT_EQ(publish_at(1, 1, step).accepted_count, 1);
  run_until(ends_at + 200ms);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
  publish_at(1, 2, step);
  run_for(200ms);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 2);
}

TEST_F(WrongClockTest, HoldOffOutlastsTheCorrectionOfABackwardStepDuringADowntime) {
  define_rule("overload", "WHERE NEW.mw >= 1000",
              "shed(NEW.site, 0, 1), hold_off => '30min', "
              "hold_off_group => 'north', hold_off_site => 1");
  run_for(100ms);
  publish_at(1, 0, {});
  run_for(200ms);
  step_sites({1}, -1h);
  run_for(1s);
  for (Node* node : cluster.list_replicas(1)) {
    node->get_options().boot_id = fmt::format("machine {}", node->get_id().replica);
  }
  restart_with_step({}, {});
  run_for(1s);
  restart_with_step({1}, 1h);
  EXPECT_EQ(publish_at(1, 1, {}).accepted_count, 1);
  run_for(500ms);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
}

INSTANTIATE_TEST_SUITE_P(Steps, RestartWithoutRebootTest, testing::Bool());

/// The parameter is the sites whose clocks step forward while site 1 is down.
class UnseenStepTest : public WrongClockTest,
                       public testing::WithParamInterface<std::vector<SiteId>> {};

TEST_P(UnseenStepTest, HoldOffLastsItsDuration) {
  constexpr Duration kStep = 1h;
  define_rule("overload", "WHERE NEW.mw >= 1000",
              "shed(NEW.site, 0, 1), hold_off => '5s', "
              "hold_off_group => 'north', hold_off_site => 1");
  run_for(100ms);
  const WallTime ends_at = cluster.get_time() + 5s;
  publish_at(1, 0, {});
  run_for(200ms);
  restart_with_step(GetParam(), kStep);
  const Duration lead = std::ranges::count(GetParam(), 1) > 0 ? kStep : Duration();
  run_until(ends_at - 200ms);
  EXPECT_EQ(publish_at(1, 1, lead).accepted_count, 1);
  run_until(ends_at + 200ms);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
  publish_at(1, 2, lead);
  run_for(200ms);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 2);
}

INSTANTIATE_TEST_SUITE_P(Sites, UnseenStepTest,
                         testing::Values(std::vector<SiteId>{1}, std::vector<SiteId>{0, 1, 2, 3},
                                         std::vector<SiteId>{0, 2, 3}));

}  // namespace
}  // namespace firmdb::sim
