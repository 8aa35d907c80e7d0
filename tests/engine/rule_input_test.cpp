// Windows and settings in rules: docs/signals.md.
#include "tests/engine/input_rule_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::string_view kPickupMw =
    "(SELECT pickup_mw FROM line_setting WHERE site = NEW.site AND line = NEW.line)";

class RuleInputTest : public InputRuleTest {
 public:
  using InputRuleTest::InputRuleTest;

  /// Unlike publish_flows(), it leaves no pause.
  void feed_flows(const Series& series, std::int64_t line = 1) {
    for (const double mw : series) {
      publish_rows(0, "tie_flow", {{0, line, mw, cluster.get_time()}});
      run_for(kSamplePeriod);
    }
  }

  std::vector<std::string> list_messages(Reason reason) {
    run_for(30ms);
    std::vector<std::string> messages;
    for (const Outcome& outcome : list_results(reason)) {
      messages.push_back(outcome.decision.error.message);
    }
    return messages;
  }

  double get_window_bytes() {
    const std::vector<protocol::Metric> metrics = get_leader(0).get_shard().get_status().metrics;
    return std::ranges::find(metrics, "firmdb_window_memory_bytes", &protocol::Metric::name)->value;
  }
};

TEST_F(RuleInputTest, WindowThatIsNotFullNeitherFiresNorReports) {
  define_rule("least(coalesce(window_avg(NEW.mw, '100ms'), 0), 500) < 100");
  feed_flows(make_series({{6, 10}}));
  EXPECT_THAT(list_outcomes("shed_block"), IsEmpty());
  publish_flows({10});
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(RuleInputTest, OtherOperandDecidesWhileAWindowIsUnknown) {
  define_rule("window_avg(NEW.mw, '10s') > 1000 OR NEW.mw > 2000");
  publish_flows({1500, 2500});
  EXPECT_EQ(get_shed_mw(), 50);
  define_rule("NOT (window_avg(NEW.mw, '10s') < 1000 OR NEW.mw < 2000)");
  publish_flows({0});
  define_rule("NEW.mw > 2000");
  publish_flows({2500});
  EXPECT_EQ(get_shed_mw(), 100);
}

TEST_F(RuleInputTest, UnknownWindowIsNullInArgumentsAndOptions) {
  define_rule("NEW.mw > 1000", R"(shed_block(0, coalesce(window_avg(NEW.mw, '10s'), 70)::bigint),
      criticality => CASE WHEN window_avg(NEW.mw, '10s') > 2000 THEN 15 ELSE 14 END,
      hold_off => '1s', hold_off_site => coalesce(window_min(NEW.site, '10s'), 0)::integer)");
  publish_flows({1100});
  EXPECT_EQ(get_shed_mw(), 70);
  EXPECT_EQ(get_only_outcome("shed_block").info.criticality, 14);
}

TEST_F(RuleInputTest, GapIsReportedOnceAndEndsNoEpisode) {
  define_rule("window_min(NEW.mw, '100ms') > 1000");
  feed_flows(make_series({{8, 1100}}));
  // The site releases the sensor in the second gap.
  for (const Duration gap : {2s, 5s}) {
    run_for(gap);
    feed_flows(make_series({{10, 1100}}));
  }
  EXPECT_EQ(get_shed_mw(), 50);
  const std::string message =
      "window_min over 00:00:00.1 is unknown: its samples have a gap longer than valid_for";
  EXPECT_THAT(list_messages(Reason::kStaleReading), ElementsAre(message, message));
  publish_flows(make_series({{1, 0}, {7, 1100}}));
  EXPECT_EQ(get_shed_mw(), 100);
}

TEST_F(RuleInputTest, GapRestartsThePickupDelay) {
  define_rule("window_min(NEW.mw, '50ms') > 1000", "shed_block(0, 50), pickup_delay => '100ms'");
  feed_flows(make_series({{6, 1100}}));
  run_for(2s);
  feed_flows(make_series({{9, 1100}}));
  EXPECT_THAT(list_results(Reason::kNone), IsEmpty());
  publish_flows({1100});
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(RuleInputTest, MissingDataIsSkippedUntilItIsAGap) {
  define_rule("window_avg(NEW.mw, '100ms') = 1100");
  feed_flows(make_series({{3, 1100}, {3, kMissing}, {1, 1100}, {125, kMissing}, {1, 1100}}));
  EXPECT_EQ(get_shed_mw(), 50);
  EXPECT_THAT(list_messages(Reason::kStaleReading), ElementsAre(HasSubstr("gap")));
}

TEST_F(RuleInputTest, WindowThatCanNeverBeKnownIsReported) {
  define_rule("window_slope(NEW.mw, '10ms') > 1");
  feed_flows(make_series({{5, 1}}));
  define_rule("window_max(NEW.mw, '10ms') > 1");
  feed_flows({0});
  define_rule("window_max(1 / NEW.mw, '10ms') > 1");
  feed_flows({0, 0});
  EXPECT_THAT(list_messages(Reason::kStaleReading), ElementsAre(HasSubstr("too few samples")));
  EXPECT_THAT(list_messages(Reason::kDataError), ElementsAre(HasSubstr("division by zero")));
}

TEST_F(RuleInputTest, BacklogKeepsEverySampleOfAWindow) {
  define_rule("window_max(NEW.mw, '100ms') > 1000");
  feed_flows(make_series({{8, 0}}));
  const WallTime now = cluster.get_time();
  std::vector<Row> rows;
  for (int line = 2; line < 700; ++line) {
    rows.push_back({0, line, 0.0, now});
  }
  rows.insert(rows.end(), {{0, 1, 0.0, now - 2ms}, {0, 1, 1100.0, now - 1ms}, {0, 1, 0.0, now}});
  publish_rows(0, "tie_flow", rows);
  run_for(100ms);
  EXPECT_EQ(get_only_outcome("shed_block").info.event_time, now - 1ms);
}

TEST_F(RuleInputTest, SkippedFiringsOfAStormHideNoWindow) {
  define_procedure("note(line integer)", "UPDATE load_relief SET shed_mw = line WHERE site = 1;");
  define(
      "CREATE RULE storm AS ON UPDATE TO tie_flow WHERE NEW.mw > 0 DO ALSO SELECT "
      "trigger_transaction(note(NEW.line), criticality => 1, deadline => '20ms', repeat => "
      "'1us');");
  define_rule("window_avg(NEW.mw, '10ms') > 1000", "shed_block(0, 50), criticality => 15");
  constexpr int kLineCount = 4000;
  faults.slow_cpus(cluster.list_replicas(0), 10us, 10s);
  for (int frame = 0; frame < 8; ++frame) {
    std::vector<Row> rows;
    for (int line = 1; line <= kLineCount; ++line) {
      rows.push_back(
          {0, line, frame == 5 && line % 1000 == 500 ? 1100.0 : 1.0, cluster.get_time()});
    }
    publish_rows(0, "tie_flow", rows);
    run_for(kSamplePeriod);
  }
  run_for(1s);
  EXPECT_GT(get_counter("skipped_firings"), kLineCount);
  EXPECT_EQ(get_shed_mw(), 4 * 50);
}

TEST_F(RuleInputTest, WindowSurvivesDefinitionsFailoversAndARestartOfItsSite) {
  define_rule("window_integral(NEW.mw, '20s') > 1e9");
  for (int step = 0; step < 100; ++step) {
    feed_flows({100});
    run_for(200ms);
    if (step == 50) {
      define("ALTER TABLE tie_flow ADD COLUMN mvar float8;");
    } else if (step == 70) {
      faults.kill_nodes(cluster.list_replicas(0), 50ms);
    } else if (step % 20 == 19) {
      fail_over(0);
    }
  }
  define_rule("round(window_integral(NEW.mw, '20s')) = 2000");
  publish_flows({100});
  EXPECT_THAT(get_only_outcome("shed_block").decision, is_committed());
}

TEST_F(RuleInputTest, RetiredSensorStartsAnEmptyWindow) {
  define_rule("window_max(NEW.mw, '100ms') > 1000");
  feed_flows(make_series({{8, 0}}));
  query_rows(0, "DELETE FROM tie_flow WHERE site = 0 AND line = 1");
  feed_flows(make_series({{6, 1100}}));
  EXPECT_THAT(list_outcomes("shed_block"), IsEmpty());
  publish_flows({1100});
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(RuleInputTest, RetryOfTheNewestSampleHasItsWindow) {
  define_procedure("shed_peak(mw float8)",
                   "IF mw > 1200 THEN CALL shed_block(0, mw::bigint); END IF;");
  define_rule("window_max(NEW.mw, '50ms') > 1000", "shed_peak(window_max(NEW.mw, '50ms'))");
  feed_flows(make_series({{5, 0}}));
  const WallTime now = cluster.get_time();
  publish_rows(0, "tie_flow",
               {{0, 1, 1100.0, now - 2ms}, {0, 1, 1300.0, now - 1ms}, {0, 1, 0.0, now}});
  run_for(200ms);
  EXPECT_EQ(get_shed_mw(), 1300);
}

TEST_F(RuleInputTest, ShadowRuleSharesTheWindowOfALiveOne) {
  define_rule("window_avg(NEW.mw, '1s') > 1000");
  feed_flows(make_series({{70, 950}}));
  const double byte_count = get_window_bytes();
  EXPECT_GT(byte_count, 60 * 16);
  define(
      "CREATE RULE trial AS ON UPDATE TO tie_flow WHERE window_avg(NEW.mw, '1s') > 900 "
      "DO ALSO SELECT trigger_transaction(shed_block(0, 50), shadow => true);");
  feed_flows(make_series({{8, 950}}));
  EXPECT_THAT(list_messages(Reason::kShadow), SizeIs(1));
  EXPECT_EQ(get_window_bytes(), byte_count);
  run_for(3s);
  EXPECT_EQ(get_window_bytes(), 0);
}

TEST_F(RuleInputTest, UpdateOfASettingAppliesToTheNextSample) {
  define_rule(fmt::format("NEW.mw > {}", kPickupMw));
  for (int round = 1; round <= 5; ++round) {
    query_rows(0, "UPDATE line_setting SET pickup_mw = 1000 WHERE site = 0 AND line = 1");
    feed_flows({900});
    query_rows(0, "UPDATE line_setting SET pickup_mw = 800 WHERE site = 0 AND line = 1");
    publish_flows({900});
    EXPECT_EQ(get_shed_mw(), 50 * round);
  }
}

TEST_F(RuleInputTest, UncommittedSettingHasNoEffect) {
  define_rule(fmt::format("NEW.mw > {}", kPickupMw));
  const Submission update =
      submit_sql(2, "UPDATE line_setting SET pickup_mw = 800 WHERE site = 0 AND line = 1");
  run_until_sent<site::YesVote>(0);
  publish_rows(0, "tie_flow", {{0, 1, 900.0, cluster.get_time()}});
  EXPECT_THAT(wait_for_answer(update), is_committed());
  run_for(50ms);
  EXPECT_EQ(get_shed_mw(), 0);
  publish_flows({900});
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(RuleInputTest, WindowIsRecomputedWithAChangedSetting) {
  define_rule(fmt::format("window_min(NEW.mw / {}, '500ms') > 1", kPickupMw));
  feed_flows(make_series({{40, 900}}));
  query_rows(0, "UPDATE line_setting SET pickup_mw = 800 WHERE site = 0 AND line = 1");
  publish_flows({900});
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(RuleInputTest, MissingSettingIsReportedOnceAndEndsNoEpisode) {
  define_rule(fmt::format("greatest(NEW.mw - {}, 0) > 0", kPickupMw));
  publish_flows({1100});
  query_rows(0, "DELETE FROM line_setting WHERE site = 0");
  publish_flows({1100, 0});
  query_rows(0, "INSERT INTO line_setting VALUES (0, 1, 1000, 1, 15)");
  publish_flows({1100});
  EXPECT_EQ(get_shed_mw(), 50);
  EXPECT_THAT(
      list_messages(Reason::kDataError),
      ElementsAre("missing setting: the lookup of line_setting(0, 1) returns no row or NULL"));
}

TEST_F(RuleInputTest, MissingSettingOfAnOptionIsReported) {
  int line = 10;
  for (const std::string_view option :
       {"criticality => {}", "pickup_delay => {} * interval '1ms'", "reset_when => NEW.mw < {}"}) {
    define_rule("NEW.mw > 1000", "shed_block(0, 50), repeat => 'once', " +
                                     fmt::format(fmt::runtime(option), kPickupMw));
    feed_flows({1100, 1100, 0}, ++line);
    EXPECT_THAT(list_messages(Reason::kDataError), SizeIs(line - 10)) << option;
  }
}

TEST_F(RuleInputTest, CoalesceAndExistsHandleAMissingRow) {
  define_rule(
      fmt::format("NEW.mw > coalesce({} * 1.1, 500) AND NOT EXISTS (SELECT FROM load_relief WHERE "
                  "site = NEW.site AND shed_mw >= 100)",
                  kPickupMw));
  for (const int line : {1, 2, 3, 4}) {
    feed_flows({1050, 1050}, line);
  }
  EXPECT_EQ(get_shed_mw(), 100);
  EXPECT_THAT(list_outcomes("shed_block"), SizeIs(2));
}

TEST_F(RuleInputTest, FailedKeyOfALookupIsNotAMissingRow) {
  int line = 10;
  for (const auto& [key, message] : {
           std::pair("1 / (NEW.line - NEW.line)", "division by zero"),
           {"(SELECT line FROM line_setting WHERE site = NEW.site AND line = 9)",
            "missing setting"},
       }) {
    define_rule(fmt::format(
        "NOT EXISTS (SELECT FROM line_setting s WHERE s.site = NEW.site AND s.line = {})", key));
    feed_flows({1100}, ++line);
    EXPECT_THAT(list_messages(Reason::kDataError), testing::Contains(HasSubstr(message)));
  }
  define_rule(R"(NEW.mw > coalesce((SELECT pickup_mw FROM line_setting
      WHERE site = NEW.site AND line = 1 / (NEW.line - NEW.line)), 500))");
  feed_flows({1100}, ++line);
  EXPECT_THAT(list_messages(Reason::kDataError), SizeIs(3));
  EXPECT_EQ(get_shed_mw(), 0);
}

TEST_F(RuleInputTest, PickupDelayComesFromTheActiveSettingGroup) {
  define(R"(
      CREATE TABLE active_group (site int PRIMARY KEY, name text) WITH (site_column = site);
      CREATE TABLE group_delay (site int, name text, delay interval, PRIMARY KEY (site, name))
        WITH (site_column = site);)");
  query_rows(0, "INSERT INTO active_group VALUES (0, 'summer')");
  query_rows(0, "INSERT INTO group_delay VALUES (0, 'summer', '50ms'), (0, 'winter', '0')");
  define_rule("NEW.mw > 1000", R"(shed_block(0, 50), pickup_delay => (
      SELECT delay FROM group_delay d WHERE d.site = NEW.site
      AND name = (SELECT name FROM active_group WHERE site = NEW.site)))");
  const WallTime start_time = cluster.get_time();
  publish_flows({1100, 1100, 1100, 1100, 0});
  EXPECT_EQ(get_only_outcome("shed_block").info.event_time, start_time + (3 * kSamplePeriod));
  query_rows(0, "UPDATE active_group SET name = 'winter' WHERE site = 0");
  define("ALTER TABLE group_delay ADD COLUMN note text;");
  publish_flows({1100});
  EXPECT_EQ(get_shed_mw(), 100);
}

TEST_F(RuleInputTest, ExpiryRuleLooksUpItsCriticality) {
  define(R"(
      CREATE RULE silence AS ON DELETE TO tie_flow DO ALSO SELECT trigger_transaction(shed_block(0, 50),
        criticality => (SELECT criticality FROM line_setting WHERE site = OLD.site AND line = OLD.line));)");
  publish_flows({0});
  run_for(3s);
  EXPECT_EQ(get_only_outcome("shed_block").info.criticality, 14);
}

TEST_F(RuleInputTest, BacklogCollapsesTheSamplesBelowTheirSetting) {
  define_rule(fmt::format("NEW.mw > coalesce({}, 5000)", kPickupMw));
  const WallTime now = cluster.get_time();
  std::vector<Row> rows;
  for (int line = 2; line < 700; ++line) {
    rows.push_back({0, line, 0.0, now});
  }
  for (int index = 0; const double mw : {900.0, 950.0, 1100.0, 0.0}) {
    rows.push_back({0, 1, mw, now - 4ms + (index++ * 1ms)});
  }
  publish_rows(0, "tie_flow", rows);
  run_for(100ms);
  EXPECT_EQ(get_counter("readings_collapsed"), 1);
  EXPECT_EQ(get_shed_mw(), 50);
}

class WindowMemoryTest : public RuleInputTest {
 public:
  WindowMemoryTest()
      : RuleInputTest(
            [](ClusterOptions& options) { options.engine.row_memory_limit_bytes = 256 << 10; }) {}
};

TEST_F(WindowMemoryTest, WindowBeyondTheLimitIsReported) {
  std::string condition = "false";
  for (int index = 0; index < 30; ++index) {
    condition += fmt::format(" OR window_slope(NEW.mw + {}, '5s') > 1", index);
  }
  define_rule(condition);
  feed_flows(make_series({{300, 0}}));
  EXPECT_THAT(list_messages(Reason::kLimitExceeded),
              ElementsAre(HasSubstr("row_memory_limit_bytes")));
  EXPECT_LT(get_window_bytes(), 256 << 10);
}

}  // namespace
}  // namespace firmdb::sim
