// Old versions, read sets and added columns stay within the memory that a site has for them.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr std::size_t kLimitBytes = std::size_t{3} << 20U;
/// The minimum budget for old versions, and that for read sets.
constexpr double kBudgetBytes = 64 << 20;

class MemoryBudgetTest : public EngineTest {
 protected:
  MemoryBudgetTest()
      : EngineTest(
            [](ClusterOptions& options) { options.engine.row_memory_limit_bytes = kLimitBytes; }) {
    define(R"(
      CREATE TABLE note (site integer, id integer, body text, revision bigint, PRIMARY KEY (site, id))
        WITH (site_column = site);
      CREATE PROCEDURE increment_notes(row_count integer) LANGUAGE plpgsql AS $$ BEGIN
        FOR note_id IN 1..row_count LOOP
          UPDATE note SET revision = revision + 1 WHERE site = 0 AND id = note_id;
        END LOOP;
      END $$;)");
  }

  void insert_notes(int row_count, int body_bytes) {
    for (int id = 1; id <= row_count; ++id) {
      ASSERT_THAT(run_sql(0, fmt::format("INSERT INTO note VALUES (0, {}, repeat('x', {}), 0)", id,
                                         body_bytes)),
                  is_committed());
    }
  }

  double read_metric(const std::string& name) {
    const std::vector<protocol::Metric> metrics = get_leader(0).get_shard().get_status().metrics;
    return metrics.at(std::ranges::find(metrics, name, &protocol::Metric::name) - metrics.begin())
        .value;
  }
};

TEST_F(MemoryBudgetTest, ShedsUpdatesOfLargeRowsByCriticality) {
  constexpr int kRowCount = 40;
  insert_notes(kRowCount, 50'000);
  // 120 MB of old versions, all voted on before the first applies.
  std::vector<Submission> updates(60);
  for (Submission& update : updates) {
    update = submit_call(3, "increment_notes", {kRowCount}, {.criticality = 0});
  }
  std::int64_t committed_count = 0;
  for (const Submission& update : updates) {
    if (const Decision decision = wait_for_answer(update); decision.status == Status::kCommitted) {
      ++committed_count;
    } else {
      EXPECT_THAT(decision, ends_with(Status::kRefused, Reason::kOverload));
    }
  }
  EXPECT_GT(committed_count, 10);
  EXPECT_THAT(wait_for_answer(submit_call(0, "increment_notes", {kRowCount}, {.criticality = 15})),
              is_committed());
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 10)", {.criticality = 0}), is_committed());
  EXPECT_LT(read_metric("firmdb_old_version_bytes"), kBudgetBytes);

  run_for(1s);
  EXPECT_THAT(wait_for_answer(submit_call(0, "increment_notes", {kRowCount}, {.criticality = 0})),
              is_committed());
  EXPECT_EQ(query_rows(0, "SELECT revision FROM note WHERE site = 0 AND id = 1"),
            std::vector<Row>{{committed_count + 2}});
}

TEST_F(MemoryBudgetTest, MinorUpdatesDoNotGetACriticalOneRefused) {
  // The version log holds one such row in a block of almost twice its size.
  constexpr int kRowCount = 70;
  insert_notes(kRowCount, 29'000);
  std::vector<Submission> updates(60);
  for (Submission& update : updates) {
    update = submit_call(3, "increment_notes", {kRowCount}, {.criticality = 0});
  }
  for (const Submission& update : updates) {
    wait_for_answer(update);
  }
  run_for(50ms);
  EXPECT_NEAR(read_metric("firmdb_old_version_bytes") / kBudgetBytes, 0.55, 0.06);
  // Readings are never refused, so they can exceed every share.
  define(R"(CREATE TABLE waveform (site integer PRIMARY KEY, body text, sampled_at timestamptz)
            WITH (site_column = site, time_column = sampled_at, valid_for = '1s'))");
  for (int count = 0; read_metric("firmdb_old_version_bytes") <= 0.9 * kBudgetBytes; ++count) {
    ASSERT_LT(count, 5000);
    clients[0]->start_request<PublishResult>(
        &client::ClientCore::publish_readings, "waveform",
        std::vector<Row>{{0, std::string(29'000, 'x'), cluster.get_time()}});
    run_for(300us);
  }
  EXPECT_THAT(wait_for_answer(submit_call(0, "increment_notes", {1}, {.criticality = 15})),
              is_committed());
}

TEST_F(MemoryBudgetTest, ShedsUpsertsOfLargeRows) {
  constexpr int kRowCount = 70;
  insert_notes(kRowCount, 29'000);
  define(R"(CREATE PROCEDURE replace_note(note_id integer) LANGUAGE plpgsql AS $$ BEGIN
      INSERT INTO note VALUES (0, note_id, repeat('y', 29000), 0) ON CONFLICT (site, id)
      DO UPDATE SET body = excluded.body, revision = excluded.revision; END $$)");
  double max_bytes = 0;
  for (int count = 0; count < 1500; ++count) {
    submit_call(0, "replace_note", {1 + (count % kRowCount)}, {.criticality = 0});
    run_for(400us);
    // The simulated cost of applying this many bytes can cause an election.
    if (cluster.find_leader(0) != nullptr) {
      max_bytes = std::max(max_bytes, read_metric("firmdb_old_version_bytes"));
    }
  }
  EXPECT_NEAR(max_bytes / kBudgetBytes, 0.55, 0.06);
}

TEST_F(MemoryBudgetTest, ShedsWritesOfOpenBlocks) {
  constexpr int kBodyBytes = 60'000;
  int block_count = 0;
  for (;; ++block_count) {
    ASSERT_LT(block_count * kBodyBytes, 1.1 * kBudgetBytes);
    const Submission block = begin_transaction(0, {.timeout = 50s, .criticality = 0});
    const Result<ResultSet> result =
        run_statement(block, fmt::format("INSERT INTO note VALUES (0, {}, repeat('x', {}), 0)",
                                         block_count, kBodyBytes));
    if (const Error* error = std::get_if<Error>(&result)) {
      EXPECT_EQ(error->reason, Reason::kOverload);
      break;
    }
  }
  EXPECT_GT(block_count * kBodyBytes, 0.8 * kBudgetBytes);
}

TEST_F(MemoryBudgetTest, ShedsOpenBlocksForWhatElseTheyRetain) {
  constexpr int kRetainedBytes = 400'000;
  define("CREATE PROCEDURE ignore_text(body text) LANGUAGE plpgsql AS $$ BEGIN END $$");
  for (const std::string& statement :
       {fmt::format("SELECT repeat('x', {})", kRetainedBytes),
        fmt::format("SELECT trigger_transaction(ignore_text(repeat('x', {})))", kRetainedBytes),
        fmt::format("DO $$ BEGIN PERFORM trigger_transaction(ignore_text(repeat('x', {})), "
                    "coupling => 'deferred'); END $$",
                    kRetainedBytes),
        fmt::format("SELECT count(*) FROM note WHERE site = 0 AND body = '{}'",
                    std::string(kRetainedBytes, 'x'))}) {
    SCOPED_TRACE(statement.substr(0, 60));
    std::vector<Submission> blocks;
    for (;;) {
      ASSERT_LT(blocks.size() * kRetainedBytes, 1.1 * kBudgetBytes);
      const Submission block = begin_transaction(0, {.timeout = 50s, .criticality = 0});
      const Result<ResultSet> result = run_statement(block, statement);
      if (const Error* error = std::get_if<Error>(&result)) {
        EXPECT_EQ(error->reason, Reason::kOverload) << error->message;
        break;
      }
      blocks.push_back(block);
    }
    EXPECT_GT(blocks.size() * kRetainedBytes, 0.3 * kBudgetBytes);
    for (const Submission& block : blocks) {
      EXPECT_THAT(commit_transaction(block), is_committed());
    }
  }
}

TEST_F(MemoryBudgetTest, ShedsReadsOfOpenBlocksByCriticality) {
  constexpr int kReadBytes = 40 * 50'000;
  const std::string query = "SELECT max(length(body)) FROM note WHERE site = 0";
  insert_notes(40, 50'000);
  std::vector<Submission> blocks;
  for (;;) {
    ASSERT_LT(blocks.size() * kReadBytes, 1.1 * kBudgetBytes);
    const Submission block = begin_transaction(0, {.timeout = 50s, .criticality = 0});
    const Result<ResultSet> result = run_statement(block, query);
    if (const Error* error = std::get_if<Error>(&result)) {
      EXPECT_EQ(error->reason, Reason::kOverload);
      break;
    }
    blocks.push_back(block);
  }
  EXPECT_GT(blocks.size() * kReadBytes, 0.8 * kBudgetBytes);
  EXPECT_THAT(run_sql(0, query, {.criticality = 1}), is_committed());
  EXPECT_THAT(run_sql(0, "SELECT count(*) FROM feeder WHERE site = 0", {.criticality = 0}),
              is_committed());
  for (const Submission& block : blocks) {
    EXPECT_THAT(commit_transaction(block), is_committed());
  }
  EXPECT_THAT(run_sql(0, query, {.criticality = 0}), is_committed());
}

TEST_F(MemoryBudgetTest, CountsDefaultsThatIncrementsStore) {
  constexpr int kRowCount = 2200;
  insert_notes(kRowCount, 1);
  define(
      fmt::format("ALTER TABLE note ADD COLUMN remark text DEFAULT '{}';", std::string(1000, 'x')));
  const auto increment_note = [&](int id, Criticality criticality) {
    return run_sql(
        0, fmt::format("UPDATE note SET revision = revision + 1 WHERE site = 0 AND id = {}", id),
        {.criticality = criticality});
  };
  int id = 1;
  while (id < kRowCount && increment_note(id, 0).status == Status::kCommitted) {
    ++id;
  }
  EXPECT_LE(read_metric("firmdb_row_memory_bytes"), kLimitBytes);
  EXPECT_THAT(increment_note(id, 0), is_aborted(Reason::kLimitExceeded));
  EXPECT_THAT(increment_note(id, 15), is_committed());
  EXPECT_THAT(increment_note(1, 0), is_committed());
}

}  // namespace
}  // namespace firmdb::sim
