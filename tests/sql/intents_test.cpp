#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/sql/template_comparison.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using program::ReadRequest;
using testing::Each;
using testing::Field;
using testing::IsEmpty;

class IntentsTest : public testing::Test {
 public:
  IntentsTest() {
    for (std::int64_t site = 0; site < 4; ++site) {
      database.run_query("INSERT INTO account (site, id) VALUES ($1, 1)", {site});
      database.put_row("plan", {0, 1, site, site, 1});
    }
  }

  /// Runs `action` and expects it to read only plan rows.
  std::string run_action(std::string_view action, std::int64_t amount) {
    const Transaction transaction =
        database.run_transaction(fmt::format("CALL {}(1, $1, 'w')", action), {amount});
    EXPECT_FALSE(transaction.was_rerun) << action;
    EXPECT_EQ(transaction.effects.writes.size(), 4) << action;
    EXPECT_EQ(transaction.reads.size(), action.starts_with("planned") ? 1 : 0) << action;
    return transaction.to_string();
  }

  TestDatabase database{read_source_file("tests/sql/actions.sql")};
};

TEST_F(IntentsTest, BlindSetReadsNothing) {
  EXPECT_EQ(run_action("blind_set", 0), "");
  EXPECT_EQ(run_action("planned_blind_set", 0), "");
  EXPECT_EQ(database.run_query("SELECT count(writer), min(length(payload)) FROM account"), "4|64");
}

TEST_F(IntentsTest, RunWithPendingReadsRequestsTriggerArgumentsAndBuildsNoTrigger) {
  const std::string statement = R"(DO $$ DECLARE x bigint; y bigint; BEGIN
      PERFORM step FROM plan WHERE site = 0 AND action = 1;
      UPDATE account SET used = used + 2 WHERE site = 1 AND id = 1 RETURNING used INTO x;
      SELECT balance INTO y FROM account WHERE site = 2 AND id = 1;
      PERFORM trigger_transaction(transfer(1, x, 'w'), criticality => y); END $$)";
  const Transaction transaction = database.run_statement(statement);
  EXPECT_EQ(transaction.round_count, 1);
  ASSERT_EQ(transaction.effects.triggers.size(), 1);
  EXPECT_EQ(transaction.effects.triggers[0].invocation.arguments, (Row{1, 2, "w"}));
  EXPECT_EQ(transaction.effects.triggers[0].criticality, 5);

  CountingSource source;
  program::Effects effects;
  execute_program(*std::get<0>(compile_statement(*database.catalog, statement)), {},
                  database.context, source, effects);
  EXPECT_EQ(source.read_count, 3);
  EXPECT_THAT(effects.triggers, IsEmpty());
}

TEST_F(IntentsTest, GuardedUpdateStopsExactlyAtTheLimit) {
  for (const char* action : {"guarded_update", "planned_guarded_update"}) {
    database.run_query("UPDATE account SET used = 0");
    EXPECT_EQ(run_action(action, 10), "");
    EXPECT_EQ(run_action(action, 1), "ERROR: guard failed");
    EXPECT_EQ(database.run_query("SELECT sum(used) FROM account"), "40");
  }
}

TEST_F(IntentsTest, TransferGuardsTheSumAcrossSites) {
  for (const char* action : {"transfer", "planned_transfer"}) {
    database.run_query("UPDATE account SET balance = site");
    EXPECT_EQ(run_action(action, 2), "");
    EXPECT_EQ(run_action(action, 1), "ERROR: guard failed");
    EXPECT_EQ(database.run_query("SELECT balance FROM account"), "6; -1; 0; 1");
  }
}

TEST_F(IntentsTest, WithoutIntentsAllRowsAreReadInOneRound) {
  database.context.use_intents = false;
  const Transaction transaction = database.run_transaction("CALL guarded_update(1, 1, 'w')");
  EXPECT_EQ(transaction.round_count, 1);
  EXPECT_EQ(transaction.reads.size(), 4);
  EXPECT_THAT(transaction.reads, Each(Field(&ReadRequest::is_for_update, true)));
  EXPECT_THAT(transaction.effects.guards, IsEmpty());
  EXPECT_EQ(database.run_transaction("CALL transfer(1, 1, 'w')").reads.size(), 4);
  EXPECT_EQ(database.run_transaction("CALL planned_transfer(1, 1, 'w')").round_count, 2);
}

TEST_F(IntentsTest, LinearChecksBecomeGuardsAndOthersRead) {
  database.apply_script(R"(CREATE TABLE t (site int PRIMARY KEY, a int CHECK (a BETWEEN 0 AND 9),
      b int, c int CHECK (c % 2 = 0), CONSTRAINT ordered CHECK (2 * a <= b)) WITH (site_column = site))");
  database.put_row("t", {0, 1, 6, 0});
  const Transaction linear = database.run_transaction("UPDATE t SET a = a + 3 WHERE site = 0");
  EXPECT_THAT(linear.reads, IsEmpty());
  EXPECT_EQ(linear.outcome.error.reason, Reason::kConstraintViolation);
  EXPECT_THAT(linear.to_string(), testing::HasSubstr("\"ordered\""));
  const Transaction other = database.run_transaction("UPDATE t SET c = c + 2 WHERE site = 0");
  EXPECT_THAT(other.reads, testing::ElementsAre(Field(&ReadRequest::is_for_update, true)));
}

TEST_F(IntentsTest, RowCountIsGuardedOnlyInAFinalStatement) {
  constexpr std::string_view kUpdate = "UPDATE account SET used = 1 WHERE site = 0 AND id = $1";
  const Transaction existing = database.run_transaction(kUpdate, {1});
  EXPECT_THAT(existing.reads, IsEmpty());
  EXPECT_EQ(existing.outcome.result.affected_row_count, 1);
  const Transaction missing = database.run_transaction(kUpdate, {2});
  EXPECT_TRUE(missing.was_rerun);
  EXPECT_EQ(missing.outcome.result.affected_row_count, 0);
  database.context.is_final = false;
  EXPECT_EQ(database.run_statement(kUpdate, {1}).reads.size(), 1);
}

TEST_F(IntentsTest, ValuesThatDecideBranchesAreReadInOneRound) {
  database.context.use_speculation = false;
  const Transaction transaction =
      database.run_transaction(R"(DO $$ DECLARE a bigint; b bigint; BEGIN
      SELECT used INTO a FROM account WHERE site = 0 AND id = 1;
      UPDATE account SET used = used + 1 WHERE site = 1 AND id = 1 RETURNING used INTO b;
      IF a > 0 THEN RETURN; END IF;
      IF b > 1 THEN RETURN; END IF; END $$)");
  EXPECT_EQ(transaction.round_count, 1);
  EXPECT_EQ(transaction.reads.size(), 2);
}

TEST_F(IntentsTest, LaterUpdateDoesNotHideAnOverflow) {
  for (const char* value : {"balance - 9", "0", "NULL"}) {
    const std::string block = fmt::format(R"(DO $$ BEGIN
        UPDATE account SET balance = balance + 9223372036854775807 WHERE site = 0 AND id = 1;
        UPDATE account SET balance = {} WHERE site = 0 AND id = 1; END $$)",
                                          value);
    EXPECT_EQ(database.run_query(block), "ERROR: bigint out of range") << value;
  }
}

TEST_F(IntentsTest, ConditionsPastTheGuardLimitAreRead) {
  const Transaction transaction = database.run_transaction(
      "DO $$ BEGIN FOR i IN 1..2000 LOOP CALL guarded_update(1, 0, ''); END LOOP; END $$");
  EXPECT_EQ(transaction.to_string(), "");
  EXPECT_EQ(transaction.reads.size(), 4);
  EXPECT_LT(transaction.effects.guards.size(), 8000);
}

TEST_F(IntentsTest, GuardMessageIncludesKnownArguments) {
  const Transaction transaction = database.run_transaction(R"(DO $$ DECLARE n int := 11; BEGIN
      UPDATE account SET used = used + n WHERE site = 0 AND id = 1 AND used + n <= lim;
      IF NOT FOUND THEN RAISE EXCEPTION 'cannot add %', n; END IF; END $$)");
  EXPECT_THAT(transaction.reads, IsEmpty());
  EXPECT_EQ(transaction.to_string(), "ERROR: cannot add 11");
}

}  // namespace
}  // namespace firmdb::sql
