// The shedding benchmark's workload, in simulated time.
#include "bench/shedding/shed_history.h"
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using bench::ShedOptions;
using client::ClientCore;

void use_shed_network(ClusterOptions& options) {
  const auto to_duration = [](double time_ms) {
    return std::chrono::round<Duration>(time_ms * 1ms);
  };
  const NetworkModel network = bench::make_shed_network();
  options.site_count = bench::kShedSiteCount;
  options.max_clock_offset = 500us;
  options.links.mean_jitter = to_duration(network.jitter_mean_ms);
  for (const auto& row : network.rtt_ms) {
    std::ranges::transform(row, std::back_inserter(options.links.round_trips.emplace_back()),
                           to_duration);
  }
}

class LiveShedTest : public EngineTest {
 public:
  LiveShedTest() : EngineTest(use_shed_network) {}

  bench::ShedHistory run_workload(const ShedOptions& options) {
    define(bench::make_shed_definitions(options));
    for (const std::string& statement : bench::list_shed_inserts()) {
      query_rows(0, statement);
    }
    std::vector<Submission> checks;
    for (bench::ShedSchedule schedule(options, cluster.get_time());
         !schedule.is_finished(cluster.get_time()); run_for(1ms)) {
      const auto actions = schedule.take_actions(cluster.get_time());
      for (SiteId site = 0; site < bench::kShedSiteCount; ++site) {
        publish_rows(site, "feeder_load", actions.at(site).loads);
        publish_rows(site, "shed_request", actions.at(site).requests);
        if (actions.at(site).runs_check) {
          checks.push_back(submit_sql(site, bench::kCheckQuery, bench::kCheckOptions));
        }
      }
    }
    bench::ShedHistory history;
    for (const Submission& check : checks) {
      history.checks.push_back({wait_for_answer(check), check.get_latency()});
    }
    for (const Subscription& subscription : subscriptions) {
      for (const auto& streamed : subscription.outcomes.entries) {
        if (!streamed.record.info.rule.empty()) {
          history.firings.push_back(
              {streamed.record, streamed.received_at - streamed.record.info.event_time});
        }
      }
    }
    return history;
  }

  void expect_commits(const ShedOptions& options, Duration max_latency) {
    const bench::ShedHistory history = run_workload(options);
    EXPECT_THAT(bench::check_shed_history(options, history), testing::IsEmpty());
    for (const auto& [name, summary] : {std::pair("firings", bench::summarize_firings(history)),
                                        std::pair("checks", bench::summarize_checks(history))}) {
      RecordProperty(name, format_value(summary));
      EXPECT_EQ(summary.commit_count, summary.count) << name;
      EXPECT_LT(summary.maximum, max_latency) << name;
    }
    RecordProperty("late_lock_grants", std::to_string(get_counter("late_lock_grants")));
  }

 private:
  void publish_rows(SiteId site, const std::string& table, const std::vector<Row>& rows) {
    if (!rows.empty()) {
      clients[site]->start_request<PublishResult>(&ClientCore::publish_readings, table, rows);
    }
  }
};

TEST_F(LiveShedTest, CommitsWithSensorsAt60Hz) { expect_commits({.firing_count = 40}, 100ms); }

TEST_F(LiveShedTest, CommitsWithUnsynchronizedMeters) {
  expect_commits({.sensor_hz = 1, .firing_count = 40}, 100ms);
}

TEST_F(LiveShedTest, CommitsWritesOfBreakersThatItHasNotRead) {
  expect_commits({.firing_count = 40, .has_blind_writes = true}, 100ms);
}

TEST_F(LiveShedTest, OverloadedBreakersCommitNearTheirCapacity) {
  // One commit holds the breakers for about 55 ms.
  const ShedOptions options{.check_hz = 20, .firing_count = 180, .firing_hz = 60};
  const bench::ShedHistory history = run_workload(options);
  EXPECT_THAT(bench::check_shed_history(options, history), testing::IsEmpty());
  RecordProperty("firings", format_value(bench::summarize_firings(history)));
  EXPECT_GT(bench::summarize_firings(history).commit_count, 40);
}

TEST_F(LiveShedTest, CheckerFindsAWrongOrderAWrongSampleAndAMissingOutcome) {
  const ShedOptions options{.firing_count = 3};
  const bench::ShedHistory history = run_workload(options);
  const auto list_violations = [&](auto edit_history) {
    bench::ShedHistory edited = history;
    edit_history(edited.firings);
    return bench::check_shed_history(options, edited);
  };
  const auto has_violation = [](const char* text) {
    return testing::Contains(testing::HasSubstr(text));
  };
  // A check in the next 40 ms has seen the breakers open.
  const auto delay_commit = [](auto& firings) {
    Timestamp& timestamp = firings.front().record.decision.timestamp;
    timestamp = Timestamp{fmt::underlying(timestamp) + 40'000'000};
  };
  EXPECT_THAT(list_violations(delay_commit), has_violation("returned other breakers"));
  const auto use_future_sample = [](auto& firings) {
    Decision& decision = firings.front().record.decision;
    decision.readings.front().version = Timestamp{fmt::underlying(decision.timestamp) + 1};
  };
  EXPECT_THAT(list_violations(use_future_sample), has_violation("replaced sample"));
  EXPECT_THAT(list_violations([](auto& firings) { firings.pop_back(); }),
              has_violation("2 of 3 firings"));
}

}  // namespace
}  // namespace firmdb::sim
