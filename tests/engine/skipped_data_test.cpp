// What is_fresh() and is_reachable() must not skip.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kCountFresh =
    "SELECT count(*) FROM flow WHERE site IN (0, 1) AND is_fresh(sampled_at)";

class SkippedDataTest : public EngineTest {
 public:
  /// Returns a transaction that locks feeder 0 of site 1 and has written it.
  Submission lock_feeder() {
    const Submission holder = begin_transaction(1, {.timeout = 5s, .criticality = 15});
    run_statement(holder, "CALL shed(1, 0, 1)");
    return holder;
  }
};

TEST_F(SkippedDataTest, IsFreshCountsASensorThatReportedWhileTheQueryWaited) {
  publish_flow(0, 0, 1);
  faults.pause_nodes(cluster.list_nodes_at(1), 1s);
  const Submission query = submit_sql(0, kCountFresh, {10s});
  for (int sample = 0; sample < 150; ++sample) {
    submit_flow(0, 0, 1);
    run_for(20ms);
  }
  EXPECT_THAT(wait_for_answer(query).result.rows, ElementsAre(Row{1}));
}

TEST_F(SkippedDataTest, IsFreshSkipsASensorThatExpiredWhileTheQueryWaited) {
  publish_flow(0, 0, 1);
  faults.pause_nodes(cluster.list_nodes_at(1), 1s);
  EXPECT_THAT(run_sql(0, kCountFresh, {10s}).result.rows, ElementsAre(Row{0}));
}

TEST_F(SkippedDataTest, IsFreshDoesNotSkipANewSampleThatCannotLastUntilTheCommit) {
  define("ALTER TABLE flow SET (valid_for = '12ms')");
  submit_flow(0, 0, 1);
  run_for(1ms);
  EXPECT_THAT(run_sql(0,
                      "UPDATE feeder SET load_kw = (SELECT count(*) FROM flow WHERE site = 0 "
                      "AND is_fresh(sampled_at)) WHERE site = 3 AND id = 0"),
              is_aborted(Reason::kStaleReading));
}

TEST_F(SkippedDataTest, IsFreshEndsALongScanOfReadingsThatExpireOneAfterAnother) {
  constexpr int kSensorCount = 10'000;
  define("ALTER TABLE flow SET (valid_for = '2s')");
  for (int first_line = 0; first_line < kSensorCount; first_line += 500) {
    std::vector<Row> rows;
    for (int line = first_line; line < first_line + 500; ++line) {
      rows.push_back({0, line, 1.0, cluster.get_time() - (line * 200us)});
    }
    clients[0]->start_request<PublishResult>(&client::ClientCore::publish_readings, "flow", rows);
  }
  run_for(100ms);
  get_leader(0).get_process().set_extra_background_delay(5ms);
  const Submission query = submit_sql(0, kCountFresh, {10s});
  const Decision decision = wait_for_answer(query);
  ASSERT_THAT(decision, is_committed());
  EXPECT_GT(std::get<std::int64_t>(decision.result.rows.at(0).at(0)), kSensorCount * 8 / 10);
  EXPECT_LT(query.get_latency(), 200ms);
}

TEST_F(SkippedDataTest, IsFreshInABlockDoesNotSkipARowOfAnEarlierStatement) {
  publish_flow(0, 1, 1);
  const Submission block = begin_transaction(0, {.timeout = 5s});
  run_statement(block, fmt::format("{} AND line % 2 = 0", kCountFresh));
  for (int sample = 0; sample < 25; ++sample) {
    submit_flow(0, 1, 1);
    run_for(20ms);
  }
  const Result<ResultSet> result = run_statement(block, kCountFresh);
  ASSERT_TRUE(std::holds_alternative<Error>(result));
  EXPECT_EQ(std::get<Error>(result).reason, Reason::kStaleReading);
}

TEST_F(SkippedDataTest, IsFreshInABlockSkipsADeadSensorAfterOtherReadings) {
  publish_flow(1, 0, 1);
  publish_flow(0, 0, 1);
  const Submission block = begin_transaction(0, {.timeout = 5s});
  run_statement(block, "SELECT count(*) FROM flow WHERE site = 2 AND is_fresh(sampled_at)");
  run_for(2s);
  const Result<ResultSet> result = run_statement(block, kCountFresh);
  ASSERT_TRUE(std::holds_alternative<ResultSet>(result));
  EXPECT_THAT(std::get<ResultSet>(result).rows, ElementsAre(Row{0}));
}

TEST_F(SkippedDataTest, IsFreshInALongStatementDoesNotSkipARowOfAnEarlierStatement) {
  publish_flow(0, 1, 1);
  const Submission block = begin_transaction(0, {.timeout = 5s});
  run_statement(block, fmt::format("{} AND line % 2 = 0", kCountFresh));
  run_for(500ms);
  const Result<ResultSet> result = run_statement(
      block, fmt::format("DO $$ DECLARE n bigint := 0; BEGIN FOR i IN 1..20000 LOOP n := n + 1; "
                         "END LOOP; {} INTO n; END $$",
                         kCountFresh));
  ASSERT_TRUE(std::holds_alternative<Error>(result));
  EXPECT_EQ(std::get<Error>(result).reason, Reason::kStaleReading);
}

TEST_F(SkippedDataTest, IsReachableWaitsForALock) {
  const Submission holder = lock_feeder();
  const Submission update = submit_sql(
      0, "UPDATE feeder SET load_kw = load_kw - 10 WHERE id = 0 AND is_reachable(site)", {2s});
  run_for(1s);
  ASSERT_THAT(commit_transaction(holder), is_committed());
  const Decision decision = wait_for_answer(update);
  EXPECT_THAT(decision, is_committed());
  EXPECT_THAT(decision.result.skipped_sites, IsEmpty());
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 11);
}

TEST_F(SkippedDataTest, IsReachableWaitsForALockThatDelaysAVote) {
  const Submission holder = lock_feeder();
  const Submission update = submit_sql(0, R"(DO $$ BEGIN CALL shed(1, 0,
      (SELECT count(*) FROM feeder WHERE id = 1 AND is_reachable(site))); END $$)",
                                       {2s});
  run_for(1s);
  ASSERT_THAT(commit_transaction(holder), is_committed());
  EXPECT_THAT(wait_for_answer(update).result.skipped_sites, IsEmpty());
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 5);
}

TEST_F(SkippedDataTest, IsReachableSkipsASiteThatFailsDuringALockWait) {
  lock_feeder();
  const Submission update = submit_sql(
      0, "UPDATE feeder SET load_kw = load_kw - 10 WHERE id = 0 AND is_reachable(site)", {2s});
  run_for(100ms);
  faults.kill_nodes(cluster.list_nodes_at(1), 20s);
  const Decision decision = wait_for_answer(update);
  EXPECT_THAT(decision, is_committed());
  EXPECT_THAT(decision.result.skipped_sites, ElementsAre(1));
}

}  // namespace
}  // namespace firmdb::sim
