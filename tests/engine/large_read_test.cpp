// Reads that the shard's thread serves in many steps.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr std::int64_t kRowCount = 19'000;
constexpr std::int64_t kLastId = kRowCount - 1;
/// At this cost of a task, reading the table takes 30 ms, and one step of it 1.6 ms.
constexpr Duration kSlowTaskCost = 100us;
constexpr Duration kMaxCriticalLatency = 12ms;

class LargeReadTest : public EngineTest {
 public:
  LargeReadTest() {
    define(R"(CREATE TABLE meter (site integer, id integer, kwh bigint, PRIMARY KEY (site, id))
                WITH (site_column = site);
              CREATE PROCEDURE add_meters(first_id integer) LANGUAGE plpgsql AS $$ BEGIN
                FOR new_id IN first_id..first_id + 999 LOOP
                  INSERT INTO meter VALUES (0, new_id, 1);
                END LOOP;
              END $$;
              CREATE PROCEDURE set_meters(first_id integer, second_id integer, new_kwh bigint)
              LANGUAGE plpgsql AS $$ BEGIN
                UPDATE meter SET kwh = new_kwh WHERE site = 0 AND id IN (first_id, second_id);
              END $$;
              CREATE PROCEDURE store_total() LANGUAGE plpgsql AS $$ DECLARE total bigint; BEGIN
                SELECT sum(kwh) INTO total FROM meter WHERE site = 0;
                UPDATE feeder SET load_kw = total WHERE site = 1 AND id = 0;
              END $$)");
    add_meters(0, kRowCount);
  }

  void add_meters(std::int64_t first_id, std::int64_t end_id) {
    for (; first_id < end_id; first_id += 1000) {
      call_critical("add_meters", {first_id});
    }
    run_for(kRoundTrip);
  }

  void slow_site() { faults.slow_cpus(cluster.list_replicas(0), kSlowTaskCost, 10s); }

  /// Returns the latency.
  Duration call_critical(const std::string& procedure, const Row& arguments) {
    const Submission call = submit_call(0, procedure, arguments, {200ms, kMaxCriticality});
    EXPECT_THAT(wait_for_answer(call), is_committed());
    return call.get_latency();
  }

  Decision wait_with_critical_calls(const Submission& query,
                                    Duration max_latency = kMaxCriticalLatency) {
    const std::uint64_t leadership_count = get_counter("leaderships");
    while (!query.answer->value) {
      EXPECT_LT(call_critical("shed", {0, 0, 0}), max_latency);
    }
    EXPECT_EQ(get_counter("leaderships"), leadership_count);
    return wait_for_answer(query);
  }
};

TEST_F(LargeReadTest, SelectDoesNotDelayCriticalWork) {
  slow_site();
  for (const SiteId home : {0, 1}) {
    const Decision decision =
        wait_with_critical_calls(submit_sql(home, "SELECT id FROM meter ORDER BY id", {2s, 0}));
    ASSERT_EQ(decision.result.rows.size(), kRowCount);
    for (std::int64_t id = 0; const Row& row : decision.result.rows) {
      ASSERT_EQ(row, Row{id++});
    }
  }
}

TEST_F(LargeReadTest, ValidationDoesNotDelayCriticalWork) {
  slow_site();
  EXPECT_THAT(wait_with_critical_calls(submit_call(1, "store_total", {}, {2s, 0})), is_committed());
  EXPECT_EQ(get_load(1, 0), kRowCount);
}

TEST_F(LargeReadTest, KeyIsReadAfterARangeThatFillsTheReply) {
  add_meters(kRowCount, 21'000);
  for (const std::int64_t count : {19'999, 20'000, 20'001}) {
    const std::string query = fmt::format(
        "SELECT (SELECT count(*) FROM meter WHERE site = 0 AND id < {}), "
        "(SELECT id FROM meter WHERE site = 0 AND id = 20500), "
        "(SELECT id FROM meter WHERE site = 0 AND id = 20600)",
        count);
    EXPECT_EQ(wait_for_answer(submit_sql(1, query, {2s, 0})).result.rows,
              (std::vector<Row>{{count, std::int64_t{20'500}, std::int64_t{20'600}}}));
  }
}

TEST_F(LargeReadTest, AllStepsReadOneSnapshot) {
  slow_site();
  const Submission query = submit_sql(1, "SELECT sum(kwh) FROM meter", {2s, 0});
  run_until_sent<site::ReadBatch<site::Read>>(1);
  run_for(kRoundTrip);
  call_critical("set_meters", {0, kLastId, 5});
  ASSERT_FALSE(query.answer->value);
  EXPECT_EQ(wait_for_answer(query).result.rows, std::vector<Row>{{kRowCount}});
}

TEST_F(LargeReadTest, ValidationFindsAChangeInItsLastStep) {
  const Submission call = submit_call(1, "store_total", {}, {2s, 0});
  run_until_sent<site::ReadBatch<site::ReadReply>>(0);
  call_critical("set_meters", {kLastId, kLastId, 5});
  const Decision decision = wait_for_answer(call);
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(decision.timeline.attempt_count, 2);
  EXPECT_EQ(get_load(1, 0), kRowCount + 4);
}

TEST_F(LargeReadTest, LaterStepWaitsForAnIntent) {
  for (const bool is_locking : {false, true}) {
    const std::int64_t kwh = is_locking ? 3 : 2;
    submit_sql(3, fmt::format("CALL set_meters({0}, {0}, {1})", kLastId, kwh), {1s, 9});
    run_until_sent<site::YesVote>(0);
    const std::uint64_t wait_count = get_counter("read_waits");
    const std::string query = "SELECT sum(kwh) FROM meter WHERE site = 0";
    const std::vector<Row> expected{{kRowCount - 1 + kwh}};
    if (is_locking) {
      const Submission transaction = begin_transaction(0);
      EXPECT_EQ(std::get<ResultSet>(run_statement(transaction, query)).rows, expected);
      EXPECT_THAT(commit_transaction(transaction), is_committed());
    } else {
      EXPECT_EQ(query_rows(0, query), expected);
    }
    EXPECT_GT(get_counter("read_waits"), wait_count);
  }
}

TEST_F(LargeReadTest, StatementOfABlockReturnsAllRows) {
  const Submission transaction = begin_transaction(1, {2s});
  EXPECT_EQ(std::get<ResultSet>(run_statement(transaction, "SELECT * FROM meter")).rows.size(),
            kRowCount);
  EXPECT_THAT(commit_transaction(transaction), is_committed());
}

TEST_F(LargeReadTest, RowLimitsSpanSteps) {
  call_critical("add_meters", {kRowCount});
  const std::string two_ranges = R"(DO $$ BEGIN
      PERFORM count(*) FROM meter WHERE site = 0 AND id >= 0;
      PERFORM count(*) FROM meter WHERE site = 0 AND id >= 1; END $$)";
  EXPECT_THAT(run_sql(0, two_ranges), is_committed());
  EXPECT_EQ(query_rows(1, "SELECT count(*) FROM meter"), std::vector<Row>{{20'000}});
  call_critical("add_meters", {20'000});
  for (const SiteId home : {0, 1}) {
    EXPECT_EQ(query_rows(home, "SELECT count(*) FROM meter"), std::vector<Row>{{21'000}});
    EXPECT_THAT(run_sql(home, "SELECT count(*) FROM feeder LEFT JOIN meter ON kwh = load_kw"),
                is_aborted(Reason::kLimitExceeded));
    EXPECT_EQ(query_rows(home, "SELECT id FROM meter WHERE site = 0 LIMIT 2500").size(), 2500);
  }
}

TEST_F(LargeReadTest, CriticalQueryDoesNotWaitForALessCriticalRun) {
  const std::string query = "SELECT sum(kwh) FROM meter WHERE site = 0";
  query_rows(0, query);
  get_leader(0).get_process().set_extra_background_delay(100ms);
  submit_sql(0, query, {1s, 0});
  run_for(kRoundTrip);
  EXPECT_THAT(run_sql(0, query, {150ms, kMaxCriticality}), is_committed());
}

constexpr std::int64_t kPagedRowCount = 80'000;
constexpr std::int64_t kLastPagedId = kPagedRowCount - 1;

/// The table has five pages.
class PagedReadTest : public LargeReadTest {
 public:
  PagedReadTest() { add_meters(kRowCount, kPagedRowCount); }

  void run_until_pages_are_sent(int page_count) {
    for (int index = 0; index < page_count; ++index) {
      run_until_sent<site::ReadBatch<site::ReadReply>>(0);
    }
  }
};

TEST_F(PagedReadTest, DoesNotDelayCriticalWork) {
  // The limit of a single page, plus the time of one step.
  constexpr Duration kMaxLatency = kMaxCriticalLatency + 1600us;
  slow_site();
  for (const SiteId home : {0, 1}) {
    const Decision decision = wait_with_critical_calls(
        submit_sql(home, "SELECT count(*), max(id) FROM meter", {4s, 0}), kMaxLatency);
    EXPECT_EQ(decision.result.rows, (std::vector<Row>{{kPagedRowCount, kLastPagedId}}));
  }
  EXPECT_THAT(wait_with_critical_calls(submit_call(1, "store_total", {}, {4s, 0}), kMaxLatency),
              is_committed());
  EXPECT_EQ(get_load(1, 0), kPagedRowCount);
}

TEST_F(PagedReadTest, KeepsItsSnapshotBeyondTheUsualRetention) {
  const std::string statement = "SELECT sum(kwh) FROM meter WHERE site = 0";
  query_rows(1, statement);
  get_leader(1).get_process().set_extra_background_delay(1500ms);
  const Submission query = submit_sql(1, statement, {20s, 0});
  run_until_pages_are_sent(1);
  while (!query.answer->value) {
    call_critical("set_meters", {0, kLastPagedId, 5});
    run_for(100ms);
  }
  const Decision decision = wait_for_answer(query);
  EXPECT_EQ(decision.result.rows, std::vector<Row>{{kPagedRowCount}});
  EXPECT_EQ(decision.timeline.attempt_count, 1);
}

TEST_F(PagedReadTest, ValidationFindsChangesInReleasedPages) {
  std::int64_t expected_total = kPagedRowCount;
  for (const auto& [statement, difference] :
       {std::pair("CALL set_meters(19999, 19999, 5)", 4),
        std::pair("CALL set_meters(20000, 20000, 5)", 4),
        std::pair("DELETE FROM meter WHERE site = 0 AND id = 20000", -5),
        std::pair("INSERT INTO meter VALUES (0, 20000, 7)", 7)}) {
    SCOPED_TRACE(statement);
    const Submission call = submit_call(1, "store_total", {}, {4s, 0});
    run_until_pages_are_sent(2);
    EXPECT_THAT(run_sql(0, statement), is_committed());
    EXPECT_EQ(wait_for_answer(call).timeline.attempt_count, 2);
    expected_total += difference;
    EXPECT_EQ(get_load(1, 0), expected_total);
  }
}

TEST_F(PagedReadTest, SurvivesAFailoverOfEitherSite) {
  for (const SiteId site : {0, 1}) {
    const Submission query = submit_sql(1, "SELECT count(*) FROM meter", {4s, 0});
    run_until_pages_are_sent(2);
    faults.kill_nodes({&get_leader(site)}, 10s);
    EXPECT_EQ(wait_for_answer(query).result.rows, std::vector<Row>{{kPagedRowCount}});
  }
}

TEST_F(PagedReadTest, SendsALostPageAgain) {
  const Submission query = submit_sql(1, "SELECT count(*) FROM meter WHERE site = 0", {4s, 0});
  run_until_pages_are_sent(2);
  faults.reset_sessions(get_leader(1));
  EXPECT_EQ(wait_for_answer(query).result.rows, std::vector<Row>{{kPagedRowCount}});
}

TEST_F(PagedReadTest, StatementsOfABlockSeeItsWrites) {
  const Submission transaction = begin_transaction(1, {4s});
  const auto sum_meters = [&] {
    return std::get<ResultSet>(run_statement(transaction, "SELECT sum(kwh) FROM meter")).rows;
  };
  EXPECT_EQ(sum_meters(), std::vector<Row>{{kPagedRowCount}});
  run_statement(transaction, "UPDATE meter SET kwh = 2 WHERE id % 1000 = 0");
  const std::vector<Row> expected{{kPagedRowCount + (kPagedRowCount / 1000)}};
  EXPECT_EQ(sum_meters(), expected);
  EXPECT_THAT(commit_transaction(transaction), is_committed());
  EXPECT_EQ(query_rows(1, "SELECT sum(kwh) FROM meter"), expected);
  EXPECT_EQ(count_locks(0), 0);
}

TEST_F(PagedReadTest, EachPageHasItsOwnStepLimit) {
  EXPECT_EQ(query_rows(1, "SELECT sum(kwh * 1.5) FROM meter WHERE id::text LIKE '%7'"),
            std::vector<Row>{{1.5 * kPagedRowCount / 10}});
}

TEST_F(LargeReadTest, PagesOfAWideTableFitTheMemoryLimit) {
  std::string columns;
  for (int index = 2; index < 256; ++index) {
    columns += fmt::format("c{} integer, ", index);
  }
  define(
      fmt::format("CREATE TABLE wide (site integer, id integer, {} PRIMARY KEY (site, id)) WITH "
                  "(site_column = site)",
                  columns));
  for (int first_id = 0; first_id < 25'000; first_id += 1000) {
    query_rows(0,
               fmt::format("INSERT INTO wide SELECT 0, id + {} FROM meter LIMIT 1000", first_id));
  }
  EXPECT_EQ(query_rows(1, "SELECT count(*) FROM wide"), std::vector<Row>{{25'000}});
}

TEST_F(PagedReadTest, FollowsManyRoundsOfDependentReads) {
  std::string first_id = "0";
  for (int depth = 0; depth < 7; ++depth) {
    first_id = fmt::format(
        "(SELECT min(id) + 1 FROM meter WHERE site = 0 AND id < 5000 AND id >= {})", first_id);
  }
  EXPECT_EQ(query_rows(0, "SELECT count(*) FROM meter WHERE id >= " + first_id),
            std::vector<Row>{{kPagedRowCount - 7}});
}

}  // namespace
}  // namespace firmdb::sim
