// Record variables that several queries assign.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

/// Returns the text that `statements` assign to `result`, or their error.
std::string run_statements(std::string_view statements) {
  TestDatabase database(fmt::format(
      "CREATE PROCEDURE run(OUT result text) LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN {} END "
      "$$",
      statements));
  return database.run_query("CALL run(NULL)");
}

std::string run_first_branch(std::string_view first_outputs, std::string_view second_outputs) {
  return run_statements(fmt::format(
      "IF NOT FOUND THEN SELECT {} INTO r; ELSE SELECT {} INTO r; END IF; result := r.x;",
      first_outputs, second_outputs));
}

TEST(RecordTest, FieldKeepsItsValueAcrossNumberTypes) {
  for (const char* first_type : {"smallint", "int", "bigint", "numeric", "float8"}) {
    for (const char* second_type : {"smallint", "int", "bigint", "numeric", "float8"}) {
      EXPECT_EQ(run_first_branch(fmt::format("70::{} AS x", first_type),
                                 fmt::format("1::{} AS x", second_type)),
                "70")
          << first_type << ", " << second_type;
    }
  }
  EXPECT_EQ(run_first_branch("NULL::text AS x", "1 AS x"), "NULL");
}

TEST(RecordTest, ValueThatTheFieldCannotHoldIsAnError) {
  for (const char* value : {"1.5", "1.5::float8", "5000000000", "'7'::text", "true"}) {
    EXPECT_TRUE(run_first_branch(fmt::format("{} AS x", value), "1 AS x").starts_with("ERROR"))
        << value;
  }
}

TEST(RecordTest, ArrayFieldConvertsOrRejectsTheValueOfAnotherType) {
  const auto find_two = [](std::string_view value) {
    return run_statements(fmt::format(
        "IF NOT FOUND THEN SELECT {} AS x INTO r; ELSE SELECT ARRAY[1::bigint] AS x INTO r; "
        "END IF; result := 2 = ANY(r.x) AND cardinality(r.x) = 2;",
        value));
  };
  for (const char* value : {"ARRAY[1, 2]", "ARRAY[1, 2::float8]", "'{ 1, 2}'"}) {
    EXPECT_EQ(find_two(value), "true") << value;
  }
  for (const char* value : {"''", "'a'", "ARRAY['a']", "ARRAY[1.5::float8]", "2"}) {
    EXPECT_TRUE(find_two(value).starts_with("ERROR")) << value;
  }
}

TEST(RecordTest, FieldThatTheLastQueryLacksIsAnError) {
  const std::string expected =
      R"(ERROR: record is unassigned, or its last query lacks the field r.x)";
  EXPECT_EQ(run_first_branch("1 AS y", "1 AS x"), expected);
  EXPECT_EQ(run_statements("SELECT 1 AS x INTO r; FOR i IN 1..2 LOOP result := r.x; "
                           "FOR r IN SELECT 2 AS y LOOP END LOOP; END LOOP;"),
            expected);
}

TEST(RecordTest, RecordIsUnassignedAtEachEntryOfItsBlock) {
  const auto run_loop = [](std::string_view condition) {
    return run_statements(
        fmt::format("FOR i IN 1..2 LOOP DECLARE s record; BEGIN IF {} THEN SELECT "
                    "i AS x INTO s; END IF; result := s.x; END; END LOOP;",
                    condition));
  };
  EXPECT_EQ(run_loop("i > 0"), "2");
  for (const char* condition : {"i = 1", "i = 2"}) {
    EXPECT_EQ(run_loop(condition),
              "ERROR: record is unassigned, or its last query lacks the field s.x");
  }
}

TEST(RecordTest, LoopAccumulatesInAFieldOfAnotherType) {
  EXPECT_EQ(run_statements("SELECT 0 AS n INTO r; FOR i IN 1..3 LOOP SELECT r.n + count(*) AS n "
                           "INTO r; END LOOP; result := r.n;"),
            "3");
}

TEST(RecordTest, RecordIsReusedForUnrelatedQueries) {
  EXPECT_EQ(run_statements("SELECT 'a'::text AS x, 1 AS y INTO r; result := r.x || r.y; "
                           "SELECT 7 AS x INTO r; r.x := r.x + 2; result := result || r.x / 2;"),
            "a14");
}

}  // namespace
}  // namespace firmdb::sql
