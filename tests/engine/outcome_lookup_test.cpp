// get_outcome and the lookup by id in firmdb_transactions.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class OutcomeLookupTest : public EngineTest {
 public:
  OutcomeLookupTest()
      : EngineTest([](ClusterOptions& options) {
          options.engine.outcome_retention_bytes = 40'000;
          options.replication.checkpoint_log_bytes = 4096;
        }) {
    define(
        "CREATE PROCEDURE pad(padding text) LANGUAGE plpgsql AS $$ BEGIN CALL shed(0, 3, 0); "
        "END $$");
  }

  /// Expects both lookups to give `status` and `reason`.
  void expect_lookups(TransactionId id, Status status, Reason reason) {
    EXPECT_EQ(
        query_rows(id.get_home(), fmt::format("SELECT status, reason FROM firmdb_transactions "
                                              "WHERE site = {} AND id = '{}'",
                                              id.get_home(), to_string(id))),
        (std::vector<Row>{{std::string(to_string(status)), std::string(to_string(reason))}}));
    EXPECT_THAT(fetch_outcome(id).decision, ends_with(status, reason));
  }

  void add_outcomes(int count, std::size_t argument_bytes) {
    for (int index = 0; index < count; ++index) {
      ASSERT_THAT(
          wait_for_answer(submit_call(0, "pad", {std::string(argument_bytes, 'x')}, {100ms})),
          is_committed());
    }
  }
};

TEST_F(OutcomeLookupTest, OpenTransactionIsInProgress) {
  const Submission transaction = begin_transaction(0);
  run_statement(transaction, "CALL shed(0, 0, 1)");
  expect_lookups(transaction.id, Status::kOutcomeUnknown, Reason::kInProgress);
  commit_transaction(transaction);
  expect_lookups(transaction.id, Status::kCommitted, Reason::kNone);
}

TEST_F(OutcomeLookupTest, TransactionThatNeverArrivedHasNoEffectAfterItsDeadline) {
  const TransactionId id = clients[0]->create_ticket({200ms}).id;
  run_for(2s);
  expect_lookups(id, Status::kAborted, Reason::kNoEffect);
  EXPECT_THAT(query_rows(0, fmt::format("SELECT site FROM firmdb_transactions WHERE id = '{}'",
                                        to_string(id))),
              testing::ElementsAre(Row{0}));
}

TEST_F(OutcomeLookupTest, EvictedLongTimeoutDoesNotHideLaterIds) {
  const Submission early = submit_sql(0, "CALL shed(0, 0, 1)", {60s});
  ASSERT_THAT(wait_for_answer(early), is_committed());
  const Submission forgotten = submit_sql(0, "CALL shed(0, 0, 1)", {100ms});
  ASSERT_THAT(wait_for_answer(forgotten), is_committed());
  run_for(200ms);
  add_outcomes(400, 500);
  const TransactionId id = clients[0]->create_ticket({200ms}).id;
  faults.cut_power(cluster.list_replicas(0), 10ms);
  run_for(2s);
  expect_lookups(id, Status::kAborted, Reason::kNoEffect);
  expect_lookups(early.id, Status::kCommitted, Reason::kNone);
  expect_lookups(forgotten.id, Status::kOutcomeUnknown, Reason::kNotRetained);
}

TEST_F(OutcomeLookupTest, ResentRequestGetsItsEvictedAnswerFromTheNextLeader) {
  define(R"(CREATE PROCEDURE start_padding() LANGUAGE plpgsql AS $$ BEGIN
              PERFORM trigger_transaction(pad(repeat('x', 9000)), site => 0); END $$)");
  const auto fault =
      cluster.get_world().links.add_fault({.matches = [](const Host& sender, const Host& receiver) {
        return sender.node && sender.node->site == 0 && !receiver.node;
      }});
  const Submission update =
      submit_sql(0, "UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 0 AND id < 2", {10s});
  const Submission failure =
      submit_sql(0, "DO $$ BEGIN CALL shed(0, 2, 1); RAISE EXCEPTION 'failed'; END $$", {10s});
  run_for(20ms);
  for (int index = 0; index < 10; ++index) {
    ASSERT_THAT(wait_for_answer(submit_call(1, "start_padding", {})), is_committed());
  }
  run_for(100ms);
  faults.kill_nodes({&get_leader(0)}, 5s);
  run_for(100ms);
  cluster.get_world().links.remove_fault(fault);
  const Decision decision = wait_for_answer(update);
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(decision.result.affected_row_count, 2);
  EXPECT_THAT(wait_for_answer(failure), is_aborted(Reason::kRaisedException));
  EXPECT_THAT(fetch_outcome(update.id).decision.error.message,
              testing::HasSubstr("only the status"));
}

TEST_F(OutcomeLookupTest, StatusOutlastsTheRecord) {
  const Submission submission = submit_sql(0, "CALL shed(0, 0, 1)", {100ms});
  const Decision decision = wait_for_answer(submission);
  run_for(200ms);
  add_outcomes(10, 9000);
  expect_lookups(submission.id, Status::kCommitted, Reason::kNone);
  EXPECT_EQ(fetch_outcome(submission.id).decision.timestamp, decision.timestamp);
}

}  // namespace
}  // namespace firmdb::sim
