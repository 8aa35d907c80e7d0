// Interactive transactions that are open while a rule or procedure changes.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr std::string_view kUpdate =
    "UPDATE breaker SET is_closed = true WHERE site = 0 AND id = 1";

std::string make_procedure(std::string_view name, std::string_view body) {
  return fmt::format("CREATE OR REPLACE PROCEDURE {}() LANGUAGE plpgsql AS $$ BEGIN {} END $$;",
                     name, body);
}

std::string make_rule(std::string_view table, std::string_view coupling = "immediate") {
  return fmt::format(
      "CREATE RULE interlock AS ON UPDATE TO {} "
      "DO ALSO SELECT trigger_transaction(check_bay(), coupling => '{}');",
      table, coupling);
}

class OutdatedBlockTest : public EngineTest {
 protected:
  OutdatedBlockTest() {
    define(
        "CREATE TABLE breaker (site int, id int, is_closed boolean, PRIMARY KEY (site, id)) "
        "WITH (site_column = site);" +
        make_procedure("check_bay", "") +
        make_procedure("close_breaker", std::string(kUpdate) + ";"));
    query_rows(0, "INSERT INTO breaker VALUES (0, 1, false)");
  }

  /// Runs one block with `script` between its two statements, and returns its outcome's reason.
  Reason run_block(std::string_view first, const std::string& script, std::string_view second) {
    const Submission block = begin_transaction(0, {.timeout = 10s});
    EXPECT_TRUE(std::holds_alternative<ResultSet>(run_statement(block, std::string(first))));
    define(script);
    run_statement(block, std::string(second));
    return commit_transaction(block).error.reason;
  }

  void expect_abort(std::string_view first, const std::string& script, std::string_view second) {
    EXPECT_EQ(run_block(first, script, second), Reason::kCatalogChanged);
    EXPECT_EQ(query_rows(0, "SELECT is_closed FROM breaker"), std::vector<Row>{{false}});
  }

  const std::string rejecting_check_ = make_procedure("check_bay", "RAISE EXCEPTION 'earthed';");
};

TEST_F(OutdatedBlockTest, LaterWriteDoesNotBypassANewRule) {
  expect_abort("SELECT 1", make_rule("breaker"), kUpdate);
}

TEST_F(OutdatedBlockTest, EarlierWriteDoesNotBypassANewRule) {
  expect_abort(kUpdate, make_rule("breaker", "parallel"), "SELECT 1");
}

TEST_F(OutdatedBlockTest, DeferredChildDoesNotBypassANewRule) {
  expect_abort("SELECT trigger_transaction(close_breaker(), coupling => 'deferred')",
               make_rule("breaker"), "SELECT 1");
}

TEST_F(OutdatedBlockTest, SeparateChildDoesNotBypassANewRule) {
  expect_abort("SELECT 1", make_rule("breaker"), "SELECT trigger_transaction(close_breaker())");
}

TEST_F(OutdatedBlockTest, WaitingStatementDoesNotBypassANewRule) {
  const Submission holder = begin_transaction(0, {.timeout = 10s, .criticality = 15});
  run_statement(holder, "SELECT FROM feeder WHERE site = 0 AND id = 0 FOR UPDATE");
  const Submission waiter = submit_sql(
      0,
      fmt::format("DO $$ BEGIN PERFORM FROM feeder WHERE site = 0 AND id = 0 FOR UPDATE; "
                  "IF FOUND THEN {}; END IF; END $$",
                  kUpdate),
      {10s, 0});
  run_for(100ms);
  define(make_rule("breaker"));
  ASSERT_FALSE(waiter.answer->value);
  EXPECT_THAT(commit_transaction(holder), is_committed());
  EXPECT_THAT(wait_for_answer(waiter), is_aborted(Reason::kCatalogChanged));
}

TEST_F(OutdatedBlockTest, WaitingVoteDoesNotBypassANewRule) {
  const Submission holder = begin_transaction(0, {.timeout = 10s, .criticality = 15});
  run_statement(holder, "SELECT * FROM breaker FOR UPDATE");
  const Submission waiter =
      submit_sql(0,
                 fmt::format("DO $$ BEGIN PERFORM FROM feeder WHERE site = 0 AND id = 0; "
                             "IF FOUND THEN {}; END IF; END $$",
                             kUpdate),
                 {10s, 0});
  run_for(100ms);
  ASSERT_FALSE(waiter.answer->value);
  define(make_rule("breaker"));
  EXPECT_THAT(commit_transaction(holder), is_committed());
  EXPECT_THAT(wait_for_answer(waiter), is_aborted(Reason::kCatalogChanged));
}

TEST_F(OutdatedBlockTest, ChildOfAWaitingStatementDoesNotBypassANewRule) {
  const Submission holder = begin_transaction(0, {.timeout = 10s, .criticality = 15});
  run_statement(holder, "SELECT FROM feeder WHERE site = 0 AND id = 0 FOR UPDATE");
  const Submission waiter =
      submit_sql(0,
                 "DO $$ BEGIN PERFORM FROM feeder WHERE site = 0 AND id = 0 FOR UPDATE; "
                 "IF FOUND THEN PERFORM trigger_transaction(close_breaker()); END IF; END $$",
                 {10s, 0});
  run_for(100ms);
  define(make_rule("breaker"));
  EXPECT_THAT(commit_transaction(holder), is_committed());
  EXPECT_THAT(wait_for_answer(waiter), is_aborted(Reason::kCatalogChanged));
}

TEST_F(OutdatedBlockTest, WaitingVoteDoesNotBypassAReplacedProcedure) {
  define(make_rule("breaker"));
  const Submission holder = begin_transaction(0, {.timeout = 10s, .criticality = 15});
  run_statement(holder, "SELECT * FROM feeder WHERE site = 0 AND id = 1 FOR UPDATE");
  const Submission waiter = submit_sql(
      0,
      fmt::format("DO $$ BEGIN PERFORM FROM breaker FOR UPDATE; {}; CALL shed(0, 1, 1); END $$",
                  kUpdate),
      {10s, 0});
  run_for(100ms);
  ASSERT_FALSE(waiter.answer->value);
  define(rejecting_check_);
  EXPECT_THAT(commit_transaction(holder), is_committed());
  EXPECT_THAT(wait_for_answer(waiter), is_aborted(Reason::kCatalogChanged));
}

TEST_F(OutdatedBlockTest, WaitingWriteWithoutReadsDoesNotBypassANewRule) {
  const Submission holder = begin_transaction(0, {.timeout = 10s, .criticality = 15});
  run_statement(holder, "SELECT * FROM breaker FOR UPDATE");
  const Submission waiter = submit_call(0, "close_breaker", {}, {10s, 0});
  const Submission unrelated = submit_call(0, "shed", {3, 0, 1});
  run_for(1ms);
  define(make_rule("breaker"));
  EXPECT_THAT(commit_transaction(holder), is_committed());
  EXPECT_THAT(wait_for_answer(waiter), is_aborted(Reason::kCatalogChanged));
  EXPECT_THAT(wait_for_answer(unrelated), is_committed());
}

TEST_F(OutdatedBlockTest, DroppedRuleDoesNotFire) {
  define(make_rule("breaker", "parallel"));
  expect_abort("SELECT 1", "DROP RULE interlock ON breaker", kUpdate);
}

TEST_F(OutdatedBlockTest, RuleDoesNotRunAReplacedProcedure) {
  define(make_rule("breaker"));
  expect_abort("SELECT 1", rejecting_check_, kUpdate);
}

TEST_F(OutdatedBlockTest, CallDoesNotRunAReplacedProcedure) {
  expect_abort("SELECT 1", make_procedure("close_breaker", ""), "CALL close_breaker()");
}

TEST_F(OutdatedBlockTest, DisarmingOfARecreatedRuleDoesNotCommit) {
  define(make_rule("breaker"));
  expect_abort("SELECT 1", "DROP RULE interlock ON breaker;" + make_rule("breaker"),
               "CALL disarm_rule('interlock')");
}

TEST_F(OutdatedBlockTest, AddedColumnChangesNoRule) {
  define(make_rule("breaker"));
  EXPECT_EQ(run_block(kUpdate, "ALTER TABLE breaker ADD COLUMN note text", "SELECT 1"),
            Reason::kNone);
}

TEST_F(OutdatedBlockTest, UnrelatedDefinitionsAbortNothing) {
  EXPECT_EQ(run_block("SELECT 1", make_rule("feeder") + rejecting_check_, kUpdate), Reason::kNone);
  define("DROP RULE interlock ON feeder;" + make_procedure("check_bay", "") + make_rule("breaker"));
  EXPECT_EQ(
      run_block(kUpdate, make_procedure("other", "") + "CREATE ROLE guest", "CALL close_breaker()"),
      Reason::kNone);
}

}  // namespace
}  // namespace firmdb::sim
