// Details of names, types and evaluation order that programs written for PostgreSQL rely on.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

class CompatibilityTest : public testing::Test {
 public:
  CompatibilityTest() {
    database.run_query(
        "INSERT INTO item VALUES (0, 1, 1, 1, 'none'), (0, 2, 2, 1, 'none'), (0, 3, 9, 1, '9')");
  }

  void insert_slots(int row_count) {
    for (int id = 0; id < row_count; ++id) {
      database.put_row("slot", {id, 0});
    }
  }

  TestDatabase database{R"(
CREATE TABLE item (site int, id int, amount int, ratio float8, code text, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE slot (id int, site int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE ignore_text(value text) LANGUAGE plpgsql AS $$ BEGIN END $$;)"};
};

TEST_F(CompatibilityTest, NanConstantEqualsItself) {
  EXPECT_EQ(database.run_query("SELECT nullif(ratio, 'NaN'), count(*) FROM item GROUP BY 1"),
            "1|3");
  EXPECT_EQ(database.run_query("SELECT DISTINCT ratio <> 'NaN' FROM item ORDER BY 1"), "t");
}

TEST_F(CompatibilityTest, CaseIsNamedAfterItsElseColumn) {
  EXPECT_EQ(database.run_query("SELECT CASE WHEN amount > 5 THEN -1 ELSE amount END FROM item "
                               "ORDER BY amount LIMIT 1"),
            "-1");
  const Transaction query = database.run_transaction(
      "SELECT CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE 2::int END, "
      "CASE WHEN true THEN 1 END::text");
  std::string names;
  for (const ResultColumn& column : query.outcome.result.columns) {
    names += column.name + " ";
  }
  EXPECT_EQ(names, "case case text ");
}

TEST_F(CompatibilityTest, CaseKeepsItsNameWhereStoredProceduresCanReferToIt) {
  EXPECT_EQ(database.run_query("SELECT max(amount), max(s.\"case\") FROM (SELECT amount, CASE WHEN "
                               "amount > 5 THEN 5 ELSE amount END FROM item) s"),
            "9|5");
  EXPECT_EQ(database.run_query("DO $$ DECLARE r record; BEGIN SELECT CASE WHEN true THEN 0 ELSE id "
                               "END, id INTO r FROM item; RAISE EXCEPTION '%', r.id; END $$"),
            "ERROR: 1");
}

TEST_F(CompatibilityTest, EarlierConditionProtectsAHashKey) {
  EXPECT_EQ(database.run_query("SELECT a.id FROM item a JOIN item b ON b.code <> 'none' AND "
                               "a.amount = b.code::int"),
            "3");
}

TEST_F(CompatibilityTest, ConditionWithoutColumnsProtectsAKey) {
  const char* const query = "SELECT id FROM item WHERE $1 <> 0 AND site = 0 AND id = 10 / $1";
  EXPECT_EQ(database.run_query(query, {0}), "");
  EXPECT_EQ(database.run_query(query, {5}), "2");
}

TEST_F(CompatibilityTest, SelectIntoEvaluatesOnlyTheFirstRow) {
  EXPECT_EQ(database.run_query(
                "DO $$ DECLARE n int; BEGIN SELECT 1 / (amount - 9) INTO n FROM item; END $$"),
            "");
}

TEST_F(CompatibilityTest, IgnoredRowsAreNoWrites) {
  insert_slots(40);
  EXPECT_EQ(database.run_query(
                "INSERT INTO slot SELECT a.id, a.site FROM slot a, slot b ON CONFLICT DO NOTHING"),
            "");
}

TEST_F(CompatibilityTest, NumberIsNotComparedAsText) {
  for (const char* query : {"SELECT $1 > $2", "SELECT $1 || 'a', $1 > $2", "SELECT $1, $2, $1 > $2",
                            "SELECT greatest($1, $2)", "SELECT $1 IN ($2, '3')",
                            "SELECT a > b FROM (SELECT $1 AS a, $2 AS b) s"}) {
    EXPECT_EQ(database.run_transaction(query, {1000.0, 900.0}).outcome.error.reason,
              Reason::kInvalidRequest)
        << query;
  }
  EXPECT_EQ(database.run_query("SELECT $1 > $2", {"b", Null{}}), "NULL");
  EXPECT_EQ(database.run_query("SELECT $1::float8 > $2", {1000.0, 900.0}), "t");
  EXPECT_EQ(database.run_query("SELECT $1, $2 || 'a'", {1, 2}), "1|2a");
}

TEST_F(CompatibilityTest, IsReachableKeepsTheRowsOfALeftJoin) {
  insert_slots(3);
  EXPECT_EQ(database.run_query("SELECT count(*) FROM item i LEFT JOIN slot s ON s.id = i.id "
                               "WHERE is_reachable(s.site)"),
            "2");
}

TEST_F(CompatibilityTest, LoopTakesTheFirstRowsOfALargeQueue) {
  database.max_range_rows = 100;
  insert_slots(500);
  EXPECT_EQ(database.run_query(R"(DO $$ DECLARE n int; BEGIN
      INSERT INTO slot VALUES (1000, 0);
      FOR i IN 1..40 LOOP
        SELECT id INTO n FROM slot WHERE site = 0 ORDER BY id LIMIT 1;
        DELETE FROM slot WHERE site = 0 AND id = n;
      END LOOP; END $$)"),
            "");
  EXPECT_EQ(database.run_query("SELECT min(id), max(id), count(*) FROM slot"), "40|1000|461");
}

TEST_F(CompatibilityTest, LoopOverAQueueReusesItsRangeRead) {
  insert_slots(30);
  const Transaction loop = database.run_transaction(R"(DO $$ DECLARE n int; BEGIN
      FOR i IN 1..20 LOOP
        SELECT id INTO n FROM slot WHERE site = 0 ORDER BY id LIMIT 1;
        DELETE FROM slot WHERE site = 0 AND id = n;
      END LOOP; END $$)");
  EXPECT_EQ(loop.to_string(), "");
  EXPECT_LE(loop.round_count, 22);
}

TEST_F(CompatibilityTest, DeferredArgumentsOfEarlierStatementsCountTowardTheLimit) {
  database.context.is_final = false;
  const char* const statement =
      "SELECT trigger_transaction(ignore_text(repeat('a', 300000)), coupling => 'deferred')";
  const Transaction first = database.run_statement(statement);
  ASSERT_EQ(first.to_string(), "");
  EXPECT_EQ(database.run_statement(statement, {}, first.effects).outcome.error.reason,
            Reason::kLimitExceeded);
}

TEST_F(CompatibilityTest, PowerRejectsUndefinedResultsOfInfiniteOperands) {
  for (const char* power : {"'-Infinity'::float8 ^ 0.5", "0::float8 ^ '-Infinity'::float8"}) {
    EXPECT_EQ(database.run_transaction(fmt::format("SELECT {}", power)).outcome.error.reason,
              Reason::kDataError);
  }
  EXPECT_EQ(database.run_query("SELECT '-Infinity'::float8 ^ 3, (-2)::float8 ^ 'NaN'::float8"),
            "-Infinity|NaN");
}

TEST_F(CompatibilityTest, AverageOfNegativeZeroIsZero) {
  EXPECT_EQ(database.run_query("SELECT avg('-0'::float8), sum('-0'::float8)"), "0|-0");
}

}  // namespace
}  // namespace firmdb::sql
