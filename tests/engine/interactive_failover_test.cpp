// Interactive transactions across leader changes.
#include "client/statement_log.h"
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class InteractiveFailoverTest : public EngineTest {
 protected:
  void expect_statement(const Submission& transaction, const std::string& statement) {
    const Result<ResultSet> result = run_statement(transaction, statement);
    EXPECT_TRUE(std::holds_alternative<ResultSet>(result)) << format_value(result);
  }

  /// Reads feeder 0 at site 0, and adds 1 to feeder 0 at site 3.
  Submission begin_update() {
    const Submission transaction = begin_transaction(0, {.timeout = 1s});
    expect_statement(transaction, "SELECT load_kw FROM feeder WHERE site = 0 AND id = 0");
    expect_statement(transaction,
                     "UPDATE feeder SET load_kw = load_kw + 1 WHERE site = 3 AND id = 0");
    return transaction;
  }

  void kill_leader(SiteId site) { faults.kill_nodes({&get_leader(site)}, 30ms); }
};

TEST_F(InteractiveFailoverTest, SurvivesRepeatedLeaderChangesAtHomeAndAtTheParticipant) {
  const Submission transaction = begin_update();
  for (const SiteId site : {0, 3, 0}) {
    kill_leader(site);
    run_for(150ms);
  }
  EXPECT_THAT(commit_transaction(transaction), is_committed());
  EXPECT_EQ(get_load(3, 0), kInitialLoad + 1);
}

TEST_F(InteractiveFailoverTest, StatementDuringTheFailoverSeesTheEarlierWrites) {
  const Submission transaction = begin_update();
  kill_leader(0);
  const Result<ResultSet> result =
      run_statement(transaction, "SELECT load_kw FROM feeder WHERE site = 3 AND id = 0");
  EXPECT_EQ(std::get<ResultSet>(result).rows, std::vector<Row>{{kInitialLoad + 1}});
  EXPECT_THAT(commit_transaction(transaction), is_committed());
}

TEST_F(InteractiveFailoverTest, CommitsOnceWheneverTheLeaderFailsDuringTheCommit) {
  std::int64_t expected_load = kInitialLoad;
  for (Duration delay{}; delay < 40ms; delay += 500us) {
    const Submission transaction = begin_update();
    cluster.get_scheduler().schedule_after(delay, [this] { kill_leader(0); });
    EXPECT_THAT(commit_transaction(transaction), is_committed()) << delay.count() << " us";
    run_for(200ms);
    ASSERT_EQ(get_load(3, 0), ++expected_load) << delay.count() << " us";
  }
}

TEST_F(InteractiveFailoverTest, AbortsIfARowThatItReadChangesDuringTheFailover) {
  const Submission transaction = begin_update();
  kill_leader(0);
  // The client resends the more critical transaction first.
  const Submission writer = submit_call(0, "shed", {0, 0, 1}, {500ms, kMaxCriticality});
  EXPECT_THAT(commit_transaction(transaction), is_aborted(Reason::kLeaderChanged));
  EXPECT_THAT(wait_for_answer(writer), is_committed());
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
  run_for(50ms);
  EXPECT_EQ(count_locks(0), 0U);
}

TEST_F(InteractiveFailoverTest, AbortsIfItsStatementsExceedTheLog) {
  const Submission transaction = begin_update();
  const std::string text(client::StatementLog::kMaxBytes / 16, 'x');
  for (int count = 0; count < 8; ++count) {
    expect_statement(transaction, fmt::format("SELECT '{}'", text));
  }
  kill_leader(0);
  EXPECT_THAT(commit_transaction(transaction), is_aborted(Reason::kLeaderChanged));
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

class LostLockTest : public InteractiveFailoverTest {
 protected:
  static constexpr auto kSumQuery =
      "SELECT sum(load_kw) FROM feeder WHERE site IN (2, 3) AND id = 0";

  void SetUp() override {
    transaction_ = begin_transaction(0, {.timeout = 10s});
    expect_statement(transaction_, "SELECT load_kw FROM feeder WHERE site = 3 AND id = 0");
  }

  /// Keeps the sum of the two rows.
  void transfer_load(SiteId source, int id) {
    const std::string statement = fmt::format(
        "UPDATE feeder SET load_kw = load_kw + CASE WHEN site = 3 AND id = 0 THEN 1 ELSE -1 END "
        "WHERE (site, id) IN ((3, 0), ({}, {}))",
        source, id);
    EXPECT_THAT(run_sql(2, statement, {1s, kMaxCriticality}), is_committed());
  }

  void replace_leader() {
    kill_leader(3);
    run_for(150ms);
  }

  void expect_conflict(const std::string& statement) {
    const Result<ResultSet> result = run_statement(transaction_, statement);
    ASSERT_TRUE(std::holds_alternative<Error>(result)) << format_value(result);
    EXPECT_EQ(std::get<Error>(result).reason, Reason::kConflict);
  }

  Submission transaction_;
};

TEST_F(LostLockTest, StatementDoesNotCombineRowsOfTwoSitesFromBeforeAndAfterACommit) {
  replace_leader();
  transfer_load(2, 0);
  expect_conflict(kSumQuery);
}

TEST_F(LostLockTest, StatementDoesNotCombineRowsOfOneSiteFromBeforeAndAfterACommit) {
  replace_leader();
  transfer_load(3, 1);
  expect_conflict("SELECT sum(load_kw) FROM feeder WHERE site = 3 AND id IN (0, 1)");
}

TEST_F(LostLockTest, StatementReportsNoErrorThatNoCommittedStateCauses) {
  replace_leader();
  transfer_load(2, 0);
  expect_conflict("SELECT 1 / (sum(load_kw) - 199) FROM feeder WHERE site IN (2, 3) AND id = 0");
}

TEST_F(LostLockTest, StatementDoesNotDependOnTheNoticeOfAPreemption) {
  faults.isolate_sites({0}, Direction::kBoth, 3s);
  transfer_load(2, 0);
  run_for(3500ms);
  expect_conflict(kSumQuery);
}

TEST_F(LostLockTest, StatementFailsAtOnceIfASiteWithItsLocksIsUnreachable) {
  faults.isolate_sites({3}, Direction::kBoth, 20s);
  run_for(2s);
  const WallTime started_at = cluster.get_time();
  const Result<ResultSet> result =
      run_statement(transaction_, "SELECT load_kw FROM feeder WHERE site = 0 AND id = 0");
  ASSERT_TRUE(std::holds_alternative<Error>(result)) << format_value(result);
  EXPECT_EQ(std::get<Error>(result).reason, Reason::kSiteUnreachable);
  EXPECT_LT(cluster.get_time() - started_at, 50ms);
}

TEST_F(LostLockTest, StatementsSucceedWhileTheRowsAreUnchanged) {
  replace_leader();
  const Result<ResultSet> result = run_statement(transaction_, kSumQuery);
  ASSERT_TRUE(std::holds_alternative<ResultSet>(result)) << format_value(result);
  EXPECT_EQ(format_value(std::get<ResultSet>(result).rows), format_value(query_rows(1, kSumQuery)));
  expect_statement(transaction_, "UPDATE feeder SET load_kw = 7 WHERE site = 1 AND id = 0");
  EXPECT_EQ(count_locks(2), 1U);
  EXPECT_THAT(commit_transaction(transaction_), is_committed());
  EXPECT_EQ(get_load(1, 0), 7);
}

}  // namespace
}  // namespace firmdb::sim
