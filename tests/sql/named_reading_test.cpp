// The ways in which a query can name a reading that is missing or too old.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using namespace std::chrono_literals;

constexpr const char* kMissing = "ERROR: reading (site, line)=(0, 20) of flow is missing";

class NamedReadingTest : public testing::Test {
 public:
  NamedReadingTest() {
    database.put_row("flow", {0, 10, 600.0, kTestTime});
    database.put_row("corridor", {0, 1, 10, 20, 20.0});
  }

  std::string sum_flows(std::string_view condition) {
    return database.run_query(fmt::format("SELECT sum(mw) FROM flow WHERE {}", condition));
  }

  TestDatabase database{R"(
CREATE TABLE flow (site int, line bigint, mw float8, sampled_at timestamptz,
    PRIMARY KEY (site, line)) WITH (site_column = site, time_column = sampled_at, valid_for = '1min');
CREATE TABLE corridor (site int, id int, first_line int, second_line int, real_line float8,
    PRIMARY KEY (site, id)) WITH (site_column = site);)"};
};

TEST_F(NamedReadingTest, WholeNumberOfAnyTypeNamesAReading) {
  for (const char* condition :
       {"site = 0 AND line = floor(205 / 10)", "site = 0 AND line IN (10, 20.0)",
        "site = 0.0 AND line IN (10, 20)", "site = 0::float8 AND 20::float8 = line",
        "site = 0 AND (line = 10 OR line = (SELECT real_line FROM corridor))"}) {
    EXPECT_EQ(sum_flows(condition), kMissing) << condition;
  }
}

TEST_F(NamedReadingTest, NumberThatIsNoKeyMatchesNothing) {
  for (const char* value : {"20.5", "9.6::float8", "'NaN'::float8", "1e30", "NULL::float8"}) {
    EXPECT_EQ(sum_flows(fmt::format("site = 0 AND line IN (10, {})", value)), "600") << value;
    EXPECT_EQ(sum_flows(fmt::format("site IN (0, {}) AND line = 10", value)), "600") << value;
  }
}

TEST_F(NamedReadingTest, LargeDoubleMatchesEveryKeyThatRoundsToIt) {
  database.put_row("flow", {0, (std::int64_t{1} << 53) + 1, 5.0, kTestTime});
  EXPECT_EQ(sum_flows("site = 0 AND line = 9007199254740992::float8"), "5");
}

TEST_F(NamedReadingTest, OtherAlternativeDoesNotHideANamedReading) {
  const std::array conditions{
      "site = 0 AND (line = 20 OR line > 5)", "site = 0 AND (line > 5 OR line = 20)",
      "site = 0 AND (line = 20 OR mw > 500)", "mw > 500 OR (site, line) = (0, 20)",
      "site = 0 AND (line = 20 OR line >= 20 OR line % 10 = 0)"};
  for (const char* condition : conditions) {
    EXPECT_EQ(sum_flows(condition), kMissing) << condition;
    EXPECT_EQ(sum_flows(fmt::format("({}) AND is_fresh(sampled_at)", condition)), "600");
  }
  EXPECT_EQ(sum_flows("site = 0 AND (line = 20 OR mw > 500) AND line < 15"), "600");
  database.put_row("flow", {0, 20, 1.0, kTestTime});
  for (const char* condition : conditions) {
    EXPECT_EQ(sum_flows(condition), "601") << condition;
  }
}

TEST_F(NamedReadingTest, OptionalFilterNamesAReadingOnlyIfItApplies) {
  for (const char* condition :
       {"$1 = 0 OR line = $1", "$1 = 0 OR line = 100 / $1", "($1 > 0 AND line = $1) OR mw > 500"}) {
    EXPECT_EQ(database.run_query(
                  fmt::format("SELECT sum(mw) FROM flow WHERE site = 0 AND ({})", condition), {0}),
              "600")
        << condition;
  }
}

TEST_F(NamedReadingTest, OptionalFilterRequiresItsReading) {
  for (const char* condition : {"$1 = 0 OR line = $1", "($1 > 0 AND line = $1) OR mw > 500"}) {
    EXPECT_EQ(database.run_query(
                  fmt::format("SELECT sum(mw) FROM flow WHERE site = 0 AND ({})", condition), {20}),
              kMissing)
        << condition;
  }
}

TEST_F(NamedReadingTest, JoinNamesAReadingInEitherOrder) {
  for (const char* condition :
       {"f.site = 0 AND f.line IN (c.first_line, c.second_line)",
        "f.site = c.site AND (f.line = c.first_line OR f.line = c.second_line)",
        "(f.site, f.line) IN ((c.site, c.first_line), (c.site, c.second_line))",
        "f.site = 0 AND f.line = c.real_line",
        "f.site = 0 AND (f.line = c.second_line OR mw > 9)"}) {
    for (const char* tables : {"flow f JOIN corridor c", "corridor c JOIN flow f"}) {
      EXPECT_EQ(database.run_query(fmt::format("SELECT sum(mw) FROM {} ON {}", tables, condition)),
                kMissing)
          << tables << " ON " << condition;
    }
  }
}

TEST_F(NamedReadingTest, EachRowOfAJoinNamesItsReading) {
  database.put_row("corridor", {0, 0, 10, 10, 10.0});
  EXPECT_EQ(database.run_query("SELECT sum(mw) FROM corridor c LEFT JOIN flow f ON f.site = 0 AND "
                               "f.line IN (10, 20) AND f.line = c.second_line"),
            kMissing);
}

TEST_F(NamedReadingTest, WhereClauseNamesAReadingOfALeftJoin) {
  const std::string query = "SELECT count(*) FROM corridor c LEFT JOIN flow f ON f.site = c.site ";
  EXPECT_EQ(database.run_query(query + "WHERE f.line IN (c.first_line, c.second_line)"), kMissing);
  EXPECT_EQ(database.run_query(query + "WHERE f.line = c.second_line OR f.mw > 900"), kMissing);
  EXPECT_EQ(database.run_query(query + "WHERE f.line = c.first_line"), "1");
  EXPECT_EQ(database.run_query(query + "AND f.mw < 0 WHERE f.line = 10 OR f.line IS NULL"), "1");
}

TEST_F(NamedReadingTest, NullTestsAndOptionalFiltersNameAReadingOfALeftJoin) {
  const auto count_rows = [&](std::string_view condition) {
    return database.run_query(fmt::format(
        "SELECT count(*) FROM corridor c LEFT JOIN flow f ON f.site = c.site {}", condition));
  };
  EXPECT_EQ(count_rows("WHERE f.line = 20 OR f.mw IS NOT NULL"), kMissing);
  EXPECT_EQ(count_rows("WHERE f.line = 20 OR (f.mw > 900) IS TRUE"), kMissing);
  EXPECT_EQ(count_rows("WHERE now() IS NULL OR f.line = 20"), kMissing);
  EXPECT_EQ(count_rows("WHERE now() IS NULL OR f.line = 10"), "1");
  EXPECT_EQ(count_rows("WHERE now() IS NOT NULL OR f.line = 20"), "1");
  // The row of NULLs.
  EXPECT_EQ(count_rows("AND f.mw < 0 WHERE now() IS NOT NULL OR f.line = 20"), "1");
  EXPECT_EQ(count_rows("AND f.mw < 0 WHERE now() IS NULL OR f.line = 10"), "0");
  EXPECT_EQ(count_rows("AND f.mw < 0 WHERE (f.mw > 900) IS UNKNOWN"), "1");
  EXPECT_EQ(count_rows("AND f.mw < 0 WHERE (f.mw > 900) IS NOT TRUE"), "1");
}

TEST_F(NamedReadingTest, TableWithIsFreshNamesTheReadingsOfAnother) {
  database.put_row("flow", {1, 20, 1.0, kTestTime});
  for (const char* tables : {"flow a JOIN flow b", "flow b JOIN flow a"}) {
    EXPECT_EQ(database.run_query(fmt::format("SELECT count(*) FROM {} ON a.site = 1 AND b.site = 0 "
                                             "AND a.line = b.line AND is_fresh(a.sampled_at)",
                                             tables)),
              kMissing);
  }
}

TEST_F(NamedReadingTest, SpreadCountsASubqueryThatAnEarlierCallRan) {
  ASSERT_EQ(database
                .apply_script(R"(
CREATE PROCEDURE compare_flow(checked_line int) LANGUAGE plpgsql SET max_sample_spread = '10ms' AS $$
BEGIN
  PERFORM (SELECT mw FROM flow WHERE site = 0 AND line = checked_line) -
          (SELECT mw FROM flow WHERE site = 0 AND line = 10);
END $$;)")
                .message,
            "");
  database.put_row("flow", {0, 11, 1.0, kTestTime});
  database.put_row("flow", {0, 12, 1.0, kTestTime - 10s});
  const Transaction transaction =
      database.run_transaction("DO $$ BEGIN CALL compare_flow(11); CALL compare_flow(12); END $$");
  EXPECT_EQ(transaction.outcome.error.reason, Reason::kStaleReading);
}

}  // namespace
}  // namespace firmdb::sql
