// Legal requests that need far more time or memory than a typical one.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class LargeRequestTest : public EngineTest {
 public:
  LargeRequestTest() {
    define(R"(CREATE PROCEDURE consume_cpu() LANGUAGE plpgsql AS $$
              DECLARE total bigint := 0;
              BEGIN FOR step IN 1..150000 LOOP total := total + step; END LOOP; END $$)");
  }
};

TEST_F(LargeRequestTest, LongRunCausesNoElection) {
  const std::uint64_t leadership_count = get_counter("leaderships");
  faults.slow_cpus(cluster.list_replicas(0), 30us, 1s);
  EXPECT_THAT(run_sql(0, "DO $$ BEGIN CALL consume_cpu(); CALL shed_pair(0, 1); END $$"),
              is_committed());
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 1);
  EXPECT_EQ(get_counter("leaderships"), leadership_count);
}

TEST_F(LargeRequestTest, LongRunFinishesAChainOfDependentReads) {
  EXPECT_THAT(run_sql(0, R"(DO $$ DECLARE kw bigint; BEGIN
                CALL consume_cpu();
                FOR step IN 4..2000 LOOP
                  PERFORM id FROM feeder WHERE site = 0 AND id = step;
                  EXIT WHEN FOUND;
                END LOOP;
                SELECT load_kw INTO kw FROM feeder WHERE site = 2 AND id = 0;
                CALL shed(3, 0, kw / 4);
              END $$)",
                      {300ms}),
              is_committed());
  EXPECT_EQ(get_load(3, 0), kInitialLoad * 3 / 4);
}

TEST_F(LargeRequestTest, LongRunWithDependentReadsDelaysNoCriticalCall) {
  const std::uint64_t leadership_count = get_counter("leaderships");
  faults.slow_cpus(cluster.list_replicas(0), 10us, 2s);
  const Submission minor = submit_sql(0, R"(DO $$ DECLARE kw bigint; BEGIN
                CALL consume_cpu();
                FOR step IN REVERSE 20..3 LOOP
                  SELECT load_kw INTO kw FROM feeder WHERE site = 0 AND id = step;
                  EXIT WHEN FOUND;
                END LOOP;
                CALL shed(3, 0, kw / 4);
              END $$)",
                                      {1s, 0});
  std::vector<Submission> calls;
  for (int count = 0; count < 50; ++count) {
    calls.push_back(submit_sql(0, "SELECT 1", {100ms, kMaxCriticality}));
    run_for(2ms);
  }
  EXPECT_THAT(wait_for_answer(minor), is_committed());
  EXPECT_EQ(get_load(3, 0), kInitialLoad * 3 / 4);
  for (const Submission& call : calls) {
    EXPECT_THAT(wait_for_answer(call), is_committed());
    EXPECT_LT(call.get_latency(), 8ms);
  }
  EXPECT_EQ(get_counter("leaderships"), leadership_count);
}

TEST_F(LargeRequestTest, LongStatementKeepsTheEffectsOfEarlierOnes) {
  const Submission transaction = begin_transaction(0);
  run_statement(transaction, "CALL shed(3, 0, 1)");
  run_statement(transaction, "DO $$ BEGIN CALL shed(3, 0, 2); CALL consume_cpu(); END $$");
  EXPECT_THAT(commit_transaction(transaction), is_committed());
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 3);
}

TEST_F(LargeRequestTest, IntentsDoNotGrowARowPastTheSizeLimit) {
  define(
      "CREATE TABLE note (site int PRIMARY KEY, a text, b text, c text) WITH (site_column=site)");
  const std::string large_text(50'000, 'x');
  const std::string small_text(10'000, 'y');
  query_rows(0, fmt::format("INSERT INTO note VALUES (3, '{}', '', '')", large_text));
  const Submission first =
      submit_sql(0, fmt::format("UPDATE note SET b = '{}' WHERE site = 3", small_text), {500ms});
  run_for(2ms);
  const Submission second =
      submit_sql(1, fmt::format("UPDATE note SET c = '{}' WHERE site = 3", small_text), {500ms});
  EXPECT_THAT((std::vector{wait_for_answer(first), wait_for_answer(second)}),
              testing::UnorderedElementsAre(is_committed(), is_aborted(Reason::kLimitExceeded)));
  query_rows(0, "UPDATE note SET a = '', b = a, c = '' WHERE site = 3");
  EXPECT_EQ(query_rows(0, "SELECT length(b) FROM note"), std::vector<Row>{{50'000}});
}

TEST_F(LargeRequestTest, OneOutcomeReleasesMoreWritesThanFitInALogEntry) {
  constexpr std::int64_t kRowCount = 1000;
  constexpr std::int64_t kCallCount = 600;
  define(fmt::format(R"(
      CREATE TABLE counter (site integer, id integer, total bigint, PRIMARY KEY (site, id))
      WITH (site_column = site);
      CREATE PROCEDURE create_counters() LANGUAGE plpgsql AS $$ BEGIN
        FOR step IN 1..{0} LOOP INSERT INTO counter VALUES (0, step, 0); END LOOP;
      END $$;
      CREATE PROCEDURE increment_counters() LANGUAGE plpgsql AS $$ BEGIN
        FOR step IN 1..{0} LOOP
          UPDATE counter SET total = total + 1 WHERE site = 0 AND id = step;
        END LOOP;
      END $$)",
                     kRowCount));
  query_rows(0, "CALL create_counters()");
  const std::uint64_t leadership_count = get_counter("leaderships");
  faults.isolate_sites({3}, Direction::kBoth, 5s);
  const Submission blocker =
      submit_sql(0, "DO $$ BEGIN CALL increment_counters(); CALL shed(3, 0, 1); END $$", {20s, 1});
  for (int count = 0; count < kCallCount; ++count) {
    ASSERT_THAT(wait_for_answer(submit_call(0, "increment_counters", {})), is_committed());
  }
  ASSERT_LT(cluster.get_time(), faults.get_repair_time());
  EXPECT_THAT(wait_for_answer(blocker), is_committed());
  run_for(1s);
  EXPECT_EQ(query_rows(0, "SELECT min(total), max(total) FROM counter WHERE site = 0"),
            (std::vector<Row>{{kCallCount + 1, kCallCount + 1}}));
  EXPECT_EQ(get_counter("leaderships"), leadership_count);
}

TEST_F(LargeRequestTest, VoteWithTheLargestWritesAndChildrenFitsInALogEntry) {
  define(R"(CREATE TABLE document (site integer, id integer, body text, PRIMARY KEY (site, id))
            WITH (site_column = site);
            CREATE PROCEDURE discard_text(body text) LANGUAGE plpgsql AS $$ BEGIN END $$)");
  EXPECT_THAT(run_sql(0, R"(DO $$ BEGIN
                FOR step IN 1..17 LOOP
                  INSERT INTO document VALUES (3, step, repeat('x', 61000));
                END LOOP;
                FOR step IN 1..256 LOOP
                  PERFORM trigger_transaction(discard_text(repeat('x', 1016)), site => 3,
                                              contingency => discard_text(repeat('x', 1016)));
                END LOOP;
              END $$)"),
              is_committed());
  run_for(1s);
  EXPECT_EQ(list_outcomes("discard_text").size(), 2 * 256);
}

TEST_F(LargeRequestTest, QueuedLongProceduresDoNotStarveCriticalWork) {
  const std::uint64_t leadership_count = get_counter("leaderships");
  faults.slow_cpus(cluster.list_replicas(0), 10us, 1s);
  for (int count = 0; count < 300; ++count) {
    submit_call(0, "consume_cpu", {}, {2s, 0});
  }
  for (int count = 0; count < 10; ++count) {
    EXPECT_THAT(wait_for_answer(submit_call(0, "shed_pair", {0, 1}, {80ms, kMaxCriticality})),
                is_committed());
  }
  EXPECT_EQ(get_counter("leaderships"), leadership_count);
}

TEST_F(LargeRequestTest, OverlappingReadsAreBoundedInTotal) {
  define(
      "CREATE TABLE wide (site integer, id integer, payload text, PRIMARY KEY (site, id)) "
      "WITH (site_column = site)");
  query_rows(0, "INSERT INTO wide VALUES (0, 0, repeat('x', 60000))");
  run_for(kRoundTrip);
  const auto read_repeatedly = [&](int read_count) {
    return run_sql(0, fmt::format("DO $$ BEGIN FOR step IN 1..{} LOOP PERFORM count(*) FROM wide "
                                  "WHERE site = 0 AND id >= -step; END LOOP; END $$",
                                  read_count));
  };
  EXPECT_THAT(read_repeatedly(500), is_committed());
  EXPECT_THAT(read_repeatedly(600), is_aborted(Reason::kLimitExceeded));
}

TEST_F(LargeRequestTest, WrittenRowsAndKeyReadsAreLimited) {
  const auto insert_rows = [&](int row_count) {
    std::string statement = "INSERT INTO feeder VALUES (0, 10, 1)";
    for (int index = 1; index < row_count; ++index) {
      statement += fmt::format(", (0, {}, 1)", 10 + index);
    }
    return run_sql(0, statement);
  };
  EXPECT_THAT(insert_rows(2049).error.message,
              testing::HasSubstr("more than 2048 rows at site 0; use COPY"));
  EXPECT_THAT(insert_rows(2048), is_committed());
  EXPECT_THAT(run_sql(0, "DELETE FROM feeder"), is_aborted(Reason::kLimitExceeded));
  EXPECT_THAT(run_sql(0, R"(DO $$ BEGIN FOR step IN 1..4097 LOOP
                              PERFORM id FROM feeder WHERE site = 0 AND id = step;
                            END LOOP; END $$)"),
              is_aborted(Reason::kLimitExceeded));
}

TEST_F(LargeRequestTest, StatementThatCompilesTooSlowlyIsRefusedInTime) {
  get_leader(0).get_process().set_extra_background_delay(1s);
  EXPECT_THAT(run_sql(0, "CALL shed(0, 0, 1)", {100ms}),
              ends_with(Status::kRefused, Reason::kDeadlineMissed));
}

TEST_F(LargeRequestTest, PublishStopsWhenItsFiringsFillTheLog) {
  define(R"(CREATE PROCEDURE ignore_text(payload text) LANGUAGE plpgsql AS $$ BEGIN END $$;
            CREATE RULE amplify AS ON UPDATE TO flow
            DO ALSO SELECT trigger_transaction(ignore_text(repeat('x', 200000))))");
  // A poll stores few readings with such firings, so those of the first row must fill the log.
  define("CREATE PROCEDURE fill_log(payload text) LANGUAGE plpgsql AS $$ BEGIN END $$");
  for (int index = 0; index < 64; ++index) {
    define(fmt::format(R"(CREATE RULE fill{} AS ON UPDATE TO flow WHERE NEW.line = 0 AND NEW.mw < 2
        DO ALSO SELECT trigger_transaction(fill_log(repeat('x', 200000)), repeat => 'once'))",
                       index));
  }
  std::vector<Row> rows(400);
  for (std::int64_t line = 0; Row & row : rows) {
    row = {0, line++, 1.0, cluster.get_time()};
  }
  const auto result =
      clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "flow", rows);
  EXPECT_GT(get_counter("readings_rejected"), 100);
  // A retransmission can store those rows, so the client must not report them as rejected.
  EXPECT_EQ(result.rejected_count, 0);
  run_for(2s);
  const std::size_t firing_count = list_outcomes("ignore_text").size();
  EXPECT_GE(firing_count, rows.size() - result.unacknowledged_count);
  EXPECT_LE(firing_count, rows.size());
  EXPECT_EQ(publish_flow(0, 0, 2.0).accepted_count, 1);
}

}  // namespace
}  // namespace firmdb::sim
