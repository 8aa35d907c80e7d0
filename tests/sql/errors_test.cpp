// In each case, '^' marks the expected position of the error.
#include <gmock/gmock.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

void expect_error(std::string text, const char* message) {
  TestDatabase database(R"(CREATE TABLE t (site int PRIMARY KEY, n int) WITH (site_column = site);
      CREATE TABLE r (site int PRIMARY KEY, at timestamptz) WITH (site_column = site, time_column = at, valid_for = '1s');
      CREATE PROCEDURE p() LANGUAGE plpgsql AS 'BEGIN END')");
  SCOPED_TRACE(text);
  const std::size_t offset = text.find('^');
  text.erase(offset, 1);
  const Error error = text.find("CREATE") != std::string::npos
                          ? database.apply_script(text)
                          : database.run_transaction(text).outcome.error;
  EXPECT_THAT(error.message, testing::HasSubstr(message));
  EXPECT_EQ(error.position, offset + 1);
}

TEST(ErrorsTest, RejectsInvalidQueries) {
  expect_error("SELECT 'é' FROM ^FROM", "syntax error");
  expect_error("SELECT * FROM ^missing", "does not exist");
  expect_error("SELECT ^missing FROM t", "does not exist");
  expect_error("^SELECT 1 UNION SELECT 2", "UNION");
  expect_error("SELECT sum(n) OVER ^() FROM t", "window");
  expect_error("SELECT ^n, count(*) FROM t", "GROUP BY");
  expect_error("SELECT n FROM t WHERE ^sum(n) > 0", "not allowed");
  expect_error("SELECT n ^+ true FROM t", "integer + boolean");
  expect_error("SELECT 1::^numeric(5, 2)", "not supported");
  expect_error("CREATE TABLE u (site int PRIMARY KEY, n ^numeric)", "not supported");
  expect_error("CREATE PROCEDURE q(n ^numeric) LANGUAGE plpgsql AS 'BEGIN END'", "not supported");
  expect_error("SELECT 1 + ^'x'", "invalid input syntax");
  expect_error("SELECT * FROM r WHERE NOT ^is_fresh(at)", "AND");
  expect_error("UPDATE t SET ^site = 1", "primary key");
  expect_error("DELETE FROM ^r WHERE is_fresh(at)", "compare at with a time");
  expect_error("DELETE FROM ^firmdb_locks", "read-only");
  expect_error("CALL ^p(1)", "takes 0 arguments");
  expect_error("^SELECT 1; SELECT 2", "one statement");
  expect_error("^SELECT '\xFF'", "UTF-8");
  expect_error("SELECT trigger_transaction(p(), coupling => ^'detached')",
               "only if its parent does");
}

TEST(ErrorsTest, RejectsInvalidJoinsAndSubqueries) {
  expect_error("^SELECT * FROM t RIGHT JOIN r USING (site)", "RIGHT JOIN is not supported");
  expect_error("^SELECT * FROM t FULL JOIN r USING (site)", "FULL JOIN is not supported");
  expect_error("SELECT * FROM t LEFT JOIN (^r JOIN t u USING (site)) ON true", "right side");
  expect_error("^SELECT * FROM (t JOIN r USING (site)) j", "alias for a join");
  expect_error("^SELECT * FROM LATERAL (SELECT 1) s", "LATERAL is not supported");
  expect_error("SELECT ^b FROM (SELECT 1, 2) s (a, b) GROUP BY a", "must appear in GROUP BY");
  expect_error("SELECT ^a FROM (SELECT 1 AS a, 2 AS a) s", "ambiguous");
  expect_error("SELECT * FROM t, (SELECT ^t.site) s", "does not exist");
  expect_error("SELECT count(*) FROM (SELECT ^missing FROM t) s", "does not exist");
  expect_error("SELECT * FROM (SELECT site FROM t) s WHERE ^is_reachable(site)", "site column");
  expect_error("^SELECT * FROM (SELECT) s", "at least one column");
  expect_error("^SELECT * FROM (SELECT 1) s (a, b)", "1 columns for 2 names");
  expect_error("SELECT * FROM t, ^t", "more than once");
  expect_error("SELECT ^site FROM t, r", "ambiguous");
  expect_error("SELECT * FROM t, r ORDER BY ^site", "ambiguous");
  expect_error("SELECT * FROM t JOIN ^r USING (n)", "once on each side");
  expect_error("SELECT * FROM t, r JOIN t u ON ^t.n = 1", "does not exist");
  expect_error("SELECT * FROM r LEFT JOIN t ON is_fresh(^at)", "right table");
  expect_error("UPDATE t SET n = 1 FROM ^r", "FROM in this context");
  expect_error("SELECT ^(SELECT 1, 2)", "2 columns instead of 1");
  expect_error("SELECT 1 ^> ALL (SELECT 1)", "ALL (subquery)");
  expect_error("SELECT 1 ^> ANY (SELECT 1)", "other than =");
  expect_error("SELECT (SELECT ^sum(n)) FROM t", "outer query");
  expect_error("SELECT (SELECT ^n), count(*) FROM t", "GROUP BY");
  expect_error("SELECT DISTINCT n FROM t ORDER BY ^site", "select list");
  expect_error("SELECT DISTINCT ON (n) n FROM t ORDER BY ^site, n", "initial ORDER BY");
  expect_error("INSERT INTO ^t SELECT 1, 2, 3", "3 values for 2 columns");
  expect_error("CREATE TABLE u (site int PRIMARY KEY CHECK (site = ^(SELECT 1)))", "subquery");
  expect_error(
      "CREATE RULE x AS ON UPDATE TO r WHERE ^EXISTS (SELECT FROM t) DO SELECT "
      "trigger_transaction(p())",
      "subquery");
}

TEST(ErrorsTest, NamesTheOperationThatRunsAStatement) {
  expect_error("^BEGIN", "use begin_transaction");
  expect_error("^DROP TABLE t", "use apply_definitions");
  expect_error("CREATE ROLE a; ^SELECT 1", "use execute_sql");
}

TEST(ErrorsTest, DescribesUnsupportedSyntaxWithoutParserNames) {
  expect_error("^VACUUM", "this syntax is not supported");
  expect_error("CREATE TABLE u (site int PRIMARY KEY) WITH (^site_colum = site)",
               "option site_colum is not supported; the options are site_column");
  expect_error("SELECT ^'01/02/2024'::timestamptz", "expected YYYY-MM-DD");
}

TEST(ErrorsTest, LocatesErrorsInsideBodies) {
  expect_error("DO $body$ BEGIN IF ^x THEN END IF; END $body$", "\"x\" does not exist");
  expect_error("DO $$ DECLARE n int; BEGIN SELECT 1 INTO n FROM t WHERE ^n = 1; END $$",
               "ambiguous");
  expect_error("DO $$ DECLARE n ^money; BEGIN END $$", "not supported");
  expect_error("DO $$ DECLARE n CONSTANT int := 1; BEGIN ^n := 2; END $$", "assignable");
  expect_error("DO $$ BEGIN ^SELECT 1; END $$", "no destination");
  expect_error("DO $$ BEGIN NULL; ^EXCEPTION WHEN others THEN NULL; END $$",
               "EXCEPTION is not supported");
  expect_error("DO $$ BEGIN RAISE ^NOTICE 'x'; END $$", "only RAISE EXCEPTION");
  expect_error("DO $$ BEGIN LOOP END ^IF; END $$", "expected \"LOOP\"");
  expect_error("DROP TABLE t;\r\nCREATE PROCEDURE q() AS $$ BEGIN\r\n PERFORM 1 FROM ^t; END $$",
               "does not exist");
}

TEST(ErrorsTest, RejectsInvalidDefinitions) {
  expect_error("CREATE TABLE ^u (site int PRIMARY KEY)", "site_column");
  expect_error("CREATE TABLE u (site int PRIMARY KEY, n int ^UNIQUE)", "UNIQUE");
  expect_error("CREATE TABLE u (site int, n int PRIMARY KEY) WITH (site_column = ^site)",
               "PRIMARY KEY");
  expect_error("CREATE TABLE u (site int PRIMARY KEY) WITH (^site_colum = site)",
               "site_colum is not");
  expect_error("^CREATE INDEX ON t (n)", "CREATE INDEX");
  expect_error("^CREATE RULE a AS ON INSERT TO t DO INSTEAD NOTHING", "INSTEAD");
  expect_error(
      "CREATE RULE a AS ON DELETE TO r WHERE ^NEW.site = 1 DO SELECT trigger_transaction(p())",
      "new.site");
  expect_error(
      "CREATE RULE a AS ON UPDATE TO r DO SELECT ^trigger_transaction(p(), coupling => "
      "'immediate')",
      "durable");
  expect_error("CREATE RULE a AS ON UPDATE TO firmdb_timer DO SELECT ^trigger_transaction(p())",
               "repeat");
}

TEST(ErrorsTest, RejectsInvalidShardOptions) {
  const std::string table =
      "CREATE TABLE u (site int, a int, b text, PRIMARY KEY (site, a, b)) WITH (site_column = site";
  expect_error(table + ", shard_column = ^b)", "first column of the PRIMARY KEY");
  expect_error(table + ", shard_column = ^site)", "first column of the PRIMARY KEY");
  expect_error(table + ", shard_column = ^c)", "does not exist");
  expect_error(table + ", ^shard_range_size = 4)", "needs a shard_column");
  expect_error(table + ", shard_column = a, ^shard_range_size = 0)", "at least 1");
  expect_error(table + ", shard_column = a, ^shard_range_size = 1.5)", "at least 1");
  expect_error(
      "CREATE TABLE u (site int PRIMARY KEY) WITH (site_column = site, shard_column = ^site)",
      "first column of the PRIMARY KEY");
  expect_error(
      "CREATE TABLE u (site int, a text, PRIMARY KEY (site, a)) "
      "WITH (site_column = site, shard_column = a, ^shard_range_size = 4)",
      "integer type");
  expect_error(
      "CREATE TABLE ^u (site int, a int, at timestamptz, PRIMARY KEY (site, a)) "
      "WITH (site_column = site, shard_column = a, time_column = at)",
      "both time_column and valid_for");
}

TEST(ErrorsTest, RejectsInvalidWindowsAndSettings) {
  for (const auto& [condition, message] : {
           std::pair("^window_avg(NEW.site) > 0", "takes a number and a length"),
           {"window_avg(NEW.site, ^250) > 0", "with a unit"},
           {"window_avg(NEW.site, ^'61min') > 0", "at most 1 hour"},
           {"window_avg(^NEW.at, '1s') > 0", "expected type double precision"},
           {"window_avg(^OLD.site, '1s') > 0", "may use only NEW"},
           {"window_avg(^window_max(NEW.site, '1s'), '1s') > 0", "may use only NEW"},
           {"^(SELECT n FROM t) > 0", "lacks t.site = value"},
           {"^(SELECT n FROM t WHERE site = n) > 0", "lacks t.site = value"},
           {"^(SELECT n FROM t WHERE site = 1) > 0", "use t.site = NEW.site"},
           {"^(SELECT n, n FROM t WHERE site = NEW.site) > 0", "one value from one table"},
           {"(SELECT ^max(n) FROM t WHERE site = NEW.site) > 0", "not allowed here"},
           {"EXISTS (SELECT ^max(n) FROM t WHERE site = NEW.site)", "not allowed here"},
           {"(SELECT site FROM ^r WHERE site = NEW.site) > 0", "must read a durable table"},
       }) {
    expect_error(fmt::format("CREATE RULE a AS ON UPDATE TO r WHERE {} DO SELECT "
                             "trigger_transaction(p())",
                             condition),
                 message);
  }
  expect_error("SELECT ^window_avg(n, '1s') FROM t", "applies only to a rule ON UPDATE");
  expect_error(
      "CREATE RULE a AS ON DELETE TO r WHERE ^window_avg(1, '1s') > 0 DO SELECT "
      "trigger_transaction(p())",
      "applies only to a rule ON UPDATE");
}

TEST(ErrorsTest, RejectsASettingThatMayBeAtAnotherShard) {
  TestDatabase database(R"(
      CREATE TABLE r (site int, id int, n int, at timestamptz, PRIMARY KEY (site, id)) WITH (site_column = site,
        time_column = at, valid_for = '1s', shard_column = id, shard_range_size = 10);
      CREATE TABLE split (site int, id int, n int, PRIMARY KEY (site, id))
        WITH (site_column = site, shard_column = id, shard_range_size = 10);
      CREATE TABLE whole (site int, id int, n int, PRIMARY KEY (site, id)) WITH (site_column = site);
      CREATE PROCEDURE p() LANGUAGE plpgsql AS 'BEGIN END')");
  const auto create_rule = [&](std::string_view table, std::string_view id) {
    return database
        .apply_script(
            fmt::format("CREATE RULE a AS ON UPDATE TO r WHERE NEW.n > (SELECT n FROM {} WHERE "
                        "site = NEW.site AND id = {}) DO SELECT trigger_transaction(p())",
                        table, id))
        .message;
  };
  EXPECT_THAT(create_rule("whole", "NEW.id"), testing::HasSubstr(R"("whole" is not split like)"));
  EXPECT_THAT(create_rule("split", "NEW.id + 1"), testing::HasSubstr("use split.id = NEW.id"));
  EXPECT_EQ(create_rule("split", "NEW.id"), "");
  EXPECT_THAT(database.apply_script("DROP TABLE split").message,
              testing::HasSubstr("rule a depends on a dropped or changed object"));
}

TEST(ErrorsTest, RejectsInvalidRuleOptions) {
  constexpr const char* kSample = "ON UPDATE TO r WHERE NEW.at > '2020-01-01'";
  for (const auto& [event, call, message] : {
           std::tuple(kSample, "trigger_transaction(p(), pickup_delay => ^100)", "with a unit"),
           {kSample, "trigger_transaction(p(), hold_off => ^'0.5')", "with a unit"},
           {kSample, "trigger_transaction(p(), hold_off => ^NEW.site)", "constant interval"},
           {kSample, "trigger_transaction(p(), hold_off => ^NULL)", "constant interval"},
           {kSample, "trigger_transaction(p(), pickup_delay => ^'-1ms')", "above 0"},
           {kSample, "trigger_transaction(p(), pickup_delay => ^'6 cycles')", "such as"},
           {kSample, "trigger_transaction(p(), reset_when => ^NEW.site)", "boolean"},
           {kSample, "trigger_transaction(p(), reset_when => ^true)", "condition on the sample"},
           {kSample, "trigger_transaction(p(), shadow => ^'on')", "true or false"},
           {kSample, "trigger_transaction(p(), ^holdoff => '1s')", "no argument named"},
           {kSample, "^trigger_transaction(p(), hold_off_site => 1)", "require hold_off"},
           {kSample, "^trigger_transaction(p(), hold_off => '1s', hold_off_group => 'a')",
            "requires hold_off_site"},
           {"ON UPDATE TO r WHERE NEW.site = 1", "^trigger_transaction(p(), pickup_delay => '1s')",
            "pickup_delay requires a WHERE"},
           {"ON UPDATE TO r", "^trigger_transaction(p(), reset_when => NEW.at IS NULL)",
            "reset_when requires a WHERE"},
           {"ON DELETE TO r", "trigger_transaction(p(), pickup_delay => ^'1s')", "ON UPDATE TO a"},
           {"ON UPDATE TO t", "trigger_transaction(p(), hold_off => ^'1s')", "applies only"},
           {"ON UPDATE TO t", "^trigger_transaction(p(), shadow => true, coupling => 'deferred')",
            "shadow mode"},
       }) {
    expect_error(std::string("CREATE RULE a AS ") + event + " DO SELECT " + call, message);
  }
  expect_error("SELECT trigger_transaction(p(), shadow => ^true)", "applies only to a rule");
}

std::string repeat_text(std::string_view text, int count) {
  std::string repeated;
  while (count-- > 0) {
    repeated += text;
  }
  return repeated;
}

TEST(ErrorsTest, RefusesOversizedAndDeeplyNestedText) {
  TestDatabase database;
  for (const std::string& statement : {
           "SELECT 1" + repeat_text("+1", 50'000),
           "SELECT 1" + repeat_text("+t.and", 20'000),
           "SELECT 1, 2" + repeat_text(" UNION SELECT 1, 2", 20'000),
           "SELECT " + repeat_text("(", 20'000),
           "SELECT " + repeat_text("CASE WHEN a AND ", 20'000),
           "SELECT " + repeat_text("nullif(", 40) + "$1" + repeat_text(", 1)", 40),
           "SELECT '" + repeat_text("x", 1 << 20) + "'",
           "DO '" + repeat_text("BEGIN ", 20'000) + "'",
       }) {
    EXPECT_EQ(database.run_transaction(statement).outcome.error.reason, Reason::kLimitExceeded)
        << statement.substr(0, 40);
  }
  EXPECT_EQ(database.run_query("SELECT $1" + repeat_text("+1", 490), {0}), "490");
  EXPECT_EQ(database.run_query("SELECT " + repeat_text("NOT ", 990) + "$1", {true}), "t");
}

}  // namespace
}  // namespace firmdb::sql
