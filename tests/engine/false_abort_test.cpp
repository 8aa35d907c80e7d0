// Transactions that nothing conflicts with must not abort, and those with a conflict still must.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr TransactionOptions kLongBlock{30s};

class FalseAbortTest : public EngineTest {
 public:
  FalseAbortTest() {
    define(R"(
      CREATE TABLE command (site integer, id integer, PRIMARY KEY (site, id))
      WITH (site_column = site);
      CREATE TABLE rating (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
      WITH (site_column = site, time_column = sampled_at, valid_for = '50s'))");
  }

  /// Takes 3 s, in which site 3 frees deleted rows and old versions.
  void insert_and_delete_commands() {
    for (int id = 0; id < 30; ++id) {
      query_rows(3, fmt::format("INSERT INTO command VALUES (3, {})", id));
      query_rows(3, fmt::format("DELETE FROM command WHERE site = 3 AND id = {}", id));
      run_for(100ms);
    }
  }

  void publish_rating() {
    const std::vector<Row> rows{{3, 1.0, cluster.get_time()}};
    clients[3]->run_request<PublishResult>(&client::ClientCore::publish_readings, "rating", rows);
  }

  /// Takes 6 s. The garbage collection of site 3 advances with its log.
  void collect_deleted_rows() {
    for (int step = 0; step < 600; ++step) {
      publish_rating();
      run_for(10ms);
    }
  }

  void delete_even_commands_and_fail_over() {
    const auto run_loops = [&](int first, int end, const char* statement) {
      for (; first < end; first += 1000) {
        query_rows(3, fmt::format("DO $$ BEGIN FOR i IN {}..{} LOOP {}; END LOOP; END $$", first,
                                  first + 999, statement));
      }
    };
    // These are more keys than a follower lists one by one. New rows make it free them.
    run_loops(0, 8000, "INSERT INTO command VALUES (3, 2 * i)");
    run_loops(0, 8000, "DELETE FROM command WHERE site = 3 AND id = 2 * i");
    collect_deleted_rows();
    run_loops(8000, 12'000, "INSERT INTO command VALUES (3, 2 * i)");
    faults.kill_nodes({&get_leader(3)}, 10s);
    run_for(1s);
  }

  Submission begin_with_reads(const std::string& first_statement) {
    const Submission block = begin_transaction(0, kLongBlock);
    run_statement(block, first_statement);
    run_statement(block, "SELECT * FROM feeder WHERE site = 2 AND id = 0");
    return block;
  }
};

TEST_F(FalseAbortTest, DeleteOfAnotherRowDoesNotAbortABlock) {
  const Submission block = begin_transaction(0, kLongBlock);
  run_statement(block, "SELECT count(*) FROM feeder WHERE site = 3");
  run_statement(block, "INSERT INTO command VALUES (3, 1000)");
  insert_and_delete_commands();
  EXPECT_THAT(commit_transaction(block), is_committed());
}

TEST_F(FalseAbortTest, DeleteOfAnotherRowDoesNotAbortABlockAfterAFailover) {
  const Submission block = begin_transaction(0, kLongBlock);
  run_statement(block, "SELECT count(*) FROM feeder WHERE site = 3");
  run_statement(block, "INSERT INTO command VALUES (3, 1000)");
  insert_and_delete_commands();
  faults.kill_nodes({&get_leader(3)}, 10s);
  collect_deleted_rows();
  EXPECT_THAT(commit_transaction(block), is_committed());
}

TEST_F(FalseAbortTest, DeletesAroundAMissingKeyDoNotAbortABlockAfterAFailover) {
  const Submission block = begin_transaction(0, kLongBlock);
  for (int id = 1001; id < 16'000; id += 2000) {
    run_statement(block, fmt::format("INSERT INTO command VALUES (3, {})", id));
  }
  delete_even_commands_and_fail_over();
  EXPECT_THAT(commit_transaction(block), is_committed());
}

TEST_F(FalseAbortTest, DeletesAroundARangeWithRowsDoNotAbortABlockAfterAFailover) {
  query_rows(3,
             "DO $$ BEGIN FOR i IN 0..7 LOOP INSERT INTO command VALUES (3, 1001 + 2000 * i); END "
             "LOOP; END $$");
  const Submission block = begin_transaction(0, kLongBlock);
  for (int id = 1001; id < 16'000; id += 2000) {
    run_statement(
        block,
        fmt::format("SELECT * FROM command WHERE site = 3 AND id >= {} AND id < {}", id, id + 1));
  }
  run_statement(block, "CALL shed(0, 0, 1)");
  delete_even_commands_and_fail_over();
  EXPECT_THAT(commit_transaction(block), is_committed());
}

TEST_F(FalseAbortTest, FreedDeleteOfOneOfTheReadRowsAbortsABlock) {
  query_rows(3, "INSERT INTO command VALUES (3, 8), (3, 9)");
  for (const char* limit : {"", "LIMIT 2"}) {
    query_rows(3, "INSERT INTO command VALUES (3, 7)");
    const Submission block = begin_transaction(0, kLongBlock);
    run_statement(block, fmt::format("SELECT * FROM command WHERE site = 3 ORDER BY id {}", limit));
    run_statement(block, "CALL shed(0, 0, 1)");
    faults.kill_nodes({&get_leader(3)}, 1s);
    run_for(100ms);
    query_rows(3, "DELETE FROM command WHERE site = 3 AND id = 7");
    collect_deleted_rows();
    EXPECT_THAT(commit_transaction(block), is_aborted(Reason::kConflict)) << limit;
  }
}

TEST_F(FalseAbortTest, FreedDeleteOfAReadRowAbortsABlockAfterAFailover) {
  query_rows(3, "INSERT INTO command VALUES (3, 7)");
  const Submission block = begin_transaction(0, kLongBlock);
  run_statement(block, "SELECT count(*) FROM command WHERE site = 3");
  run_statement(block, "CALL shed(0, 0, 1)");
  faults.kill_nodes({&get_leader(3)}, 20s);
  run_for(100ms);
  query_rows(3, "DELETE FROM command WHERE site = 3 AND id = 7");
  collect_deleted_rows();
  EXPECT_THAT(commit_transaction(block), is_aborted(Reason::kConflict));
}

// Every scan of the table would visit the deleted rows that remain.
TEST_F(FalseAbortTest, DeletedRowsAreFreedDuringTheBlock) {
  const Submission block = begin_with_reads("SELECT count(*) FROM feeder WHERE site = 3");
  run_statement(block, "INSERT INTO command VALUES (3, 1000)");
  insert_and_delete_commands();
  collect_deleted_rows();
  const std::vector<protocol::Metric> metrics = get_leader(3).get_shard().get_status().metrics;
  EXPECT_LT(std::ranges::find(metrics, "firmdb_rows", &protocol::Metric::name)->value, 10);
  EXPECT_THAT(commit_transaction(block), is_committed());
}

// The writer reads without locks, and its vote waits for the block until the row is freed.
TEST_F(FalseAbortTest, FreedDeleteOfAReadRowRestartsAWriter) {
  for (const char* condition : {"site = 3 AND id = 7", "site = 3"}) {
    query_rows(3, "INSERT INTO command VALUES (3, 7)");
    const Submission block = begin_transaction(0, {30s, kMaxCriticality});
    run_statement(block, "SELECT * FROM feeder WHERE site IN (2, 3)");
    const std::string statement = fmt::format(R"(DO $$ DECLARE total bigint; BEGIN
        SELECT max(id) INTO total FROM command WHERE {};
        UPDATE feeder SET load_kw = coalesce(total, 0) WHERE site = 2 AND id = 0;
      END $$)",
                                              condition);
    const Submission writer = submit_sql(0, statement, kLongBlock);
    run_for(100ms);
    query_rows(3, "DELETE FROM command WHERE site = 3");
    collect_deleted_rows();
    EXPECT_THAT(commit_transaction(block), is_committed());
    EXPECT_THAT(wait_for_answer(writer), is_committed());
    EXPECT_EQ(get_load(2, 0), 0) << condition;
  }
}

TEST_F(FalseAbortTest, IdleReaderCommits) {
  const Submission block = begin_with_reads("SELECT * FROM feeder WHERE site = 3 AND id = 0");
  insert_and_delete_commands();
  EXPECT_THAT(commit_transaction(block), is_committed());
}

TEST_F(FalseAbortTest, IdleReaderOfAReplacedSampleAborts) {
  publish_rating();
  const Submission block = begin_transaction(0, kLongBlock);
  run_statement(block, "SELECT * FROM rating WHERE site = 3");
  publish_rating();
  run_statement(block, "SELECT * FROM feeder WHERE site = 2 AND id = 0");
  insert_and_delete_commands();
  EXPECT_THAT(commit_transaction(block), is_aborted(Reason::kConflict));
}

TEST_F(FalseAbortTest, RecentReaderKeepsItsTimestamp) {
  publish_rating();
  const Submission block = begin_with_reads("SELECT * FROM rating WHERE site = 3");
  publish_rating();
  run_for(500ms);
  EXPECT_THAT(commit_transaction(block), is_committed());
}

TEST_F(FalseAbortTest, RepeatedReadsOfOneKeyCountOnce) {
  EXPECT_THAT(run_sql(0, R"(DO $$ DECLARE kw bigint; BEGIN
                FOR step IN 1..5000 LOOP
                  SELECT load_kw INTO kw FROM feeder WHERE site = 3 AND id = 0;
                END LOOP;
              END $$)"),
              is_committed());
}

TEST_F(FalseAbortTest, WrongPredictionAbortsNoBlock) {
  define(R"(
    CREATE PROCEDURE halve_load() LANGUAGE plpgsql AS $$ BEGIN
      UPDATE feeder SET load_kw = load_kw / 2 WHERE site = 0 AND id = 1;
    END $$;
    CREATE PROCEDURE check_rating(limit_mw float8) LANGUAGE plpgsql AS $$ BEGIN
      IF (SELECT mw FROM rating WHERE site = 3) > limit_mw THEN
        PERFORM trigger_transaction(shed(0, 0, 1));
        PERFORM trigger_transaction(halve_load());
      END IF;
    END $$;
    CREATE RULE corridor AS ON UPDATE TO flow WHERE NEW.mw >= 0
    DO ALSO SELECT trigger_transaction(check_rating(NEW.mw), criticality => 15))");
  publish_rating();
  for (const double limit_mw : {1000.0, 0.0}) {
    const Submission block = begin_transaction(0, kLongBlock);
    run_statement(block, "UPDATE feeder SET load_kw = load_kw WHERE site = 0");
    const std::uint64_t predicted_count = get_counter("predicted_children");
    publish_flow(0, static_cast<int>(limit_mw), limit_mw);
    run_for(200ms);
    EXPECT_EQ(get_counter("predicted_children"), predicted_count + 2);
    // A right guess preempts the block like any other child.
    EXPECT_THAT(commit_transaction(block),
                limit_mw > 0 ? is_committed() : is_aborted(Reason::kConflict));
  }
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
  EXPECT_EQ(get_load(0, 1), kInitialLoad / 2);
}

}  // namespace
}  // namespace firmdb::sim
