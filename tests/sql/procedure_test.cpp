#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

/// Runs `statements` and returns the variable r.
std::string run_body(std::string_view statements) {
  TestDatabase database(fmt::format(R"(
      CREATE TABLE t (site int PRIMARY KEY, n int) WITH (site_column = site);
      CREATE PROCEDURE p(INOUT r text) LANGUAGE plpgsql AS $$
      DECLARE x int := 3; y double precision; "Row" record; BEGIN {} END $$;
      CREATE PROCEDURE factorial(k int, OUT product bigint) LANGUAGE plpgsql AS $$ BEGIN
        IF k = 0 THEN product := 1; RETURN; END IF;
        CALL factorial(k - 1, product); product = product * $1; END $$)",
                                    statements));
  database.run_query("INSERT INTO t VALUES (0, 10), (1, 20)");
  return database.run_query("CALL p('')");
}

TEST(ProcedureTest, RunsControlStructures) {
  const std::pair<const char*, const char*> cases[] = {
      {"IF x < 3 THEN r := 'a'; ELSIF y > 0 THEN r := 'b'; ELSE r := 'c'; END IF;", "c"},
      {"IF CASE WHEN x = 3 THEN true END THEN NULL; r := 'a'; END IF;", "a"},
      {"CASE x WHEN 1, 3 THEN r := 'odd'; ELSE r := 'even'; END CASE;", "odd"},
      {"CASE WHEN x > 3 THEN r := 'a'; END CASE;", "ERROR: case not found"},
      {"FOR i IN REVERSE 7..x BY 2 LOOP r := r || i; END LOOP;", "753"},
      {"FOR x IN 1..x LOOP CONTINUE WHEN x = 2; r := r || x; END LOOP;", "13"},
      {"WHILE x > 0 LOOP x := x - 1; r := r || x; END LOOP;", "210"},
      {"<<a>> LOOP LOOP r := r || 'x'; EXIT a; END LOOP; r := 'no'; END LOOP a;", "x"},
      {"<<b>> BEGIN EXIT b; r := 'no'; END; r := r || 'y';", "y"},
      {"DECLARE x text := x || 'i'; BEGIN r := x; END; r := r || x;", "3i3"},
      {"FOR i IN 1..2 LOOP DECLARE z int; BEGIN r := r || coalesce(z, 0); z := 1; END; END LOOP;",
       "00"},
      {R"(FOR "Row" IN SELECT * FROM t LOOP "Row".n := "Row".n + 1; r := r || "Row".n; END LOOP;)",
       "1121"},
      {"FOR x, y IN SELECT * FROM t LOOP r := r || y / 4; END LOOP;", "2.55"},
      {"SELECT n INTO x FROM t WHERE site = 5; r := FOUND || coalesce(x::text, '-');", "false-"},
      {"SELECT n FROM t ORDER BY n DESC INTO r;", "20"},
      {"SELECT n INTO STRICT x FROM t;", "ERROR: query returned more than one row"},
      {"SELECT n INTO STRICT x FROM t WHERE n = 0;", "ERROR: query returned no rows"},
      {"INSERT INTO t VALUES (2, x) RETURNING n * 2 INTO r;", "6"},
      {"PERFORM 1 FROM t WHERE n = 20; r := found;", "true"},
      {"CALL factorial(5, x); r := x;", "120"},
      {"RAISE EXCEPTION '% is 100%% %', x, 'wrong';", "ERROR: 3 is 100% wrong"},
      {"x := 2147483647; x := x + 1;", "ERROR: integer out of range"},
      {"IF false THEN x := 1 / 0; END IF; r := 'ok';", "ok"},
  };
  for (const auto& [statements, expected] : cases) {
    EXPECT_EQ(run_body(statements), expected) << statements;
  }
}

TEST(ProcedureTest, EnforcesExecutionLimits) {
  const std::pair<const char*, const char*> cases[] = {
      {"LOOP END LOOP;", "steps"},
      {"r := 'x'; LOOP r := r || r; END LOOP;", "exceeds"},
      {"r := repeat('xx', 2000000000);", "exceeds"},
      {"r := repeat('x', 4000000);", "result exceeds"},
      {"CALL factorial(-1, x);", "nested more than 16"},
      {"FOR i IN 1..257 LOOP PERFORM trigger_transaction(p('')); END LOOP;", "more than 256"},
      {"PERFORM trigger_transaction(p(repeat('x', 600000)));", "arguments of triggered"},
      {"PERFORM trigger_transaction(p(''), coupling => 'deferred');", "deferred children"},
      {"PERFORM trigger_transaction(p(''), coupling => 'immediate');", "nested more than 16"},
  };
  for (const auto& [statements, expected] : cases) {
    EXPECT_THAT(run_body(statements), testing::HasSubstr(expected)) << statements;
  }
  TestDatabase database(
      "CREATE TABLE t (site int, s text, PRIMARY KEY (site, s)) WITH (site_column = site)");
  EXPECT_THAT(database.run_query("DO 'BEGIN FOR i IN 1..20 LOOP INSERT INTO t VALUES (0, "
                                 "repeat(i::text, 30000)); END LOOP; END'"),
              testing::HasSubstr("writes more than"));
}

TEST(ProcedureTest, ReadOnlyFlagIncludesCallees) {
  const TestDatabase database(R"(
      CREATE PROCEDURE a() LANGUAGE plpgsql AS 'BEGIN CALL b(); END';
      CREATE PROCEDURE c() LANGUAGE plpgsql AS 'BEGIN PERFORM trigger_transaction(d()); END';
      CREATE PROCEDURE b() LANGUAGE plpgsql AS 'BEGIN CALL a(); CALL c(); END';
      CREATE PROCEDURE d() LANGUAGE plpgsql AS 'BEGIN CALL d(); END')");
  EXPECT_FALSE(database.catalog->find_procedure("a")->is_read_only);
  EXPECT_TRUE(database.catalog->find_procedure("d")->is_read_only);
}

TEST(ProcedureTest, ExposesTheTransaction) {
  const TransactionInfo info{
      .id = {3, 9}, .event_time = kTestTime - Duration(1500), .criticality = 8};
  TestDatabase database;
  database.context.transaction = &info;
  EXPECT_EQ(
      database.run_query(
          "SELECT now() - event_time(), current_criticality(), current_site(), transaction_id()"),
      "00:00:00.0015|8|3|" + to_string(info.id));
}

}  // namespace
}  // namespace firmdb::sql
