// Steps of all the clocks of a site, and leap seconds.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr SiteId kSiteCount = 4;
constexpr Duration kSamplePeriod = 20ms;

class SiteClockTest : public SensorTest {
 public:
  explicit SiteClockTest(OptionsEditor edit_options = [](ClusterOptions&) {})
      : SensorTest(edit_options) {
    define(R"(CREATE TABLE slow_flow (site integer PRIMARY KEY, mw double precision,
                                      sampled_at timestamptz)
              WITH (site_column = site, time_column = sampled_at, valid_for = '3s');)");
    define_procedure("note(p_site integer)", "");
    define_procedure("tick(p_site integer)", "");
    define_procedure("report_silence(p_site integer)", "");
    define_procedure("add_load(p_site integer)",
                     "UPDATE feeder SET load_kw = load_kw + 1 WHERE site = p_site AND id = 2;");
  }

  /// Steps the replicas and the sensors of `site`, each after its own delay up to `max_skew`.
  void step_site(SiteId site, Duration step, Duration max_skew = {}) {
    const auto schedule = [&](auto action) {
      cluster.get_scheduler().schedule_after(cluster.get_random().draw_duration({}, max_skew),
                                             action);
    };
    for (Node* node : cluster.list_replicas(site)) {
      schedule([=] { node->get_process().step_wall_clock(step); });
    }
    schedule([=, this] { sensor_offsets_[site] += step; });
  }

  void insert_leap_second(Duration max_skew) {
    for (SiteId site = 0; site < kSiteCount; ++site) {
      step_site(site, -1s, max_skew);
    }
  }

  /// Stamps the sample with the sensor's clock. Its value is the true time in microseconds.
  Future<PublishResult> submit_sample(SiteId site, std::optional<int> line) {
    const auto value = static_cast<double>((cluster.get_time() - kStartTime).count());
    const WallTime sampled_at = cluster.get_time() + sensor_offsets_[site];
    const std::int64_t site_value = site;
    return clients[site]->start_request<PublishResult>(
        &ClientCore::publish_readings, line ? "flow" : "slow_flow",
        std::vector<Row>{line ? Row{site_value, *line, value, sampled_at}
                              : Row{site_value, value, sampled_at}});
  }

  static WallTime get_true_sample_time(const Decision& read) {
    const double value = std::get<double>(read.result.rows.at(0).at(0));
    return kStartTime + Duration(static_cast<std::int64_t>(value));
  }

  Submission submit_read(SiteId home, SiteId site, int line, Duration timeout = 100ms) {
    return submit_sql(home,
                      fmt::format("SELECT mw FROM flow WHERE site = {} AND line = {}", site, line),
                      {timeout});
  }

  /// Each period, every site publishes line 0, writes at the next site and reads its line 0.
  void run_load(Duration duration) {
    for (const WallTime end = cluster.get_time() + duration; cluster.get_time() < end;) {
      for (SiteId site = 0; site < kSiteCount; ++site) {
        const auto next_site = static_cast<SiteId>((site + 1) % kSiteCount);
        publishes.push_back(submit_sample(site, 0));
        writes.push_back(submit_call(site, "add_load", {std::int64_t{next_site}}, {100ms}));
        reads.push_back(submit_read(site, next_site, 0));
      }
      run_for(kSamplePeriod);
    }
  }

  void define_rules() {
    define(R"(
      CREATE RULE sampled AS ON UPDATE TO flow WHERE NEW.line = 0 AND NEW.mw > 0 DO ALSO
      SELECT trigger_transaction(note(NEW.site), repeat => '100ms');
      CREATE RULE periodic AS ON UPDATE TO firmdb_timer DO ALSO
      SELECT trigger_transaction(tick(NEW.site), repeat => '100ms');
      CREATE RULE silence AS ON DELETE TO flow WHERE OLD.line = 1 DO ALSO
      SELECT trigger_transaction(report_silence(OLD.site), repeat => 'once');)");
  }

  [[nodiscard]] std::size_t count_commits(std::string_view procedure) const {
    return std::ranges::count(list_outcomes(procedure), Status::kCommitted,
                              [](const Outcome& outcome) { return outcome.decision.status; });
  }

  /// Runs the load for one second, and expects every kind of work to succeed at every site.
  void expect_full_service() {
    publishes.clear();
    writes.clear();
    reads.clear();
    const std::size_t note_count = count_commits("note");
    const std::size_t tick_count = count_commits("tick");
    const std::size_t silence_count = count_commits("report_silence");
    for (SiteId site = 0; site < kSiteCount; ++site) {
      submit_sample(site, 1);
    }
    run_load(kValidity - kSamplePeriod);
    EXPECT_EQ(count_commits("report_silence"), silence_count);
    run_load(2 * kSamplePeriod);
    EXPECT_EQ(count_commits("report_silence"), silence_count + kSiteCount);
    run_load(1s - kValidity - kSamplePeriod);
    EXPECT_NEAR(count_commits("note") - note_count, 10 * kSiteCount, kSiteCount);
    EXPECT_NEAR(count_commits("tick") - tick_count, 10 * kSiteCount, kSiteCount);
    for (const Future<PublishResult>& publish : publishes) {
      ASSERT_EQ(clients[0]->wait_for(publish).accepted_count, 1);
    }
    for (const Submission& write : writes) {
      ASSERT_THAT(wait_for_answer(write), is_committed());
    }
    for (const Submission& read : reads) {
      const Decision decision = wait_for_answer(read);
      ASSERT_THAT(decision, is_committed());
      ASSERT_GE(get_true_sample_time(decision), read.submitted_at - kSamplePeriod);
    }
  }

  /// A snapshot at any site includes a write that another site has just acknowledged.
  void expect_real_time_order() {
    for (SiteId site = 0; site < kSiteCount; ++site) {
      const std::int64_t load = get_load(site, 3);
      ASSERT_THAT(run_sql(site, fmt::format("CALL shed({}, 3, 1)", site)), is_committed());
      EXPECT_EQ(
          query_rows(static_cast<SiteId>((site + 1) % kSiteCount),
                     fmt::format("SELECT load_kw FROM feeder WHERE site = {} AND id = 3", site)),
          std::vector<Row>{{load - 1}});
    }
  }

  std::vector<Future<PublishResult>> publishes;
  std::vector<Submission> writes;
  std::vector<Submission> reads;

 private:
  std::array<Duration, kSiteCount> sensor_offsets_{};
};

/// The parameter is the error of site 0's clocks, in milliseconds.
class ClockCorrectionTest : public SiteClockTest, public testing::WithParamInterface<int> {
 public:
  ClockCorrectionTest() {
    define_rules();
    run_load(200ms);
    step_site(0, error, 5ms);
    run_load(1s);
  }

  const Duration error = GetParam() * 1ms;
};

TEST_P(ClockCorrectionTest, ServiceResumes) {
  step_site(0, -error, 5ms);
  run_load(500ms);
  expect_full_service();
  expect_real_time_order();
}

TEST_P(ClockCorrectionTest, ServiceContinuesAfterARestart) {
  step_site(0, -error, 5ms);
  run_load(100ms);
  faults.cut_power(cluster.list_replicas(0), 10ms);
  run_load(900ms);
  expect_full_service();
  expect_real_time_order();
}

TEST_P(ClockCorrectionTest, ServiceResumesIfTheSiteIsDownDuringTheCorrection) {
  faults.cut_power(cluster.list_replicas(0), 50ms);
  step_site(0, -error, 5ms);
  run_load(1s);
  expect_full_service();
  expect_real_time_order();
}

TEST_P(ClockCorrectionTest, ServiceResumesIfTheLeaderFailsDuringTheCorrection) {
  fail_over(0);
  step_site(0, -error);
  run_load(500ms);
  expect_full_service();
}

TEST_P(ClockCorrectionTest, ReadingOfTheWrongPeriodExpiresOnTime) {
  ASSERT_EQ(clients[0]->wait_for(submit_sample(0, 2)).accepted_count, 1);
  step_site(0, -error);
  run_for(kValidity);
  for (const SiteId home : {0, 1}) {
    EXPECT_THAT(wait_for_answer(submit_read(home, 0, 2)), is_aborted(Reason::kStaleReading));
  }
}

TEST_P(ClockCorrectionTest, OtherSitesCommitThroughout) {
  step_site(0, -error, 5ms);
  run_load(1s);
  for (const auto* submissions : {&writes, &reads}) {
    for (const Submission& submission : *submissions) {
      const SiteId home = submission.id.get_home();
      if ((home == 1 || home == 2) && submission.submitted_at > writes.front().deadline) {
        ASSERT_THAT(wait_for_answer(submission), is_committed());
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Errors, ClockCorrectionTest,
                         testing::Values(28'800'000, -28'800'000, 1500, -1500));

/// The parameter is the time within which all clocks step, in milliseconds.
class LeapSecondTest : public SiteClockTest, public testing::WithParamInterface<int> {
 public:
  const Duration max_skew = GetParam() * 1ms;
};

TEST_P(LeapSecondTest, EveryOutcomeIsKnownAndServiceContinues) {
  define_rules();
  run_load(200ms);
  const std::uint64_t leadership_count = get_counter("leaderships");
  const WallTime stepped_at = cluster.get_time() + max_skew;
  insert_leap_second(max_skew);
  run_load(max_skew + 100ms);
  for (const auto* submissions : {&writes, &reads}) {
    for (const Submission& submission : *submissions) {
      const Decision decision = wait_for_answer(submission);
      ASSERT_NE(decision.status, Status::kOutcomeUnknown);
      if (submission.submitted_at > stepped_at + kSamplePeriod) {
        ASSERT_THAT(decision, is_committed());
      }
    }
  }
  run_load(100ms);
  expect_full_service();
  expect_real_time_order();
  EXPECT_EQ(get_counter("leaderships"), leadership_count);
}

// The readings expire before, during and long after the steps.
TEST_P(LeapSecondTest, NoStaleReadingIsUsed) {
  struct Read {
    Submission submission;
    Duration valid_for;
  };
  std::vector<Read> expiring_reads;
  for (int tick = 0; tick < 1000; ++tick) {
    const auto site = static_cast<SiteId>(tick % kSiteCount);
    if (tick == 780) {
      insert_leap_second(max_skew);
    }
    if (tick % 30 == 0 && tick < 4 * 30) {
      submit_sample(static_cast<SiteId>(tick / 30), std::nullopt);
    }
    if (tick % 15 == 0 && tick < 795) {
      submit_sample(site, 0);
    }
    for (SiteId home = 0; home < kSiteCount && tick > 700; ++home) {
      expiring_reads.push_back({submit_read(home, site, 0, 40ms), kValidity});
      expiring_reads.push_back(
          {submit_sql(home, fmt::format("SELECT mw FROM slow_flow WHERE site = {}", site), {40ms}),
           3s});
    }
    run_for(4ms);
  }
  std::map<Status, int> counts;
  for (const auto& [submission, valid_for] : expiring_reads) {
    const Decision decision = wait_for_answer(submission);
    ++counts[decision.status];
    if (decision.status == Status::kCommitted) {
      ASSERT_LT(submission.submitted_at, get_true_sample_time(decision) + valid_for);
    }
  }
  EXPECT_GT(counts[Status::kCommitted], 400);
  EXPECT_GT(counts[Status::kAborted], 400);
  EXPECT_EQ(counts[Status::kOutcomeUnknown], 0);
}

TEST_P(LeapSecondTest, BlockedTransactionsEndByTheirDeadlines) {
  submit_sample(0, 0);
  run_for(kValidity);
  faults.pause_nodes(cluster.list_replicas(3), 2s);
  const Submission waiting = submit_read(0, 0, 0, 200ms);
  const Submission voting = submit_sql(0, "CALL shed_pair(0, 1)", {200ms});
  run_for(10ms);
  insert_leap_second(max_skew);
  EXPECT_THAT(wait_for_answer(waiting), is_aborted(Reason::kStaleReading));
  EXPECT_THAT(wait_for_answer(voting), is_aborted(Reason::kDeadlineMissed));
  EXPECT_EQ(count_locks(0), 0);
}

INSTANTIATE_TEST_SUITE_P(Skews, LeapSecondTest, testing::Values(0, 4, 10, 50));

class ClockCorrectionLayoutTest : public SiteClockTest,
                                  public testing::WithParamInterface<EngineTest::OptionsEditor> {
 public:
  ClockCorrectionLayoutTest() : SiteClockTest(GetParam()) {}
};

TEST_P(ClockCorrectionLayoutTest, ServiceSurvivesASeriesOfSteps) {
  define_rules();
  for (const Duration error : {8h, -8h, 8h}) {
    step_site(0, error, 5ms);
    run_load(1s);
    step_site(0, -error, 5ms);
    run_load(800ms);
    expect_full_service();
    for (int count = 0; count < 3; ++count) {
      insert_leap_second(20ms);
      run_load(300ms);
    }
    for (const Submission& write : writes) {
      ASSERT_NE(wait_for_answer(write).status, Status::kOutcomeUnknown);
    }
  }
  expect_real_time_order();
}

INSTANTIATE_TEST_SUITE_P(Layouts, ClockCorrectionLayoutTest,
                         testing::Values([](ClusterOptions& options) { options.replica_count = 1; },
                                         [](ClusterOptions& options) { options.replica_count = 5; },
                                         [](ClusterOptions& options) {
                                           options.placement = Placement::kNearestSites;
                                         }));

TEST_F(SiteClockTest, OpenTransactionDoesNotCommitAReadingThatExpiresAfterALeapSecond) {
  submit_sample(0, 0);
  run_for(10ms);
  const Submission transaction = begin_transaction(0, {2s});
  ASSERT_TRUE(std::holds_alternative<ResultSet>(
      run_statement(transaction, "SELECT mw FROM flow WHERE site = 0 AND line = 0")));
  insert_leap_second({});
  run_for(kValidity);
  EXPECT_THAT(commit_transaction(transaction), is_aborted(Reason::kStaleReading));
}

TEST_F(SiteClockTest, InheritedFiringDoesNotOutliveItsReadingAfterALeapSecond) {
  define_rule("overload", "WHERE NEW.mw > 0", "shed(3, 0, 1), repeat => 'once'");
  faults.pause_nodes(cluster.list_replicas(3), kValidity + 20ms);
  submit_sample(0, 0);
  run_for(10ms);
  insert_leap_second({});
  fail_over(0);
  run_for(kValidity);
  EXPECT_NE(get_only_outcome("shed").decision.status, Status::kCommitted);
  run_for(1s);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

// The contingency waits for a sample that arrives only after the firing reading has expired.
TEST_F(SiteClockTest, ContingencyDoesNotOutliveItsReadingAfterALeapSecond) {
  define_procedure("read_and_add()",
                   "SELECT mw INTO far_mw FROM slow_flow WHERE site = 0; CALL add_load(0);");
  define_rule("overload", "WHERE NEW.mw > 0",
              "shed(3, 0, 1), contingency => read_and_add(), repeat => 'once'");
  submit_sample(0, std::nullopt);
  run_for(3s);
  faults.pause_nodes(cluster.list_replicas(3), 2s);
  submit_sample(0, 0);
  run_for(10ms);
  insert_leap_second({});
  run_for(kValidity + 100ms);
  submit_sample(0, std::nullopt);
  run_for(1s);
  EXPECT_THAT(get_only_outcome("read_and_add").decision, is_aborted(Reason::kStaleReading));
  EXPECT_EQ(get_load(0, 2), kInitialLoad);
}

TEST_F(SiteClockTest, SampleThatIsDelayedAcrossALeapSecondKeepsItsAge) {
  const Future<PublishResult> first = submit_sample(0, 0);
  clients[0]->wait_for(first);
  faults.pause_nodes(cluster.list_replicas(0), 1200ms);
  submit_sample(0, std::nullopt);
  const WallTime expires_at = cluster.get_time() + 3s;
  insert_leap_second({});
  const std::string query = "SELECT mw FROM slow_flow WHERE site = 0";
  run_until(expires_at - 200ms);
  EXPECT_THAT(run_sql(0, query, {40ms}), is_committed());
  run_until(expires_at);
  EXPECT_THAT(run_sql(0, query, {40ms}), is_aborted(Reason::kStaleReading));
}

TEST_F(SiteClockTest, SampleThatIsPublishedAgainAfterACorrectionIsIgnored) {
  const WallTime sampled_at = cluster.get_time();
  ASSERT_EQ(publish_flow(0, 0, 1).accepted_count, 1);
  faults.step_clocks(cluster.list_replicas(0), 8h, 50ms);
  run_for(100ms);
  EXPECT_EQ(publish_flow(0, 0, 1, cluster.get_time() - sampled_at).ignored_count, 1);
  EXPECT_EQ(publish_flow(0, 0, 2).accepted_count, 1);
}

class SiteRestartTest : public SiteClockTest {
 public:
  SiteRestartTest() {
    EXPECT_EQ(clients[0]->wait_for(submit_sample(0, std::nullopt)).accepted_count, 1);
  }

  void expect_slow_flow(const testing::Matcher<const Decision&>& matcher) {
    for (const SiteId home : {0, 1}) {
      EXPECT_THAT(run_sql(home, "SELECT mw FROM slow_flow WHERE site = 0", {100ms}), matcher);
    }
  }

  void step_during_power_loss(Duration step, Duration downtime) {
    faults.cut_power(cluster.list_replicas(0), downtime);
    for (SiteId site = 0; site < kSiteCount; ++site) {
      step_site(site, step);
    }
    run_for(downtime + 500ms);
  }
};

// The clocks show a downtime of 0.5 s, and are not behind the log.
TEST_F(SiteRestartTest, ReadingExpiresIfTheDowntimeHidesAStep) {
  step_during_power_loss(-3s, 3500ms);
  expect_slow_flow(is_aborted(Reason::kStaleReading));
  fail_over(0);
  run_for(200ms);
  expect_slow_flow(is_aborted(Reason::kStaleReading));
  ASSERT_EQ(clients[0]->wait_for(submit_sample(0, std::nullopt)).accepted_count, 1);
  expect_slow_flow(is_committed());
}

TEST_F(SiteRestartTest, ReadingExpiresIfTheStepIsUnderestimated) {
  step_during_power_loss(-4s, 3500ms);
  expect_slow_flow(is_aborted(Reason::kStaleReading));
}

TEST_F(SiteRestartTest, PendingFiringDoesNotActIfTheDowntimeHidesAStep) {
  define_rule("overload", "WHERE NEW.mw > 0", "shed(2, 0, 1)");
  faults.pause_nodes(cluster.list_replicas(2), 50ms);
  ASSERT_EQ(clients[0]->wait_for(submit_sample(0, 0)).accepted_count, 1);
  step_during_power_loss(-1s, 1s);
  EXPECT_THAT(get_only_outcome("shed").decision, is_aborted(Reason::kStaleReading));
  EXPECT_EQ(get_load(2, 0), kInitialLoad);
}

TEST_F(SiteRestartTest, SampleThatIsPublishedAgainRepeatsOnlyTheAbortedFirings) {
  for (const auto& [name, site, repeat] : {std::tuple("aborted", 2, "until_committed"),
                                           {"aborted_once", 2, "once"},
                                           {"committed", 0, "until_committed"},
                                           {"committed_periodic", 0, "10ms"}}) {
    const int feeder = std::string_view(repeat) == "until_committed" ? 0 : 1;
    define(
        fmt::format("CREATE RULE {} AS ON UPDATE TO slow_flow WHERE NEW.mw < 0 DO ALSO SELECT "
                    "trigger_transaction(shed({}, {}, 1), deadline => '10s', repeat => '{}')",
                    name, site, feeder, repeat));
  }
  run_for(100ms);
  const std::vector<Row> rows{{0, -1.0, cluster.get_time()}};
  const auto publish_sample = [&] {
    clients[0]->run_request<PublishResult>(&ClientCore::publish_readings, "slow_flow", rows);
  };
  faults.pause_nodes(cluster.list_replicas(2), 50ms);
  publish_sample();
  run_for(20ms);
  step_during_power_loss({}, 1s);
  for (const int expected_count : {0, 1, 1}) {
    for (const int feeder : {0, 1}) {
      EXPECT_EQ(get_load(0, feeder), kInitialLoad - 1);
      EXPECT_EQ(get_load(2, feeder), kInitialLoad - expected_count);
    }
    publish_sample();
    run_for(300ms);
  }
}

// The key of `shed_both` has written, so nothing is retryable, and only a newer sample may renew.
TEST_F(SiteRestartTest, SampleThatIsPublishedAgainDoesNotRenewItsEpisode) {
  define_procedure("shed_remote(p_site integer)", "CALL shed(2, 0, 1);");
  define_procedure("shed_both(p_site integer)",
                   "CALL shed(0, 0, 1); PERFORM trigger_transaction(shed_remote(p_site));");
  define_procedure("check_flow(p_site integer)", "PERFORM trigger_transaction(shed_both(p_site));");
  define(R"(CREATE RULE held AS ON UPDATE TO slow_flow DO ALSO
            SELECT trigger_transaction(check_flow(NEW.site), deadline => '10s', hold_off => '5s'))");
  run_for(100ms);
  const std::vector<Row> rows{{0, -1.0, cluster.get_time()}};
  faults.pause_nodes(cluster.list_replicas(2), 50ms);
  clients[0]->run_request<PublishResult>(&ClientCore::publish_readings, "slow_flow", rows);
  run_for(20ms);
  step_during_power_loss({}, 1s);
  ASSERT_EQ(get_load(0, 0), kInitialLoad - 1);
  ASSERT_EQ(get_load(2, 0), kInitialLoad);
  clients[0]->run_request<PublishResult>(&ClientCore::publish_readings, "slow_flow", rows);
  run_for(300ms);
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(SiteRestartTest, ReadingSurvivesARollingRestart) {
  for (Node* node : cluster.list_replicas(0)) {
    faults.cut_power({node}, 50ms);
    run_for(200ms);
  }
  fail_over(0);
  run_for(200ms);
  expect_slow_flow(is_committed());
}

/// The parameter is the site that stores the hold-off of a rule at site 0.
class HoldOffClockTest : public SiteClockTest, public testing::WithParamInterface<int> {
 public:
  static constexpr Duration kHoldOff = 15s;

  HoldOffClockTest() {
    define_rule("overload", "WHERE NEW.mw > 0",
                fmt::format("shed(0, 0, 1), repeat => '10ms', hold_off => '{}ms', "
                            "hold_off_site => {}",
                            kHoldOff / 1ms, GetParam()));
  }

  void step_all_sites(Duration step) {
    for (SiteId site = 0; site < kSiteCount; ++site) {
      step_site(site, step);
    }
  }

  /// Publishes a sample every 100 ms. Returns the number of committed actions at `end_time`.
  std::int64_t run_overload_until(WallTime end_time) {
    while (cluster.get_time() < end_time) {
      submit_sample(0, 0);
      run_for(100ms);
    }
    return kInitialLoad - get_load(0, 0);
  }

  void expect_hold_off_since(WallTime started_at) {
    EXPECT_EQ(run_overload_until(started_at + kHoldOff - 200ms), 1);
    EXPECT_EQ(run_overload_until(started_at + kHoldOff + 300ms), 2);
  }
};

TEST_P(HoldOffClockTest, LastsItsDurationAcrossABackwardStep) {
  const WallTime started_at = cluster.get_time();
  ASSERT_EQ(run_overload_until(started_at + 300ms), 1);
  step_all_sites(-10s);
  expect_hold_off_since(started_at);
}

TEST_P(HoldOffClockTest, BackupGetsItsEndInPresentSiteTime) {
  constexpr std::size_t kEndsAtColumn = 4;
  const WallTime started_at = cluster.get_time();
  ASSERT_EQ(run_overload_until(started_at + 300ms), 1);
  step_all_sites(8h);
  run_for(1s);
  const auto page = clients[0]->run_request<Result<ScanPage>>(
      &client::ClientCore::scan_table,
      ScanRequest{static_cast<SiteId>(GetParam()), "firmdb_hold_offs"});
  const auto ends_at = std::get<WallTime>(std::get<ScanPage>(page).rows.at(0).at(kEndsAtColumn));
  EXPECT_LT(std::chrono::abs(ends_at - (started_at + 8h + kHoldOff)), 200ms);
}

TEST_P(HoldOffClockTest, LastsItsDurationAcrossForwardSteps) {
  const WallTime started_at = cluster.get_time();
  for (const Duration step : {Duration(1s), Duration(8h)}) {
    ASSERT_EQ(run_overload_until(cluster.get_time() + 300ms), 1);
    step_all_sites(step);
  }
  expect_hold_off_since(started_at);
}

TEST_P(HoldOffClockTest, LastsItsDurationIfOnlyFollowersSeeAForwardStep) {
  const WallTime started_at = cluster.get_time();
  ASSERT_EQ(run_overload_until(started_at + 300ms), 1);
  fail_over(static_cast<SiteId>(GetParam()));
  step_all_sites(1s);
  expect_hold_off_since(started_at);
}

TEST_P(HoldOffClockTest, LastsItsDurationIfNoReplicaSeesABackwardStep) {
  const WallTime started_at = cluster.get_time();
  ASSERT_EQ(run_overload_until(started_at + 300ms), 1);
  faults.cut_power(cluster.list_replicas(static_cast<SiteId>(GetParam())), 10ms);
  step_all_sites(-10s);
  EXPECT_EQ(run_overload_until(started_at + kHoldOff - 200ms), 1);
  // The time from the last log entry to the election is unknown, and does not count.
  EXPECT_EQ(run_overload_until(started_at + kHoldOff + 400ms), 2);
}

TEST_P(HoldOffClockTest, LastsItsDurationIfACorrectionOfTheRuleSiteInterruptsItsFiring) {
  faults.step_clocks(cluster.list_replicas(0), 100ms, 205ms);
  run_for(200ms);
  const WallTime started_at = cluster.get_time();
  faults.pause_nodes(cluster.list_replicas(static_cast<SiteId>(GetParam())), 10ms);
  submit_sample(0, 0);
  run_until(started_at + kHoldOff - 20ms);
  EXPECT_EQ(run_overload_until(started_at + kHoldOff), 1);
  EXPECT_EQ(run_overload_until(started_at + kHoldOff + 300ms), 2);
}

TEST_P(HoldOffClockTest, LastsItsDurationIfItStartedWhileTheClocksWereAhead) {
  step_all_sites(8h);
  run_for(500ms);
  const WallTime started_at = cluster.get_time();
  ASSERT_EQ(run_overload_until(started_at + 300ms), 1);
  step_all_sites(-8h);
  run_for(500ms);
  faults.cut_power(cluster.list_replicas(static_cast<SiteId>(GetParam())), 50ms);
  expect_hold_off_since(started_at);
}

TEST_P(HoldOffClockTest, LastsItsDurationIfTheStepInterruptsItsFiring) {
  const WallTime started_at = cluster.get_time();
  faults.pause_nodes(cluster.list_replicas(static_cast<SiteId>(GetParam())), 10ms);
  submit_sample(0, 0);
  run_for(5ms);
  step_all_sites(-10s);
  expect_hold_off_since(started_at);
}

TEST_P(HoldOffClockTest, LastsItsDurationIfAStepIsCorrectedMeanwhile) {
  const WallTime started_at = cluster.get_time();
  ASSERT_EQ(run_overload_until(started_at + 300ms), 1);
  for (const Duration step : {8h, -8h, -8h, 8h}) {
    step_all_sites(step);
    run_for(500ms);
  }
  expect_hold_off_since(started_at);
}

TEST_P(HoldOffClockTest, LastsItsDurationIfItStartsAfterABackwardStep) {
  step_all_sites(-10s);
  run_for(500ms);
  expect_hold_off_since(cluster.get_time());
}

INSTANTIATE_TEST_SUITE_P(Sites, HoldOffClockTest, testing::Values(0, 2));

class SingleReplicaClockTest : public SiteClockTest {
 public:
  SingleReplicaClockTest()
      : SiteClockTest([](ClusterOptions& options) { options.replica_count = 1; }) {}

  /// Submits a write to site 0 during a power loss, in which its clock steps by `step`.
  void expect_resolution_after_unobserved_step(Duration step, Duration downtime) {
    faults.cut_power(cluster.list_replicas(0), downtime);
    run_for(downtime - 500ms);
    const Submission write = submit_call(0, "add_load", {0}, {100ms});
    step_site(0, step);
    run_for(2s);
    EXPECT_THAT(fetch_outcome(write.id).decision, is_aborted(Reason::kNoEffect));
    EXPECT_THAT(run_sql(0, "CALL add_load(0)"), is_committed());
    EXPECT_EQ(get_load(0, 2), kInitialLoad + 1);
  }
};

TEST_F(SingleReplicaClockTest, OutcomeResolvesIfTheReplicaIsDownDuringTheCorrection) {
  step_site(0, 8h);
  run_for(1s);
  expect_resolution_after_unobserved_step(-8h, 1s);
}

TEST_F(SingleReplicaClockTest, OutcomeResolvesIfTheDowntimeExceedsTheMargin) {
  step_site(0, 8h);
  run_for(1s);
  expect_resolution_after_unobserved_step(-8h, 150s);
}

// The client has a clock sample from after the forward step, but the log has no entry from then.
TEST_F(SingleReplicaClockTest, OutcomeResolvesIfTheWrongTimeWasNeverLogged) {
  faults.slow_disks(cluster.list_replicas(0), 400ms, 300ms);
  step_site(0, 8h);
  run_for(200ms);
  expect_resolution_after_unobserved_step(-8h, 1s);
}

// The id's deadline is then as plausible as that of a transaction with a timeout of 10 s.
TEST_F(SingleReplicaClockTest, OutcomeResolvesIfASmallStepWasNeverLogged) {
  faults.slow_disks(cluster.list_replicas(0), 400ms, 300ms);
  step_site(0, 10s);
  run_for(200ms);
  expect_resolution_after_unobserved_step(-10s, 1s);
}

TEST_F(SingleReplicaClockTest, OutcomeResolvesIfTheDowntimeExceedsTheStep) {
  expect_resolution_after_unobserved_step(-10s, 12s);
}

TEST_F(SingleReplicaClockTest, GetOutcomeFencesAnIdWhoseDeadlineIsHoursAhead) {
  TransactionId id = submit_call(0, "add_load", {0}, {100ms}).id;
  id.sequence += Duration(8h).count();
  const auto result = clients[1]->run_request<Result<Outcome>>(&ClientCore::get_outcome, id);
  EXPECT_THAT(std::get<Outcome>(result).decision, is_aborted(Reason::kNoEffect));
}

TEST_F(SingleReplicaClockTest, GetOutcomeDoesNotFenceAnOpenTransactionOfAnyClient) {
  const Submission transaction = begin_transaction(0, {5s});
  for (const SiteId site : {0, 1}) {
    const auto result =
        clients[site]->run_request<Result<Outcome>>(&ClientCore::get_outcome, transaction.id);
    EXPECT_EQ(std::get<Outcome>(result).decision.error.reason, Reason::kInProgress);
  }
  run_statement(transaction, "CALL add_load(0)");
  EXPECT_THAT(commit_transaction(transaction), is_committed());
}

TEST_F(SingleReplicaClockTest, DuplicateSampleReplacesNothingAfterABackwardStep) {
  const WallTime sampled_at = cluster.get_time();
  const std::vector<Row> rows{{0, 0, 1.0, sampled_at - 1ms}, {0, 0, 2.0, sampled_at}};
  const auto submit_rows = [&] {
    return clients[0]->start_request<PublishResult>(&ClientCore::publish_readings, "flow", rows);
  };
  ASSERT_EQ(clients[0]->wait_for(submit_rows()).accepted_count, 2);
  faults.step_clocks(cluster.list_replicas(0), -1s, 20ms);
  run_for(100ms);
  const auto duplicates = submit_rows();
  faults.pause_nodes(cluster.list_replicas(0), 1ms);
  run_for(500us);
  faults.step_clocks(cluster.list_replicas(0), -8h, 20ms);
  EXPECT_EQ(clients[0]->wait_for(duplicates).accepted_count, 0);
}

TEST_F(SiteClockTest, DefinitionsApplyIfTheClientHasNotSampledAForwardStep) {
  for (SiteId site = 0; site < kSiteCount; ++site) {
    step_site(site, 8h);
  }
  define_procedure("added_after_step()", "");
  EXPECT_THAT(run_sql(0, "CALL added_after_step()"), is_committed());
}

TEST_F(SiteClockTest, LeapSecondDoesNotRepeatTheFiringOfALongerTimer) {
  define(R"(
    CREATE RULE slow AS ON UPDATE TO firmdb_timer WHERE NEW.site = 0 DO ALSO
    SELECT trigger_transaction(note(NEW.site), repeat => '5s');
    CREATE RULE fast AS ON UPDATE TO firmdb_timer WHERE NEW.site = 0 DO ALSO
    SELECT trigger_transaction(tick(NEW.site), repeat => '100ms');)");
  run_for(10s - (cluster.get_time().time_since_epoch() % 5s) + 5ms);
  const std::size_t note_count = count_commits("note");
  insert_leap_second({});
  run_for(5500ms);
  EXPECT_EQ(count_commits("note"), note_count);
  run_for(600ms);
  EXPECT_EQ(count_commits("note"), note_count + 1);
}

}  // namespace
}  // namespace firmdb::sim
