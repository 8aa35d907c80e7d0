// Sensors that stop reporting: DELETE, the release of their memory, and the queries that read them.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

constexpr const char* kSum = "SELECT sum(mw) FROM flow WHERE site = 0";
constexpr const char* kFreshSum =
    "SELECT sum(mw) FROM flow WHERE site = 0 AND is_fresh(sampled_at)";
/// Every replica has released an expired reading by then.
constexpr Duration kReleaseTime = 3s;

class SensorRetirementTest : public SensorTest {
 public:
  SensorRetirementTest()
      : SensorTest([](ClusterOptions& options) {
          options.replication.checkpoint_log_bytes = 20'000;
          options.replication.checkpoint_size_multiple = 0;
        }) {}

  /// Publishes one sample of each line in [first_line, end_line) at site 0.
  void publish_lines(int first_line, int end_line, double mw = 1) {
    std::vector<Row> rows;
    for (int line = first_line; line < end_line; ++line) {
      rows.push_back({0, line, mw, cluster.get_time()});
    }
    ASSERT_EQ(clients[0]
                  ->run_request<PublishResult>(&client::ClientCore::publish_readings, "flow", rows)
                  .accepted_count,
              rows.size());
  }

  std::uint64_t retire_lines(SiteId home, std::string_view condition) {
    const Decision decision =
        run_sql(home, fmt::format("DELETE FROM flow WHERE site = 0 AND {}", condition));
    EXPECT_THAT(decision, is_committed());
    return decision.result.affected_row_count;
  }

  static double get_gauge(Node& node, std::string_view name) {
    const protocol::StatusReply status = node.get_shard().get_status();
    return std::ranges::find(status.metrics, name, [](const auto& metric) { return metric.name; })
        ->value;
  }

  void expect_failed_line(int line) {
    const Decision decision = run_sql(0, kSum);
    EXPECT_THAT(decision, is_aborted(Reason::kStaleReading));
    EXPECT_THAT(decision.error.message, HasSubstr(fmt::format("(site, line)=(0, {})", line)));
  }
};

TEST_F(SensorRetirementTest, DeleteLetsASumPassARemovedSensor) {
  for (const Duration silence : {Duration(3 * kValidity), kReleaseTime}) {
    for (const SiteId home : {0, 3}) {
      publish_flow(0, 7, 500);
      run_for(silence);
      publish_flow(0, 1, 200);
      expect_failed_line(7);
      EXPECT_EQ(retire_lines(home, "line >= 7"), 1);
      EXPECT_EQ(query_rows(home, kSum), std::vector<Row>{{200.0}});
      EXPECT_EQ(retire_lines(home, "line = 7"), 0);
    }
  }
}

TEST_F(SensorRetirementTest, OnlyANewerSampleRegistersASensorAgain) {
  const WallTime sampled_at = cluster.get_time();
  publish_flow(0, 7, 500);
  ASSERT_EQ(retire_lines(0, "line = 7"), 1);
  run_for(20ms);
  EXPECT_EQ(publish_flow(0, 7, 500, cluster.get_time() - sampled_at).ignored_count, 1);
  EXPECT_EQ(query_rows(0, kSum), std::vector<Row>{{Null{}}});
  publish_flow(0, 7, 600);
  EXPECT_EQ(query_rows(0, kSum), std::vector<Row>{{600.0}});
}

TEST_F(SensorRetirementTest, RolledBackDeleteRetiresNothing) {
  publish_flow(0, 7, 500);
  run_for(kReleaseTime);
  publish_flow(0, 1, 200);
  const Submission block = begin_transaction(0, {200ms});
  run_statement(block, "DELETE FROM flow WHERE site = 0 AND line = 7");
  EXPECT_EQ(std::get<ResultSet>(run_statement(block, kSum)).rows, std::vector<Row>{{200.0}});
  run_for(250ms);
  publish_flow(0, 1, 200);
  expect_failed_line(7);
}

TEST_F(SensorRetirementTest, DeleteByAgePassesSensorsThatKeepReporting) {
  publish_lines(100, 110);
  run_for(kReleaseTime);
  const Submission retirement =
      submit_sql(3, "DELETE FROM flow WHERE sampled_at < now() - interval '1s'");
  for (int count = 0; count < 100; ++count) {
    submit_flow(0, 1, 200);
    run_for(1ms);
  }
  EXPECT_EQ(wait_for_answer(retirement).result.affected_row_count, 10);
  EXPECT_EQ(get_counter("restarts"), 0);
  EXPECT_EQ(query_rows(0, kSum), std::vector<Row>{{200.0}});
}

TEST_F(SensorRetirementTest, DeleteByAgeSparesASensorThatReturnsBeforeItCommits) {
  publish_lines(100, 102);
  run_for(kReleaseTime);
  const Submission retirement =
      submit_sql(3, "DELETE FROM flow WHERE site = 0 AND sampled_at < now() - interval '1s'");
  run_until_sent<site::ReadBatch<site::ReadReply>>(0);
  publish_flow(0, 101, 200);
  EXPECT_EQ(wait_for_answer(retirement).result.affected_row_count, 1);
  EXPECT_EQ(query_rows(0, kSum), std::vector<Row>{{200.0}});
}

TEST_F(SensorRetirementTest, DeleteCannotUseTheValuesOfAReading) {
  for (const char* statement :
       {"DELETE FROM flow WHERE mw > 0", "DELETE FROM flow WHERE line = 1 RETURNING *"}) {
    EXPECT_THAT(run_sql(0, statement).error.message, HasSubstr("not column mw"));
  }
}

TEST_F(SensorRetirementTest, DeleteStopsTheExpiryRule) {
  define(R"(CREATE RULE silence AS ON DELETE TO flow DO ALSO
            SELECT trigger_transaction(shed(0, 0, 0), repeat => '100ms');)");
  publish_flow(0, 7, 500);
  run_for(kReleaseTime);
  ASSERT_EQ(retire_lines(0, "line = 7"), 1);
  run_for(50ms);
  const std::size_t firing_count = list_outcomes("shed").size();
  EXPECT_GT(firing_count, 20);
  run_for(1s);
  EXPECT_THAT(list_outcomes("shed"), SizeIs(firing_count));
  for (Node* node : cluster.list_replicas(0)) {
    EXPECT_EQ(get_gauge(*node, "firmdb_episodes"), 0);
  }
}

TEST_F(SensorRetirementTest, ExpiryRuleCanRetireItsSensor) {
  define_procedure("retire(p_site integer, p_line integer)",
                   "DELETE FROM flow WHERE site = p_site AND line = p_line;");
  define(R"(CREATE RULE cleanup AS ON DELETE TO flow DO ALSO
            SELECT trigger_transaction(retire(OLD.site, OLD.line));)");
  publish_lines(100, 120);
  run_for(3 * kValidity);
  EXPECT_THAT(list_outcomes("retire"), SizeIs(20));
  EXPECT_EQ(query_rows(0, kSum), std::vector<Row>{{Null{}}});
}

TEST_F(SensorRetirementTest, DeleteNeedsItsPrivilege) {
  define("CREATE ROLE feed; GRANT SELECT, INSERT ON flow TO feed;");
  ClientProcess& feed = connect_client(0, "feed");
  publish_flow(0, 7, 500);
  EXPECT_EQ(wait_for_answer(submit_sql(feed, "DELETE FROM flow")).error.reason,
            Reason::kPermissionDenied);
  define("GRANT DELETE ON flow TO feed;");
  EXPECT_EQ(wait_for_answer(submit_sql(feed, "DELETE FROM flow")).result.affected_row_count, 1);
}

TEST_F(SensorRetirementTest, DeletedSampleIsNeverOld) {
  define_rule("jump", "WHERE NEW.mw - OLD.mw >= 100", "shed(0, 0, 1)");
  define(
      "CREATE RULE silence AS ON DELETE TO flow DO ALSO SELECT trigger_transaction(shed(0, 0, "
      "1));");
  for (const double mw : {900.0, std::numeric_limits<double>::quiet_NaN()}) {
    publish_series({500, 500});
    // The next sample arrives before the DELETE is applied.
    ASSERT_EQ(retire_lines(0, "line = 0"), 1);
    publish_series({mw});
  }
  EXPECT_THAT(list_outcomes("shed"), SizeIs(0));
}

TEST_F(SensorRetirementTest, DeleteEndsTheEpisodes) {
  define_rule("overload", "WHERE NEW.mw >= 1000", "shed(0, 0, 1), repeat => 'once'");
  publish_series({1100, 1100});
  // The next sample arrives before the DELETE is applied.
  ASSERT_EQ(retire_lines(0, "line = 0"), 1);
  publish_series({1100, 1100});
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 2);

  ASSERT_EQ(retire_lines(0, "line = 0"), 1);
  fail_over(0);
  run_for(500ms);
  EXPECT_EQ(get_gauge(get_leader(0), "firmdb_episodes"), 0);
  publish_series({1100, 1100});
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 3);
}

TEST_F(SensorRetirementTest, FailedAndRetiredSensorsSurviveCheckpointsAndRestarts) {
  publish_lines(100, 1100);
  run_for(kReleaseTime);
  ASSERT_EQ(retire_lines(0, "line < 1099"), 999);
  for (int count = 0; count < 3; ++count) {
    publish_lines(0, 100);
    publish_batch(std::vector<double>(10, 1), 100, 1us);
    run_for(100ms);
  }
  ASSERT_GT(get_gauge(get_leader(0), "firmdb_replication_checkpoint_index"), 0);
  faults.replace_disk(get_leader(0), {}, 50ms);
  run_for(1s);
  faults.cut_power(cluster.list_replicas(0), 50ms);
  run_for(1s);
  for (int count = 0; count < 3; ++count) {
    publish_lines(0, 100);
    expect_failed_line(1099);
    faults.transfer_leadership(get_leader(0));
    run_for(200ms);
  }
}

TEST_F(SensorRetirementTest, ExpiredReadingsCountAgainstNoLimit) {
  constexpr int kEndLine = 100 + program::kMaxReadRows + 1;
  publish_lines(100, kEndLine);
  for (const Duration silence : {kValidity, kReleaseTime}) {
    run_for(silence);
    publish_flow(0, 1, 200);
    EXPECT_EQ(query_rows(0, kFreshSum), std::vector<Row>{{200.0}});
    EXPECT_EQ(query_rows(3, kFreshSum), std::vector<Row>{{200.0}});
  }
  expect_failed_line(100);
}

TEST_F(SensorRetirementTest, ExpiredReadingsReturnTheirMemoryOnEveryReplica) {
  const double idle_bytes = get_gauge(get_leader(0), "firmdb_row_memory_bytes");
  publish_lines(0, 1000);
  const double active_bytes = get_gauge(get_leader(0), "firmdb_row_memory_bytes") - idle_bytes;
  run_for(kReleaseTime);
  for (Node* node : cluster.list_replicas(0)) {
    EXPECT_LT(get_gauge(*node, "firmdb_row_memory_bytes") - idle_bytes, active_bytes / 3);
  }
  ASSERT_EQ(retire_lines(0, "true"), 1000);
  run_for(kReleaseTime);
  for (Node* node : cluster.list_replicas(0)) {
    EXPECT_EQ(get_gauge(*node, "firmdb_row_memory_bytes"), idle_bytes);
  }
}

TEST_F(SensorRetirementTest, RulesKeepTheValuesOfAReleasedReading) {
  define_rule("jump", "WHERE NEW.mw - OLD.mw >= 100",
              "shed(0, 0, (NEW.mw - OLD.mw)::bigint / 100)");
  publish_flow(0, 0, 500);
  run_for(kReleaseTime);
  publish_series({800});
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 3);
}

class RepublishedSampleTest : public SensorTest {
 public:
  RepublishedSampleTest() {
    define(
        R"(CREATE TABLE position (site integer PRIMARY KEY, is_open boolean, changed_at timestamptz)
              WITH (site_column = site, time_column = changed_at, valid_for = '1h');
              CREATE RULE opened AS ON UPDATE TO position WHERE NEW.is_open DO ALSO
              SELECT trigger_transaction(shed(0, 0, 1), repeat => '1us');)");
    changed_at_ = cluster.get_time();
  }

  PublishResult publish_position(bool is_open, Duration age = {}) {
    return clients[0]->run_request<PublishResult>(
        &client::ClientCore::publish_readings, "position",
        std::vector<Row>{{0, is_open, changed_at_ - age}});
  }

  Decision read_position() { return run_sql(0, "SELECT is_open FROM position WHERE site = 0"); }

  void restart_site() {
    run_for(100ms);
    faults.kill_nodes(cluster.list_replicas(0), 100ms);
    run_for(2s);
    ASSERT_THAT(read_position(), is_aborted(Reason::kStaleReading));
  }

 private:
  WallTime changed_at_;
};

TEST_F(RepublishedSampleTest, IsFreshAfterARestartAndFiresNoRuleAgain) {
  publish_position(true);
  for (int count = 0; count < 2; ++count) {
    restart_site();
    EXPECT_EQ(publish_position(false, 1s).ignored_count, 1);
    EXPECT_EQ(publish_position(true).accepted_count, 1);
    EXPECT_EQ(read_position().result.rows, std::vector<Row>{{true}});
    EXPECT_EQ(publish_position(true).ignored_count, 1);
  }
  EXPECT_THAT(list_outcomes("shed"), SizeIs(1));
}

TEST_F(RepublishedSampleTest, RetransmissionAcrossARestartIsFresh) {
  const Future<PublishResult> result =
      clients[0]->start_request<PublishResult>(&client::ClientCore::publish_readings, "position",
                                               std::vector<Row>{{0, false, cluster.get_time()}});
  while (get_counter("readings_accepted") == 0) {
    run_for(10us);
  }
  // The replicas have the sample, but the reply is not sent.
  faults.isolate_node(get_leader(0), Direction::kIncoming, true, 10ms);
  run_for(4ms);
  ASSERT_FALSE(result->value);
  faults.kill_nodes(cluster.list_replicas(0), 20ms);
  run_for(2s);
  EXPECT_EQ(read_position().result.rows, std::vector<Row>{{false}});
}

TEST_F(RepublishedSampleTest, OtherValuesAfterARestartFireTheirRules) {
  publish_position(false);
  restart_site();
  EXPECT_EQ(publish_position(true).accepted_count, 1);
  EXPECT_EQ(read_position().result.rows, std::vector<Row>{{true}});
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(RepublishedSampleTest, OtherValuesAfterAReleaseFireTheirRules) {
  define("ALTER TABLE position SET (valid_for = '100ms');");
  ASSERT_EQ(publish_position(false).accepted_count, 1);
  run_for(3s);
  define("ALTER TABLE position SET (valid_for = '1h');");
  EXPECT_EQ(publish_position(true).accepted_count, 1);
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(RepublishedSampleTest, IsFreshAfterItsReleaseAndALongerValidity) {
  define("ALTER TABLE position SET (valid_for = '100ms');");
  ASSERT_EQ(publish_position(true).accepted_count, 1);
  run_for(3s);
  define("ALTER TABLE position SET (valid_for = '1h');");
  ASSERT_THAT(read_position(), is_aborted(Reason::kStaleReading));
  EXPECT_EQ(publish_position(true).accepted_count, 1);
  run_for(3s);
  EXPECT_EQ(read_position().result.rows, std::vector<Row>{{true}});
  EXPECT_THAT(list_outcomes("shed"), SizeIs(1));
}

}  // namespace
}  // namespace firmdb::sim
