// An input of a rule is exact or unknown: docs/signals.md.
#include <random>

#include "sim/model/window_model.h"
#include "tests/engine/input_rule_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

constexpr Duration kFlowValidity = 2s;

class ExactInputTest : public InputRuleTest {
 public:
  using InputRuleTest::InputRuleTest;

  /// Each sample arrives `lag` after its time.
  void feed_flows(const Series& series, Duration lag = {}) {
    for (const double mw : series) {
      publish_rows(0, "tie_flow", {{0, 1, mw, cluster.get_time() - lag}});
      run_for(kSamplePeriod);
    }
  }

  void set_rule_enabled(bool is_enabled) {
    define(fmt::format("ALTER TABLE tie_flow {} RULE trip;", is_enabled ? "ENABLE" : "DISABLE"));
    run_for(100ms);
  }

  /// Defines a rule that passes `window` to record_value() at each sample at which it is known.
  void record_window(std::string_view window) {
    define_procedure("record_value(value float8)", "");
    define_rule(fmt::format("{} < 1e30", window),
                fmt::format("record_value({}), repeat => '1us'", window));
  }

  /// By sample time.
  [[nodiscard]] std::map<WallTime, double> list_recorded_values() const {
    std::map<WallTime, double> values;
    for (const Outcome& outcome : list_outcomes("record_value")) {
      if (!outcome.info.arguments.empty()) {
        values[outcome.firing_reading->sampled_at] = std::get<double>(outcome.info.arguments[0]);
      }
    }
    return values;
  }
};

class WindowModelTest : public ExactInputTest, public testing::WithParamInterface<int> {};

TEST_P(WindowModelTest, EqualsTheModelWithErrorsGapsFailoversAndADisabledRule) {
  constexpr Duration kLength = 200ms;
  record_window(
      fmt::format("{}(1000 / NEW.mw, '200ms')", program::kWindowFunctionNames.at(GetParam())));
  std::mt19937 random(GetParam());
  std::vector<TimedValue> values;
  std::map<WallTime, double> expected;
  const auto publish_sample = [&](bool is_enabled) {
    const WallTime time = cluster.get_time();
    const bool is_missing = random() % 20 == 0;
    const double mw = random() % 40 == 0 ? 0 : static_cast<double>(1 + (random() % 1000));
    clients[0]->run_request<PublishResult>(
        &client::ClientCore::publish_readings, "tie_flow",
        std::vector<Row>{{0, 1, is_missing ? kMissing : mw, time}});
    if (!is_missing) {
      values.push_back({time, mw != 0 ? 1000 / mw : 0, mw == 0});
      const auto function = static_cast<program::WindowFunction>(GetParam());
      if (const auto value = compute_window(function, values, time, kLength, kFlowValidity);
          value && is_enabled) {
        expected[time] = *value;
      }
    }
    run_for(kSamplePeriod);
  };
  for (int burst = 0; burst < 40; ++burst) {
    for (std::size_t count = random() % 40; count > 0; --count) {
      publish_sample(true);
    }
    if (burst % 8 == 3) {
      fail_over(0);
      run_for(100ms);
    } else if (burst % 8 == 7) {
      set_rule_enabled(false);
      publish_sample(false);
      run_for(kFlowValidity + 2s);
      set_rule_enabled(true);
    } else {
      run_for(std::array{100ms, 190ms, 300ms, 2100ms}.at(random() % 4));
    }
  }
  const std::map<WallTime, double> recorded = list_recorded_values();
  ASSERT_THAT(expected, SizeIs(testing::Gt(200)));
  ASSERT_EQ(recorded.size(), expected.size());
  for (const auto& [time, value] : expected) {
    ASSERT_TRUE(recorded.contains(time));
    ASSERT_NEAR(recorded.at(time), value, 1e-9 * (1e3 + std::abs(value)));
  }
}

INSTANTIATE_TEST_SUITE_P(Functions, WindowModelTest, testing::Range(0, 5));

TEST_F(ExactInputTest, WindowIsUnknownUntilAFailedSampleHasLeft) {
  define_rule("window_max(1000 / NEW.mw, '200ms') < 10");
  feed_flows(make_series({{20, 1}, {15, 0}, {12, 500}}));
  EXPECT_EQ(get_shed_mw(), 0);
  feed_flows({500, 500});
  EXPECT_EQ(get_shed_mw(), 50);
  EXPECT_THAT(list_results(Reason::kDataError), SizeIs(1));
}

TEST_F(ExactInputTest, SlopeIsUnknownUntilItsSamplesSpanEnoughOfItsLength) {
  define_rule("window_slope(NEW.mw, '250ms') < -1");
  feed_flows(make_series({{20, 60}}));
  run_for(300ms);
  feed_flows({60.01, 59.99, 60.01, 59.99, 60.01, 59.99, 60.01, 59.99});
  EXPECT_EQ(get_shed_mw(), 0);
  EXPECT_THAT(list_results(Reason::kStaleReading), SizeIs(1));
  feed_flows({59.8, 59.6, 59.4});
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(ExactInputTest, UnknownResetWindowIsReported) {
  define_rule("NEW.mw > 1000", "shed_block(0, 50), reset_when => window_slope(NEW.mw, '10ms') < 1");
  publish_flows({1100, 0, 0, 0});
  const std::vector<Outcome> reports = list_results(Reason::kStaleReading);
  ASSERT_THAT(reports, SizeIs(1));
  EXPECT_THAT(reports[0].decision.error.message, HasSubstr("window_slope"));
}

TEST_F(ExactInputTest, WindowFollowsItsSamplesWhileTheSitesClockIsBehind) {
  record_window("window_slope(NEW.mw, '300ms')");
  const WallTime start_time = cluster.get_time();
  for (int index = 0; index < 200; ++index) {
    if (index == 40) {
      faults.step_clocks(cluster.list_replicas(0), -50ms, 1500ms);
    }
    // The samples are late, so that they are never ahead of the site's clock.
    feed_flows({std::chrono::duration<double>(cluster.get_time() - start_time).count()}, 60ms);
  }
  const std::map<WallTime, double> slopes = list_recorded_values();
  EXPECT_THAT(slopes, SizeIs(testing::Gt(170)));
  EXPECT_THAT(slopes, testing::Each(testing::Pair(testing::_, testing::DoubleNear(1, 1e-9))));
}

TEST_F(ExactInputTest, DisabledRuleKeepsTheOldSample) {
  define_rule("OLD.mw > 0 AND NEW.mw = 0");
  publish_flows({700});
  set_rule_enabled(false);
  run_for(6s);
  set_rule_enabled(true);
  publish_flows({0});
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(ExactInputTest, SampleThatWasReleasedWithoutItsValuesIsNoOldSample) {
  publish_rows(0, "tie_flow", {{0, 1, 700.0, cluster.get_time()}, {0, 2, 1.0, cluster.get_time()}});
  run_for(6s);
  define_rule("OLD.sampled_at IS NOT NULL AND NEW.mw IS DISTINCT FROM OLD.mw");
  for (const double mw : {kMissing, 1.0}) {
    publish_rows(0, "tie_flow", {{0, 2, mw, cluster.get_time()}});
    run_for(kSamplePeriod);
  }
  publish_flows({700});
  EXPECT_EQ(get_shed_mw(), 0);
  publish_flows({0});
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(ExactInputTest, LastKnownFailsForLostValuesAfterAMissingSample) {
  publish_flows({700});
  run_for(6s);
  define("ALTER TABLE tie_flow ADD COLUMN mvar float8 DEFAULT 1;");
  define("ALTER TABLE tie_flow SET (history = '10s');");
  publish_rows(0, "tie_flow", {{0, 1, kMissing, cluster.get_time(), 2.0}});
  run_for(100ms);
  EXPECT_THAT(run_sql(0, "SELECT mw FROM tie_flow WHERE site = 0 AND last_known(sampled_at)"),
              is_aborted(Reason::kStaleReading));
}

TEST_F(ExactInputTest, SettingFollowsAnUndecidedWriteOfAnotherColumn) {
  query_rows(3, "INSERT INTO line_setting VALUES (3, 1, 1000, 1, 1)");
  define_rule(
      "NEW.mw > (SELECT pickup_mw FROM line_setting WHERE site = NEW.site AND line = NEW.line)");
  faults.pause_nodes(cluster.list_replicas(3), 2s);
  submit_sql(1, "UPDATE line_setting SET time_dial = 2 WHERE site IN (0, 3) AND line = 1", {3s});
  run_for(50ms);
  query_rows(0, "UPDATE line_setting SET pickup_mw = 800 WHERE site = 0 AND line = 1");
  publish_flows({900});
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(ExactInputTest, BreakerFailureSchemeJudgesALateFeedByItsSampleTimes) {
  define_example("breaker_failure");
  const auto run_fault = [&](int sample_count) {
    feed_flows(make_series({{sample_count, 4000}, {60, 0}}), 200ms);
    return query_rows(0, "SELECT is_open, is_backup_open FROM breaker WHERE site = 0");
  };
  EXPECT_THAT(run_fault(4), ElementsAre(Row{true, false}));
  EXPECT_THAT(run_fault(9), ElementsAre(Row{true, false}));
  EXPECT_THAT(run_fault(10), ElementsAre(Row{true, true}));
}

class ShardedInputTest : public ExactInputTest {
 public:
  ShardedInputTest()
      : ExactInputTest([](ClusterOptions& options) { options.shard_counts = {3, 2}; }) {
    define(R"(
        CREATE TABLE line (site int, id int, mw bigint, sampled_at timestamptz, PRIMARY KEY (site, id))
          WITH (site_column = site, shard_column = id, shard_range_size = 1,
                time_column = sampled_at, valid_for = '5s');
        CREATE TABLE pickup (site int, id int, mw bigint, PRIMARY KEY (site, id))
          WITH (site_column = site, shard_column = id, shard_range_size = 1);
        CREATE PROCEDURE record_pair(a bigint, b bigint) LANGUAGE plpgsql AS $$ BEGIN END $$;)");
    query_rows(0, "INSERT INTO pickup VALUES (0, 0, 0), (0, 1, 0), (0, 2, 0)");
  }

  void publish_line(std::int64_t id, std::int64_t mw) {
    publish_rows(0, "line", {{0, id, mw, cluster.get_time()}});
  }
};

TEST_F(ShardedInputTest, EachLookupEqualsTheLatestAcknowledgedWrite) {
  define(R"(CREATE RULE compare AS ON UPDATE TO line DO ALSO SELECT trigger_transaction(
      record_pair(NEW.mw, (SELECT mw FROM pickup WHERE site = NEW.site AND id = NEW.id)),
      repeat => '1us');)");
  run_for(100ms);
  std::mt19937 random(1);
  constexpr std::int64_t kWriteCount = 120;
  for (std::int64_t mw = 1; mw <= kWriteCount; ++mw) {
    const std::int64_t id = mw % 3;
    const auto home = static_cast<SiteId>(random() % 2);
    const auto home_shard = static_cast<ShardIndex>(random() % 2);
    const Submission write = submit_sql(
        home, fmt::format("UPDATE pickup SET mw = {} WHERE site = 0 AND id = {}", mw, id),
        {.timeout = 2s, .home_shard = home_shard});
    if (mw % 4 == 0) {
      run_for(Duration(random() % (home == 0 ? 4'000 : 25'000)));
      faults.kill_nodes({cluster.find_leader(home, home_shard)}, 50ms);
    }
    if (wait_for_answer(write).status == Status::kCommitted) {
      publish_line(id, mw);
    }
    run_for(mw % 4 == 0 ? 500ms : 20ms);
  }
  const std::vector<Outcome> outcomes = list_outcomes("record_pair");
  EXPECT_THAT(outcomes, SizeIs(kWriteCount));
  for (const Outcome& outcome : outcomes) {
    EXPECT_EQ(outcome.info.arguments.at(0), outcome.info.arguments.at(1));
  }
}

TEST_F(ShardedInputTest, SampleAfterAnAcknowledgedRetirementIsAFirstSample) {
  define(R"(CREATE RULE overload AS ON UPDATE TO line WHERE NEW.mw > 1000
      DO ALSO SELECT trigger_transaction(record_pair(NEW.mw, OLD.mw), repeat => 'once');)");
  run_for(100ms);
  publish_line(1, 1100);
  for (const SiteId home : {0, 1, 2}) {
    run_for(100ms);
    EXPECT_THAT(run_sql(home, "DELETE FROM line WHERE site = 0 AND id = 1", {.home_shard = 0}),
                is_committed());
    publish_line(1, 1100);
  }
  run_for(100ms);
  const std::vector<Outcome> outcomes = list_outcomes("record_pair");
  EXPECT_THAT(outcomes, SizeIs(4));
  for (const Outcome& outcome : outcomes) {
    EXPECT_EQ(outcome.info.arguments.at(1), Value());
  }
}

TEST_F(ShardedInputTest, SettingsWriterIsAnsweredByItsDeadlineIfTheRowsSiteIsLost) {
  define(R"(CREATE RULE compare AS ON UPDATE TO line
      WHERE NEW.mw > (SELECT mw FROM pickup WHERE site = NEW.site AND id = NEW.id)
      DO ALSO SELECT trigger_transaction(record_pair(0, 0));)");
  run_for(100ms);
  const Submission write =
      submit_sql(2, "UPDATE pickup SET mw = 1 WHERE site = 0 AND id = 0", {1s});
  run_until_sent<site::YesVote>(0);
  run_for(1ms);
  faults.kill_nodes(cluster.list_replicas(0), 5s);
  EXPECT_THAT(wait_for_answer(write), is_committed());
  EXPECT_LE(write.get_latency(), 1s + kRoundTrip);
}

}  // namespace
}  // namespace firmdb::sim
