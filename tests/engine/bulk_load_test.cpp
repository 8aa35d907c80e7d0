// Sustained writes and long scans, which must not grow a shard's backlog or memory without a bound.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr int kLoaderCount = 4;
constexpr int kShedRowCount = 1000;

/// The parameter is the number of rows in each transaction of the load.
class BulkLoadTest : public EngineTest, public testing::WithParamInterface<int> {
 public:
  BulkLoadTest()
      : EngineTest([](ClusterOptions& options) {
          options.site_count = 1;
          options.sync_delay = 5ms;
        }) {
    define(R"(
      CREATE TABLE forecast (site int, id int, kw bigint, PRIMARY KEY (site, id))
        WITH (site_column = site);
      CREATE PROCEDURE load_rows(first_id int, row_count int) LANGUAGE plpgsql AS $$ BEGIN
        FOR row_id IN first_id..first_id + row_count - 1 LOOP
          INSERT INTO forecast VALUES (0, row_id, 1)
            ON CONFLICT (site, id) DO UPDATE SET kw = forecast.kw + 1;
        END LOOP;
      END $$)");
  }

  /// Each loader writes its own rows repeatedly. Returns the most acknowledged, unapplied writes.
  std::int64_t run_load(Duration duration) {
    const auto submit_batch = [&](int loader) {
      return submit_call(0, "load_rows", {loader * GetParam(), GetParam()}, {5s, 0});
    };
    std::vector<Submission> batches;
    batches.reserve(kLoaderCount);
    for (int loader = 0; loader < kLoaderCount; ++loader) {
      batches.push_back(submit_batch(loader));
    }
    std::int64_t max_backlog = 0;
    for (const WallTime end = cluster.get_time() + duration; cluster.get_time() < end;
         run_for(1ms)) {
      for (int loader = 0; loader < kLoaderCount; ++loader) {
        if (batches[loader].answer->value) {
          count_commit(std::exchange(batches[loader], submit_batch(loader)));
        }
      }
      max_backlog = std::max(max_backlog, write_count - count_changes());
    }
    std::ranges::for_each(batches, [&](const Submission& batch) { count_commit(batch); });
    return max_backlog;
  }

  void count_commit(const Submission& batch) {
    EXPECT_THAT(wait_for_answer(batch), is_committed());
    write_count += GetParam();
  }

  [[nodiscard]] std::int64_t count_changes() const {
    return std::ssize(subscriptions[0].changes.entries) - initial_change_count;
  }

  std::int64_t write_count = 0;
  const std::int64_t initial_change_count = std::ssize(subscriptions[0].changes.entries);
};

TEST_P(BulkLoadTest, BacklogIsBoundedAlsoAcrossAFailover) {
  constexpr std::int64_t kMaxBacklog = 14'000;
  EXPECT_LT(run_load(700ms), kMaxBacklog);
  cluster.get_scheduler().schedule_after(200ms, [&] { faults.kill_nodes({&get_leader(0)}, 1s); });
  EXPECT_LT(run_load(700ms), kMaxBacklog);
  run_for(200ms);
  EXPECT_EQ(count_changes(), write_count);
  EXPECT_GT(write_count, 40 * GetParam());
  EXPECT_EQ(query_rows(0, "SELECT sum(kw) FROM forecast"), std::vector<Row>{{write_count}});
}

TEST_P(BulkLoadTest, CriticalChangesOvertakeTheBacklog) {
  // One writes other rows, and one the rows of the load.
  std::vector<Submission> sheds;
  for (const int first_id : {100'000, 0}) {
    cluster.get_scheduler().schedule_after(first_id == 0 ? 600ms : 400ms, [&, first_id] {
      sheds.push_back(submit_call(0, "load_rows", {first_id, kShedRowCount}, {1s, 15}));
    });
  }
  run_load(1s);
  for (const Submission& shed : sheds) {
    ASSERT_THAT(wait_for_answer(shed), is_committed());
    EXPECT_EQ(std::ranges::count_if(subscriptions[0].changes.entries,
                                    [&](const auto& change) {
                                      return change.record.transaction == shed.id &&
                                             change.received_at <= shed.answer->completed_at + 50ms;
                                    }),
              kShedRowCount);
  }
}

INSTANTIATE_TEST_SUITE_P(RowCounts, BulkLoadTest, testing::Values(100, 500, 2000));

constexpr std::size_t kLimitBytes = std::size_t{4} << 20U;

/// The parameter is the table's `history`.
class OpenScanTest : public EngineTest, public testing::WithParamInterface<const char*> {
 public:
  OpenScanTest()
      : EngineTest([](ClusterOptions& options) {
          options.site_count = 1;
          options.engine.row_memory_limit_bytes = kLimitBytes;
        }) {}

  double read_gauge(const std::string& name) {
    const std::vector<protocol::Metric> metrics = get_leader(0).get_shard().get_status().metrics;
    return std::ranges::find(metrics, name, &protocol::Metric::name)->value;
  }
};

TEST_P(OpenScanTest, HistoryStaysWithinItsMemory) {
  define(fmt::format(R"(
    CREATE TABLE recorder (site int PRIMARY KEY, waveform text, at timestamptz)
      WITH (site_column = site, time_column = at, valid_for = '200ms', history = '{}'))",
                     GetParam()));
  ASSERT_TRUE(std::holds_alternative<ScanPage>(clients[0]->run_request<Result<ScanPage>>(
      &client::ClientCore::scan_table, ScanRequest{0, "feeder"})));
  for (int index = 0; index < 400; ++index) {
    const std::vector<Row> rows{{0, std::string(16'000, 'w'), cluster.get_time()}};
    clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "recorder", rows);
    run_for(18ms);
    ASSERT_LT(read_gauge("firmdb_row_memory_bytes"), kLimitBytes * 0.7) << index;
    ASSERT_LT(read_gauge("firmdb_old_version_bytes"), kLimitBytes * 0.7) << index;
  }
  EXPECT_GT(read_gauge("firmdb_history_bytes"), kLimitBytes / 8);
  query_rows(0, "INSERT INTO feeder VALUES (0, 9, 1)");
}

INSTANTIATE_TEST_SUITE_P(Retentions, OpenScanTest, testing::Values("500ms", "1h"));

}  // namespace
}  // namespace firmdb::sim
