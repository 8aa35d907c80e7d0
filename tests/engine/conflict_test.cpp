// Interactive transactions, locks and high-priority abort.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using ConflictTest = EngineTest;

constexpr TransactionOptions kTopClass{100ms, kMaxCriticality};
constexpr const char* kLockRemoteRow = "SELECT * FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE";
constexpr const char* kHalveRemoteRow =
    "UPDATE feeder SET load_kw = load_kw / 2 WHERE site = 3 AND id = 0";

/// The latency of a top-class `statement` from site 0, which must commit.
Duration measure_top_class(EngineTest& test, const std::string& statement) {
  const Submission submission = test.submit_sql(0, statement, kTopClass);
  EXPECT_THAT(test.wait_for_answer(submission), is_committed());
  test.run_for(2 * kRoundTrip);
  return submission.get_latency();
}

/// The first run compiles the statement.
Duration measure_uncontended(EngineTest& test, const std::string& statement) {
  measure_top_class(test, statement);
  return measure_top_class(test, statement);
}

TEST_F(ConflictTest, InteractiveTransactionReadsItsOwnWritesAndCommits) {
  const Submission transaction = begin_transaction(0);
  run_statement(transaction, kHalveRemoteRow);
  EXPECT_EQ(std::get<ResultSet>(run_statement(transaction, kLockRemoteRow)).rows,
            (std::vector<Row>{{3, 0, 50}}));
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
  EXPECT_THAT(commit_transaction(transaction), is_committed());
  EXPECT_EQ(get_load(3, 0), 50);
}

TEST_F(ConflictTest, IdleLowCriticalityHolderDoesNotDelayTheTopClass) {
  const Duration uncontended = measure_uncontended(*this, "CALL shed_pair(0, 1)");
  const Submission holder = begin_transaction(1);
  run_statement(holder, kLockRemoteRow);
  ASSERT_EQ(count_locks(3), 1);
  EXPECT_LT(measure_top_class(*this, "CALL shed_pair(0, 1)"), uncontended + 1ms);
  EXPECT_THAT(wait_for_answer(holder), is_aborted(Reason::kConflict));
}

TEST_F(ConflictTest, PreparedLowCriticalityHolderDelaysTheTopClassByOneRoundTrip) {
  const Duration uncontended = measure_uncontended(*this, kHalveRemoteRow);
  // The holder is prepared at site 3, and waits for the vote of site 2.
  faults.degrade_link(1, 2, 1.0, {}, 80ms);
  submit_sql(1, "DO $$ BEGIN CALL shed(3, 0, 1); CALL shed(2, 0, 1); END $$");
  run_until_sent<site::YesVote>(3);
  EXPECT_LT(measure_top_class(*this, kHalveRemoteRow), uncontended + kRoundTrip + 2ms);
  EXPECT_GT(get_counter("preemptions"), 0);
}

TEST_F(ConflictTest, LowCriticalityWriterWaitsForAMoreCriticalHolder) {
  const Submission holder = begin_transaction(1, {1s, 9});
  run_statement(holder, kHalveRemoteRow);
  const Submission writer = submit_call(0, "shed_pair", {0, 10});
  run_for(100ms);
  EXPECT_FALSE(writer.answer->value);
  EXPECT_THAT(commit_transaction(holder), is_committed());
  EXPECT_THAT(wait_for_answer(writer), is_committed());
  EXPECT_EQ(get_load(3, 0), 40);
}

TEST_F(ConflictTest, AbandonedTransactionLosesItsLocksAtItsControlPoint) {
  const Submission transaction = begin_transaction(0, {100ms});
  run_statement(transaction, kLockRemoteRow);
  run_until(transaction.deadline - 20ms);
  EXPECT_EQ(count_locks(3), 1);
  run_until(transaction.deadline + 1ms);
  EXPECT_EQ(count_locks(3), 0);
  EXPECT_THAT(wait_for_answer(transaction), is_aborted(Reason::kDeadlineMissed));
}

TEST_F(ConflictTest, RangeReadAdmitsNoPhantom) {
  define(R"(
    CREATE PROCEDURE add_first_spare(p_site integer) LANGUAGE plpgsql AS $$
    DECLARE spare_count bigint;
    BEGIN
      SELECT count(*) INTO spare_count FROM feeder WHERE id >= 10;
      IF spare_count = 0 THEN INSERT INTO feeder VALUES (p_site, 10, 0); END IF;
    END $$;)");
  const Submission first = submit_call(0, "add_first_spare", {0});
  const Submission second = submit_call(3, "add_first_spare", {3});
  EXPECT_THAT(wait_for_answer(first), is_committed());
  EXPECT_THAT(wait_for_answer(second), is_committed());
  EXPECT_THAT(query_rows(1, "SELECT * FROM feeder WHERE id >= 10"), testing::SizeIs(1));
}

}  // namespace
}  // namespace firmdb::sim
