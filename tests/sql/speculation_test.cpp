// An error in an expression that an exact run might not evaluate.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using namespace std::chrono_literals;

constexpr const char* kSchema = R"(
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE corridor (site int, id int, total_mw float8, uses int, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE TABLE audit (site int PRIMARY KEY) WITH (site_column = site);
)";

/// The parameter has statements in which `{0}` is a subquery that need not be evaluated.
class SpeculationTest : public testing::TestWithParam<const char*> {
 public:
  SpeculationTest() {
    database.put_row("flow", {0, 2, 1000.0, kTestTime});
    database.put_row("corridor", {0, 1, 0.0, 0});
    database.put_row("breaker", {0, false});
  }

  Transaction run_block(std::string_view later_statements) {
    const std::string first_statements = fmt::format(
        fmt::runtime(GetParam()), "(SELECT sum(mw) FROM flow WHERE site = 0 AND line IN (1, 2))");
    return database.run_transaction(
        fmt::format("DO $$ DECLARE n int; BEGIN {} {} INSERT INTO audit VALUES (0); END $$",
                    first_statements, later_statements));
  }

  std::string get_state() {
    return database.run_query("SELECT is_open, (SELECT count(*) FROM audit) FROM breaker");
  }

  TestDatabase database{kSchema};
};

TEST_P(SpeculationTest, LaterStatementIsNotSkipped) {
  EXPECT_EQ(run_block("UPDATE breaker SET is_open = (SELECT mw > 900 FROM flow WHERE site = 0 AND "
                      "line = 2) WHERE site = 0;")
                .to_string(),
            "");
  EXPECT_EQ(get_state(), "t|1");
}

TEST_P(SpeculationTest, LaterConditionIsEvaluated) {
  EXPECT_EQ(run_block("IF (SELECT mw FROM flow WHERE site = 0 AND line = 2) > 900 THEN "
                      "UPDATE breaker SET is_open = true WHERE site = 0; END IF;")
                .to_string(),
            "");
  EXPECT_EQ(get_state(), "t|1");
}

TEST_P(SpeculationTest, ExpiredReadingIsNotReportedAsUsed) {
  database.put_row("flow", {0, 1, 1.0, kTestTime - 2s});
  const Transaction transaction = run_block("");
  EXPECT_EQ(transaction.to_string(), "");
  EXPECT_EQ(transaction.effects.readings.size(), 0);
  EXPECT_FALSE(transaction.outcome.awaited_reading);
}

INSTANTIATE_TEST_SUITE_P(
    Positions, SpeculationTest,
    testing::Values("UPDATE corridor SET total_mw = {0} WHERE site = 0 AND id = 7;",
                    "UPDATE corridor SET uses = 1 WHERE site = 0 AND id = 1; "
                    "IF NOT FOUND AND {0} > 0 THEN RETURN; END IF;",
                    "UPDATE corridor SET uses = 1 WHERE site = 0 AND id = 1; "
                    "IF FOUND OR {0} > 0 THEN n := 1; END IF;",
                    "UPDATE corridor SET uses = uses + 1 WHERE site = 0 AND id = 1 RETURNING uses "
                    "INTO n; IF n < 0 THEN RAISE EXCEPTION 'flow is %', {0}; END IF;",
                    "UPDATE corridor SET uses = 1 WHERE site = 0 AND id = 1 AND (uses < 5 OR "
                    "{0} > 0); IF NOT FOUND THEN RAISE EXCEPTION 'in use'; END IF;"));

TEST(SpeculationLimitTest, MissingRowsOfALockFreeUpdateAreNoWrites) {
  TestDatabase database(kSchema);
  database.put_row("corridor", {0, 3, 0.0, 0});
  std::string ids = "0";
  for (int id = 1; id < 1100; ++id) {
    ids += fmt::format(", {}", id);
  }
  const Transaction update = database.run_transaction(
      fmt::format("UPDATE corridor SET uses = 1 WHERE site = 0 AND id IN ({})", ids));
  EXPECT_EQ(update.to_string(), "");
  EXPECT_EQ(update.outcome.result.affected_row_count, 1);
}

}  // namespace
}  // namespace firmdb::sql
