// Queries on arrays that must have PostgreSQL's result, or be rejected.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::HasSubstr;

TEST(ArraySemanticsTest, CountsTheElementsOfAnUnnestQuery) {
  TestDatabase database;
  const std::string query = "SELECT count(*) FROM (SELECT unnest($1::int[])) AS ids";
  EXPECT_EQ(database.run_query(query, {"{4,5,6}"}), "3");
  EXPECT_EQ(database.run_query(query, {"{}"}), "0");
}

TEST(ArraySemanticsTest, ElementsOfAnUntypedArrayAreNotComparedAsText) {
  TestDatabase database;
  for (const char* query :
       {"SELECT max(mw) FROM unnest($1) AS mw", "SELECT unnest($1)", "SELECT $1[1] > $1[2]",
        "SELECT cardinality($1), $1[1] > $1[2]", "SELECT $1, max(mw) FROM unnest('{9,10}') mw"}) {
    EXPECT_THAT(database.run_query(query, {"{9,10}"}), HasSubstr("add a cast")) << query;
  }
  EXPECT_EQ(database.run_query("SELECT cardinality($1)", {"{9,10}"}), "2");
  EXPECT_EQ(database.run_query("SELECT ($1::int[])[1] > $1[2]", {"{9,10}"}), "f");
}

TEST(ArraySemanticsTest, UnnestDoesNotSkipAnEarlierTableOfItsFromClause) {
  TestDatabase database;
  const auto select_maximum = [&](std::string_view tables) {
    return database.run_query(
        fmt::format("SELECT (SELECT max(x) FROM {}) FROM (SELECT 20 AS kw) AS feeder", tables));
  };
  for (const char* tables : {"(SELECT 900 AS kw) s, unnest(ARRAY[kw]) AS x",
                             "(SELECT 900 AS kw) feeder, unnest(ARRAY[feeder.kw]) AS x",
                             "(SELECT 900 AS kw) s JOIN unnest(ARRAY[(SELECT kw)]) AS x ON true"}) {
    EXPECT_THAT(select_maximum(tables), HasSubstr("LATERAL")) << tables;
  }
  EXPECT_EQ(select_maximum("(SELECT 900 AS kw) s, unnest(ARRAY[feeder.kw]) AS x"), "20");
  EXPECT_EQ(select_maximum("unnest(ARRAY[kw]) AS x, (SELECT 900 AS kw) s"), "20");
}

TEST(ArraySemanticsTest, SumInAnArrayDividesLikeANumeric) {
  TestDatabase database;
  for (const char* element : {"(array_agg(total))[1]", "max((ARRAY[1, total])[2])",
                              "max((SELECT * FROM unnest(ARRAY[total] || 1) LIMIT 1))"}) {
    EXPECT_EQ(database.run_query(
                  fmt::format("SELECT {} / 16 FROM (SELECT sum(8::bigint) AS total) s", element)),
              "0.5")
        << element;
  }
  EXPECT_EQ(database.run_query("SELECT (ARRAY[sum(8::bigint)]::bigint[])[1] / 16"), "0");
  EXPECT_EQ(database.run_query("SELECT (ARRAY[8::bigint])[sum(1::bigint)] / 16"), "0");
}

TEST(ArraySemanticsTest, StandardDeviationKeepsAllDigitsAndCountsZeroOnce) {
  TestDatabase database;
  const std::string times =
      "unnest('{1741078800000000001,1741078800000000031,1741078800000000061}'::bigint[]) AS ns";
  EXPECT_EQ(database.run_query("SELECT stddev(ns), stddev(DISTINCT ns), stddev(ns * 0.5), "
                               "stddev(-ns) FROM " +
                               times),
            "30|30|15|30");
  EXPECT_EQ(
      database.run_query("SELECT stddev(DISTINCT mw) FROM unnest('{0,-0,1,-1}'::float8[]) mw"),
      "1");
}

}  // namespace
}  // namespace firmdb::sql
