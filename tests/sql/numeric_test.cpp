// Decimal arithmetic in each place where an expression can occur.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::HasSubstr;

class NumericTest : public testing::Test {
 public:
  NumericTest() { EXPECT_EQ(database.run_query("INSERT INTO line VALUES (0, 1, 100, 0)"), ""); }

  /// Returns the text that the PL/pgSQL `block` assigns to `result`.
  std::string run_block(const std::string& block) {
    const Error error = database.apply_script(
        "CREATE OR REPLACE PROCEDURE run(OUT result text) LANGUAGE plpgsql AS $$" + block + "$$");
    return error.message.empty() ? database.run_query("CALL run(NULL)") : error.message;
  }

  TestDatabase database{R"(
      CREATE TABLE line (site int, id int, rating int, used bigint, PRIMARY KEY (site, id),
                         CHECK (used <= rating * 1.15)) WITH (site_column = site))"};
};

TEST_F(NumericTest, ColumnsAreExact) {
  EXPECT_EQ(database.run_query("SELECT rating * 1.1 <= 110, floor(rating * 1.15), "
                               "round(rating * 0.01005, 2), (rating * 0.285)::int FROM line"),
            "t|115|1.01|29");
  EXPECT_EQ(database.run_query("SELECT id FROM line WHERE rating * 1.1 = 110"), "1");
}

TEST_F(NumericTest, ParametersAreExact) {
  EXPECT_EQ(database.run_query("SELECT $1 * 1.1 <= 110", {100}), "t");
  EXPECT_EQ(database.run_query("SELECT floor($1 * 100.0)", {1.15}), "115");
  EXPECT_EQ(database.run_query("SELECT ($1 * 1.0)::bigint", {9'007'199'254'740'993}),
            "9007199254740993");
  EXPECT_EQ(database.run_query("SELECT $1 * 1.5, $1 > 1e300", {std::nan("")}), "NaN|t");
  EXPECT_EQ(database.run_query("SELECT $1 * 1.1 <= 110", {"100"}), "t");
  EXPECT_THAT(database.run_query("SELECT $1 * 1.1", {true}), HasSubstr("is not of type"));
}

TEST_F(NumericTest, ClientsSeeDoubles) {
  const auto program = std::get<0>(compile_statement(*database.catalog, "SELECT $1 * 1.1"));
  EXPECT_EQ(program->parameter_types, std::vector{Type::kDouble});
  EXPECT_EQ(program->result_columns.at(0).type, Type::kDouble);
  EXPECT_EQ(database.run_transaction("SELECT $1 * 1.1", {100}).outcome.result.rows,
            std::vector<Row>{{110.0}});
}

TEST_F(NumericTest, ParameterHasTheTypeOfItsFirstUseInTheOrderOfPostgresql) {
  const std::pair<std::string_view, Type> cases[] = {
      {"SELECT rating / $1::float8 FROM line WHERE rating > $1", Type::kDouble},
      {"SELECT rating / $1 FROM line WHERE rating::float8 > $1", Type::kInteger},
      {"SELECT 1.5 * $1 FROM line LIMIT $1", Type::kDouble},
      {"SELECT count(*) FROM (SELECT 1.5 * $1 FROM line WHERE id > $1) AS scaled", Type::kDouble},
      {"INSERT INTO line SELECT site, 2, $1::float8 FROM line WHERE id < $1", Type::kDouble},
      {"UPDATE line SET rating = $1 RETURNING 1.5 * $1", Type::kDouble},
      {"SELECT id FROM line WHERE rating IN ($1, 2.5)", Type::kDouble},
      {"SELECT $1 IN (1, 2.5)", Type::kDouble},
      {"SELECT site FROM line GROUP BY site HAVING sum(used) >= $1", Type::kDouble},
      {"SELECT sum(used) * $1 FROM line", Type::kDouble},
      {"SELECT coalesce(sum(used), $1) FROM line", Type::kBigint},
      {"SELECT sum(used) - $1 FROM line", Type::kBigint},
      {"SELECT sum(rating) * $1 FROM line", Type::kBigint},
      // A parameter that is a whole output gives no type.
      {"SELECT $1 FROM line WHERE id = $1", Type::kInteger},
      {"SELECT $1 FROM line LIMIT $1", Type::kBigint},
      {"UPDATE line SET rating = $1 RETURNING $1", Type::kInteger}};
  for (const auto& [statement, type] : cases) {
    const auto program = std::get<0>(compile_statement(*database.catalog, statement));
    EXPECT_EQ(program->parameter_types, std::vector{type}) << statement;
  }
}

TEST_F(NumericTest, ParameterBesideSumKeepsItsFractionOrIsRejected) {
  EXPECT_EQ(database.run_query("UPDATE line SET used = 11"), "");
  EXPECT_EQ(database.run_query("SELECT sum(used) - $1 >= 9 FROM line", {2.5}), "f");
  EXPECT_EQ(database.run_query("SELECT least(sum(used), $1) * 1.0 FROM line", {2.5}), "2.5");
  EXPECT_EQ(database.run_query("SELECT sum(used) + $1, $1 / 2 FROM line", {1}), "12|0.5");
  // The result column is a bigint, so that it keeps all digits.
  EXPECT_EQ(database.run_query("SELECT sum(used) + $1 FROM line", {9'007'199'254'740'992}),
            "9007199254741003");
  EXPECT_THAT(database.run_query("SELECT sum(used) + $1 FROM line", {2.5}),
              HasSubstr("value 2.5 for \"$1\" is not of type bigint"));
}

TEST_F(NumericTest, StoredProcedureThatUsesAQuotientOfSumsAsAnIntegerCompiles) {
  const std::string script = R"(CREATE PROCEDURE share(OUT result bigint) LANGUAGE plpgsql AS $$
      DECLARE r record; BEGIN
        SELECT sum(rating::bigint) AS total INTO r FROM line;
        SELECT (r.total / 4) & 15 INTO result FROM line LIMIT r.total / 50;
      END $$)";
  EXPECT_THAT(database.apply_script(script).message, HasSubstr("operator does not exist"));

  program::CatalogSource source = database.catalog->source;
  source.definitions.push_back(
      {program::DefinitionKind::kProcedure, source.next_id++, "share", script});
  database.catalog = std::get<0>(compile_catalog(source));
  EXPECT_EQ(database.run_query("CALL share(NULL)"), "9");
}

TEST_F(NumericTest, CheckConstraintAdmitsItsBound) {
  EXPECT_EQ(database.run_query("UPDATE line SET used = used + 115 WHERE site = 0 AND id = 1"), "");
  EXPECT_THAT(database.run_query("UPDATE line SET used = used + 1 WHERE site = 0 AND id = 1"),
              HasSubstr("violates check constraint"));
}

TEST_F(NumericTest, GuardAdmitsItsBound) {
  const std::string block = R"(BEGIN
      UPDATE line SET used = used + 57 WHERE site = 0 AND id = 1 AND used + 57 <= 100 * 0.57;
      IF NOT FOUND THEN RAISE EXCEPTION 'above %', 100 * 0.57; END IF;
      result := 'reserved';
    END)";
  EXPECT_EQ(run_block(block), "reserved");
  EXPECT_EQ(run_block(block), "ERROR: above 57.00");
}

TEST_F(NumericTest, RuleFiresOnlyAboveItsBound) {
  ASSERT_EQ(database
                .apply_script(R"(CREATE PROCEDURE trip() LANGUAGE plpgsql AS 'BEGIN END';
      CREATE RULE relative AS ON UPDATE TO line WHERE NEW.used > NEW.rating * 0.57
          DO ALSO SELECT trigger_transaction(trip());
      CREATE RULE absolute AS ON UPDATE TO line WHERE NEW.used > 100 * 0.57
          DO ALSO SELECT trigger_transaction(trip()))")
                .message,
            "");
  const TransactionInfo transaction;
  database.context.transaction = &transaction;
  EXPECT_EQ(database.run_transaction("UPDATE line SET used = 57").effects.triggers.size(), 0);
  EXPECT_EQ(database.run_transaction("UPDATE line SET used = 58").effects.triggers.size(), 2);
}

TEST_F(NumericTest, DecimalBoundOfIntegerKeyIsRangeScan) {
  const Transaction transaction = database.run_transaction("SELECT id FROM line WHERE site < 0.5");
  EXPECT_EQ(transaction.to_string(), "1");
  EXPECT_EQ(transaction.reads.size(), 1);
}

TEST_F(NumericTest, AggregatesAreExact) {
  EXPECT_EQ(database.run_query("INSERT INTO line VALUES (0, 2, 10, -9223372036854775807), "
                               "(0, 3, 5, -9223372036854775807)"),
            "");
  EXPECT_EQ(database.run_query("SELECT sum(id * 0.1) = 0.6, avg(rating)::text, avg(used)::text "
                               "FROM line"),
            "t|38.3333333333333333|-6148914691236517205");
  EXPECT_EQ(database.run_query("SELECT count(*) FROM line GROUP BY id * 0.1 - id / 10.0"), "3");
  EXPECT_EQ(database.run_query("SELECT id FROM line ORDER BY 1 - id * 1e-30"), "3; 2; 1");
}

TEST_F(NumericTest, VariablesAndRecordFieldsAreExact) {
  EXPECT_EQ(run_block("DECLARE n int := 100; BEGIN result := floor(n * 1.15); END"), "115");
  EXPECT_EQ(run_block("DECLARE x numeric := 0; BEGIN FOR i IN 1..10 LOOP x := x + 0.1; END LOOP; "
                      "result := x; END"),
            "1.0");
  EXPECT_EQ(run_block("DECLARE r record; BEGIN SELECT rating * 0.011 AS v INTO r FROM line; "
                      "result := r.v * 100; END"),
            "110.000");
}

TEST_F(NumericTest, BranchesShareRecordFieldOfNumericAndDouble) {
  for (const std::string condition : {"true", "false"}) {
    for (const std::string branches : {"0.25 AS v INTO r; ELSE SELECT 0.25::float8",
                                       "0.25::float8 AS v INTO r; ELSE SELECT 0.25"}) {
      EXPECT_EQ(run_block(fmt::format("DECLARE r record; BEGIN IF {} THEN SELECT {} AS v INTO r; "
                                      "END IF; result := r.v; END",
                                      condition, branches)),
                "0.25");
    }
  }
}

TEST_F(NumericTest, SmallPowersKeepTheirSignificantDigits) {
  EXPECT_EQ(database.run_query("SELECT 10.0 ^ -20, 0.1 ^ 20, 0.01 ^ 10.5, 0.100 ^ 600 = 1e-600"),
            "1e-20|1e-20|1e-21|t");
}

TEST_F(NumericTest, SizeIsBounded) {
  EXPECT_EQ(database.run_query("SELECT length((9e999 + 1e-1000)::text)"), "2001");
  for (const char* expression : {"1e1000", "1e999 * 10", "1e-1001", "1e99999999999", "1.5 ^ 1e9"}) {
    EXPECT_THAT(database.run_query(fmt::format("SELECT {} > 0", expression)),
                HasSubstr("out of range"))
        << expression;
  }
  EXPECT_THAT(run_block("DECLARE x numeric := 1e900; BEGIN LOOP x := x / 1.0001; END LOOP; END"),
              HasSubstr("steps"));
}

}  // namespace
}  // namespace firmdb::sql
