#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::HasSubstr;

constexpr const char* kCreateFlow =
    "CREATE TABLE flow (site int PRIMARY KEY, at timestamptz) "
    "WITH (site_column = site, time_column = at, valid_for = '1s')";

class AlterTableTest : public testing::Test {
 public:
  AlterTableTest() {
    apply_script(kCreateFlow);
    database.run_query("INSERT INTO t VALUES (0, 1, 10), (0, 2, 20), (0, 3, 30)");
  }

  std::string apply_script(std::string_view script) {
    return database.apply_script(script).message;
  }

  TestDatabase database{
      "CREATE TABLE t (site int, id int, n int, PRIMARY KEY (site, id)) WITH (site_column = site)"};
};

TEST_F(AlterTableTest, ExistingRowsHaveTheDefaultsOfEveryType) {
  EXPECT_EQ(apply_script(R"(ALTER TABLE t ADD a boolean DEFAULT true, ADD b bigint DEFAULT -2 * 3,
      ADD c float8 DEFAULT 1.5, ADD d text DEFAULT 'x,)', ADD e timestamptz DEFAULT '2025-03-04',
      ADD COLUMN f interval NOT NULL DEFAULT '2s', ADD g smallint NULL)"),
            "");
  EXPECT_EQ(database.run_query("SELECT *, g IS NULL FROM t WHERE site = 0 AND id = 1"),
            "0|1|10|t|-6|1.5|x,)|2025-03-04 00:00:00+00|00:00:02|NULL|t");
}

TEST_F(AlterTableTest, PagedScansAndJoinsSeeTheDefault) {
  apply_script("ALTER TABLE t ADD a int, ADD b int DEFAULT 2");
  database.run_query("INSERT INTO t VALUES (0, 4, 40, 0, 3)");
  EXPECT_EQ(database.run_query("SELECT sum(y.n) FROM t x JOIN t y ON y.site = 0 AND y.id = x.b"),
            "90");
  database.max_range_rows = 1;
  EXPECT_EQ(database.run_query("SELECT sum(b), count(a) FROM t"), "9|1");
}

TEST_F(AlterTableTest, ProceduresWithAStarOrWithoutAColumnListKeepWorking) {
  apply_script(R"(CREATE PROCEDURE p(OUT total bigint) LANGUAGE plpgsql AS $$
      DECLARE x int; y int; z int; w int; r record; BEGIN
        INSERT INTO t VALUES (1, 1, 5) RETURNING * INTO x, y, total;
        SELECT *, 100 INTO x, y, z, w FROM t WHERE site = 0 AND id = 1;
        SELECT * INTO r FROM t WHERE site = 0 AND id = 2;
        total := total + z + w + r.n;
        FOR x, y, z IN SELECT * FROM t WHERE site = 0 LOOP total := total + z; END LOOP;
      END $$)");
  EXPECT_EQ(apply_script("ALTER TABLE t ADD a int DEFAULT 7; ALTER TABLE t ADD b text"), "");
  EXPECT_EQ(database.run_query("CALL p(NULL)"), "195");
  EXPECT_EQ(database.run_query("SELECT a FROM t WHERE site = 1"), "7");
  EXPECT_THAT(
      database.run_query("DO $$ DECLARE x int; y int; BEGIN SELECT * INTO x, y FROM t; END $$"),
      HasSubstr("5 columns for 2 variables"));
}

TEST_F(AlterTableTest, IsRefusedIfAProcedureWouldNoLongerCompile) {
  apply_script("CREATE PROCEDURE p(step int) AS 'BEGIN UPDATE t SET n = n + step; END'");
  EXPECT_THAT(apply_script("ALTER TABLE t ADD step int"), HasSubstr("procedure p depends on"));
}

TEST_F(AlterTableTest, SharesTheRulesThatDoNotDependOnTheColumnCount) {
  apply_script(R"(CREATE PROCEDURE p() AS 'BEGIN END';
      CREATE RULE plain AS ON UPDATE TO flow WHERE NEW.site = 0 DO SELECT trigger_transaction(p());
      CREATE RULE paired AS ON UPDATE TO flow WHERE NEW.at > OLD.at DO SELECT trigger_transaction(p()))");
  const auto earlier = database.catalog;
  EXPECT_EQ(apply_script("ALTER TABLE flow ADD a int"), "");
  EXPECT_EQ(database.catalog->rules->find_rule("plain"), earlier->rules->find_rule("plain"));
  EXPECT_NE(database.catalog->rules->find_rule("paired"), earlier->rules->find_rule("paired"));
}

TEST_F(AlterTableTest, StoredTextHasEachColumnAndTheLastValidity) {
  EXPECT_EQ(apply_script(
                R"(ALTER TABLE flow SET (valid_for = '2s'), ADD "A" int CHECK ("A" IN (1, 2)) -- a
                            ; ALTER TABLE IF EXISTS missing ADD a int)"),
            "");
  EXPECT_EQ(
      apply_script(
          R"(ALTER TABLE public.flow ADD IF NOT EXISTS "A" text, SET (valid_for = '3s'), ADD b text)"),
      "");
  const std::string columns = fmt::format(R"({};
ALTER TABLE "flow" ADD COLUMN "A" int CHECK ("A" IN (1, 2));
ALTER TABLE "flow" ADD COLUMN b text)",
                                          kCreateFlow);
  const std::string text = database.catalog->source.definitions.back().sql;
  EXPECT_EQ(text, columns + ";\nALTER TABLE \"flow\" SET (valid_for = '3s')");
  EXPECT_EQ(TestDatabase(text).catalog->source.definitions.back().sql, text);
  apply_script("ALTER TABLE flow SET (valid_for = '1000ms')");
  EXPECT_EQ(database.catalog->source.definitions.back().sql, columns);
}

TEST_F(AlterTableTest, OtherFormsGetAnErrorWithTheirPosition) {
  struct Case {
    std::string script;
    std::string_view message;
    std::string_view location;
  };
  const std::string_view unsupported = "the forms are ADD COLUMN";
  for (const auto& [script, message, location] : std::vector<Case>{
           {"ALTER TABLE t DROP COLUMN n", unsupported, "ALTER"},
           {"ALTER TABLE t ALTER n TYPE bigint", unsupported, "ALTER"},
           {"ALTER TABLE t ALTER n SET DEFAULT 1", unsupported, "ALTER"},
           {"ALTER TABLE t ADD CHECK (n > 0)", unsupported, "ALTER"},
           {"ALTER TABLE flow RESET (valid_for)", "only the option history", "valid_for"},
           {"ALTER TABLE t RENAME n TO m", "RENAME is not supported", "ALTER"},
           {"ALTER TABLE u ADD a int", "does not exist", "u ADD"},
           {"ALTER TABLE firmdb_rules ADD a int", "system table", "firmdb"},
           {"ALTER TABLE t ADD n int", "already exists", "n int"},
           {"ALTER TABLE t ADD a int NOT NULL", "needs a DEFAULT", "a int"},
           {"ALTER TABLE t ADD a int PRIMARY KEY", "more than one PRIMARY KEY", "PRIMARY"},
           {"ALTER TABLE t ADD a int UNIQUE", "UNIQUE is not supported", "UNIQUE"},
           {"ALTER TABLE t ADD a timestamptz DEFAULT now()", "must be a constant", "now"},
           {"ALTER TABLE t ADD a smallint DEFAULT 70000", "must be a constant", "70000"},
           {"ALTER TABLE t ADD a int CHECK (a < n)", "no other column", "a int"},
           {"ALTER TABLE t ADD a int DEFAULT 0 CHECK (a > 0)", "violates its CHECK", "a int"},
           {"ALTER TABLE t ADD a text DEFAULT '" + std::string(1024, 'x') + "'", "1024", "a text"},
           {"ALTER TABLE flow ADD a float8 DEFAULT 'NaN'", "must be finite", "'NaN"},
           {"ALTER TABLE t SET (valid_for = '1s')", "not a reading table", "valid_for"},
           {"ALTER TABLE flow SET (time_column = at)", "only valid_for and history can",
            "time_column"},
           {"ALTER TABLE flow SET (valid_for)", "exactly one value", "valid_for"},
           {"ALTER TABLE flow SET (valid_for = '0s')", "above 0", "valid_for"},
           {"CREATE TABLE u (a blob); ALTER TABLE u ADD b int", "blob", "blob"}}) {
    const Error error = database.apply_script(script);
    EXPECT_THAT(error.message, HasSubstr(message)) << script;
    EXPECT_EQ(error.position, script.find(location) + 1) << script;
  }
}

}  // namespace
}  // namespace firmdb::sql
