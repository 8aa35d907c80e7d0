// How long a site keeps a table's history: time, ALTER TABLE, memory, restarts and clock steps.
#include "tests/engine/history_fixture.h"

namespace firmdb::sim {
namespace {

using testing::HasSubstr;
using Rows = std::vector<Row>;

constexpr const char* kDiscarded = "(1, 0) of phasor does not reach back";

double read_gauge(const Node& node, const std::string& name) {
  const std::vector<protocol::Metric> metrics = node.get_shard().get_status().metrics;
  return metrics.at(std::ranges::find(metrics, name, &protocol::Metric::name) - metrics.begin())
      .value;
}

TEST_F(HistoryTest, RangeWithADiscardedStartFails) {
  publish_until(250, 100);
  const double byte_count = read_gauge(get_leader(1), "firmdb_history_bytes");
  publish_until(500, 100);
  EXPECT_EQ(query_rows(0, select_range(400, 500)), list_frames(400, 500));
  for (const std::string& statement :
       {select_range(300, 500), select_range(0, 10), select_frames("at = " + format_frame(300)),
        select_frames("at < " + format_frame(300))}) {
    EXPECT_THAT(get_stale_message(statement), HasSubstr(kDiscarded));
  }
  const Rows kept = query_rows(0, select_frames("true"));
  EXPECT_EQ(kept, list_frames(501 - static_cast<int>(kept.size()), 500));
  EXPECT_NEAR(kept.size(), 97, 3);
  for (const Node* node : cluster.list_replicas(1)) {
    EXPECT_NEAR(read_gauge(*node, "firmdb_history_bytes"), byte_count, byte_count / 4);
    EXPECT_GT(read_gauge(*node, "firmdb_row_memory_bytes"), byte_count * 3 / 4);
  }
  EXPECT_GT(byte_count, 100 * 100 * 30);
  run_for(6s);
  EXPECT_EQ(read_gauge(get_leader(1), "firmdb_history_bytes"), 0);
}

TEST_F(HistoryTest, AlterTableStartsAndEndsIt) {
  define("ALTER TABLE phasor RESET (history)");
  EXPECT_THAT(run_sql(0, select_range(0, 1)).error.message, HasSubstr("does not exist"));
  publish_until(200, 100);
  EXPECT_EQ(read_gauge(get_leader(1), "firmdb_history_bytes"), 0);
  define("ALTER TABLE phasor SET (history = '1h'), ADD COLUMN quality int DEFAULT 3");
  publish_until(500, 100);
  EXPECT_THAT(get_stale_message(select_range(100, 500)), HasSubstr(kDiscarded));
  EXPECT_EQ(query_rows(0, select_range(220, 500) + " AND quality = 3"), list_frames(220, 500));
  define("DROP TABLE phasor");
  run_for(100ms);
  EXPECT_EQ(read_gauge(get_leader(1), "firmdb_history_bytes"), 0);
}

TEST_F(HistoryTest, ReadingThatWasReleasedWithoutHistoryHasNoLastValue) {
  define("ALTER TABLE phasor RESET (history)");
  publish_until(10);
  run_for(4s);
  define("ALTER TABLE phasor SET (history = '1h')");
  EXPECT_THAT(get_stale_message("SELECT frame FROM phasor WHERE last_known(at)"),
              HasSubstr("no last known value"));
  EXPECT_THAT(get_stale_message(select_range(5, 10) + " AND last_known(at)"),
              HasSubstr(kDiscarded));
}

class CheckpointedHistoryTest : public HistoryTest {
 public:
  CheckpointedHistoryTest()
      : HistoryTest([](ClusterOptions& options) {
          options.replication.checkpoint_log_bytes = 20'000;
          options.replication.checkpoint_size_multiple = 0;
          options.replication.max_cached_log_bytes = 1;
        }) {}
};

TEST_F(CheckpointedHistoryTest, SurvivesOnReplicasThatWereRebuiltFromSnapshots) {
  publish_until(200, 50);
  int frame = 200;
  for (Node* node : cluster.list_replicas(1)) {
    faults.replace_disk(*node, {}, 10ms);
    publish_until(frame += 25, 50);
  }
  EXPECT_EQ(query_rows(0, select_range(frame - 100, frame)), list_frames(frame - 100, frame));
  EXPECT_THAT(get_stale_message(select_range(0, frame)), HasSubstr(kDiscarded));
}

TEST_F(CheckpointedHistoryTest, SurvivesARestartOfTheSiteAndListsARenewedSampleOnce) {
  publish_until(60, 50);
  faults.cut_power(cluster.list_replicas(1), 10ms);
  run_for(150ms);
  publish_frame(1, 0, 60, 1000);
  run_for(10ms);
  EXPECT_EQ(query_rows(1, "SELECT frame FROM phasor WHERE site = 1 AND id = 0"), (Rows{{1000.0}}));
  EXPECT_EQ(query_rows(1, select_range(0, 60)), list_frames(0, 60));
}

TEST_F(HistoryTest, StartsAgainWhenTheClocksStepBack) {
  publish_until(99);
  faults.step_clocks(cluster.list_replicas(1), -1s, 1h);
  run_for(300ms);
  const int first_frame = static_cast<int>((cluster.get_time() - 1s - start_time) / kFramePeriod);
  for (int frame = first_frame; frame < first_frame + 10; ++frame) {
    publish_frame(1, 0, frame, frame + 1000);
    run_for(kFramePeriod);
  }
  EXPECT_EQ(query_rows(1, select_range(first_frame, 99)),
            list_frames(first_frame + 1000, first_frame + 1009));
  EXPECT_THAT(run_sql(1, select_range(first_frame - 1, 99)).error.message, HasSubstr(kDiscarded));
}

class HistoryMemoryTest : public HistoryTest {
 public:
  static constexpr double kLimitBytes = 2 << 20U;

  HistoryMemoryTest()
      : HistoryTest(
            [](ClusterOptions& options) {
              options.engine.row_memory_limit_bytes = static_cast<std::size_t>(kLimitBytes);
            },
            "history = '1h'") {}
};

TEST_F(HistoryMemoryTest, DiscardsTheOldestSamplesAndRefusesNothing) {
  for (int frame = 50; frame <= 600; frame += 50) {
    publish_until(frame, 100);
    EXPECT_LT(read_gauge(get_leader(1), "firmdb_history_bytes"), 0.55 * kLimitBytes);
  }
  EXPECT_EQ(get_counter("readings_rejected"), 0);
  EXPECT_THAT(get_leader(1).get_shard().get_status().warnings,
              testing::Contains(HasSubstr("discarded early")));
  EXPECT_EQ(query_rows(0, select_range(450, 600)), list_frames(450, 600));
  EXPECT_THAT(get_stale_message(select_range(0, 600)), HasSubstr(kDiscarded));
  EXPECT_THAT(run_sql(0, "INSERT INTO feeder VALUES (1, 9, 0)"), is_committed());
}

}  // namespace
}  // namespace firmdb::sim
