#include <gmock/gmock.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ExplainTest : public testing::Test {
 protected:
  ExplainTest() {
    for (const std::int64_t site : {0, 1, 2}) {
      database_.put_row("feeder", {site, 1, 100 * site});
    }
  }

  /// Returns the report of p(1, 5) with `body`, and expects that it has changed and locked no row.
  std::vector<std::string> explain_body(std::string_view body) {
    EXPECT_EQ(database_
                  .apply_script(fmt::format("CREATE OR REPLACE PROCEDURE p(k int, n int) LANGUAGE "
                                            "plpgsql AS $$ DECLARE v bigint; BEGIN {} END $$",
                                            body))
                  .message,
              "");
    const TestDatabase::Rows rows = database_.rows;
    const Transaction transaction = database_.run_transaction("explain CALL p($1, 5)", {1});
    EXPECT_TRUE(database_.rows == rows);
    EXPECT_EQ(std::ranges::count(transaction.reads, true, &program::ReadRequest::is_for_update), 0);
    std::vector<std::string> lines;
    lines.reserve(transaction.outcome.result.rows.size());
    for (const Row& row : transaction.outcome.result.rows) {
      lines.push_back(Transaction{{.result = {.rows = {row}}}}.to_string());
    }
    return lines;
  }

  TestDatabase database_{R"(
      CREATE TABLE feeder (site int, id int, kw bigint NOT NULL CHECK (kw >= 0),
          PRIMARY KEY (site, id)) WITH (site_column = site);
      CREATE PROCEDURE trip(kw bigint) LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$)"};
};

TEST_F(ExplainTest, IntentsCostOnlyTheCommit) {
  EXPECT_THAT(
      explain_body(R"(FOR s IN 1..2 LOOP
      UPDATE feeder SET kw = kw - n  -- A comment.
      WHERE site = s AND id = k; END LOOP;)"),
      ElementsAre("UPDATE feeder SET kw = kw - n WHERE site = s AND id = k|intent|0|2 guards; "
                  "runs 2 times",
                  "COMMIT|commit|2|votes at sites 1, 2; witness; write template"));
}

TEST_F(ExplainTest, ShowsTheBranchThatTheRowsSelect) {
  EXPECT_THAT(explain_body(R"(SELECT kw INTO v FROM feeder WHERE site = 2 AND id = k;
      IF v > 150 THEN UPDATE feeder SET kw = 0 WHERE site = 0 AND id = k;
      ELSE DELETE FROM feeder; END IF;)"),
              ElementsAre(HasSubstr("|guard|0|the row is not read here"),
                          "IF v > 150|guard|0|1 speculative guard",
                          "UPDATE feeder SET kw = 0 WHERE site = 0 AND id = k|intent|0|",
                          "COMMIT|commit|2|votes at sites 0, 2; witness"));
}

TEST_F(ExplainTest, DependentReadsCostOneRoundTripEach) {
  EXPECT_THAT(explain_body(R"(SELECT kw INTO v FROM feeder WHERE site = 1 AND id = k;
      SELECT max(kw) INTO n FROM feeder WHERE site = 2;
      UPDATE feeder SET kw = kw * 2 WHERE site = v / 50 AND id = k;)"),
              ElementsAre(HasSubstr("|read|1|at site 1: it is no plain SELECT by key, or a value"),
                          HasSubstr("|read|0|at site 2: WHERE does not give the whole primary key"),
                          HasSubstr("|read|1|at site 2: the new value of kw needs the row"),
                          "COMMIT|commit|3|votes at site 2; validation of the reads; witness"));
}

TEST_F(ExplainTest, HomeRowsCostNoRoundTrip) {
  EXPECT_THAT(explain_body("UPDATE feeder SET kw = kw * 2 WHERE site = 0 AND id = k;"),
              ElementsAre(HasSubstr("|read|0|at site 0"), "COMMIT|commit|0|vote at home"));
}

TEST_F(ExplainTest, NamesTheRuleThatReads) {
  ASSERT_EQ(database_
                .apply_script("CREATE RULE high AS ON UPDATE TO feeder WHERE NEW.kw > 150 "
                              "DO ALSO SELECT trigger_transaction(trip(NEW.kw))")
                .message,
            "");
  EXPECT_THAT(explain_body("UPDATE feeder SET kw = kw + n WHERE site = 1 AND id = k;"),
              ElementsAre(HasSubstr("|intent|0|"), "RULE high|guard|0|1 speculative guard",
                          HasSubstr("COMMIT|commit|2|")));
  EXPECT_THAT(explain_body("UPDATE feeder SET kw = kw + n WHERE site = 2 AND id = k;"),
              ElementsAre(HasSubstr("|intent|0|"), HasSubstr("RULE high|guard|0|"),
                          HasSubstr("witness; 1 triggered transaction")));
  ASSERT_EQ(database_
                .apply_script("CREATE RULE odd AS ON UPDATE TO feeder WHERE NEW.kw % 2 = 1 "
                              "DO ALSO SELECT trigger_transaction(trip(0))")
                .message,
            "");
  EXPECT_THAT(explain_body("UPDATE feeder SET kw = kw + n WHERE site = 1 AND id = k;"),
              testing::Contains(HasSubstr("RULE odd|read|1|at site 1: its condition")));
}

TEST_F(ExplainTest, ReportsTheErrorOfTheCall) {
  EXPECT_THAT(explain_body("RAISE 'blocked %', k;"), ElementsAre("ERROR|abort|0|blocked 1"));
}

TEST_F(ExplainTest, NeedsThePrivilegesOfTheStatement) {
  ASSERT_EQ(database_.apply_script("CREATE ROLE guest").message, "");
  database_.context.role = database_.catalog->find_role("guest");
  EXPECT_THAT(database_.run_query("EXPLAIN CALL trip(1)"), HasSubstr("ERROR: permission denied"));
  EXPECT_THAT(database_.run_query("EXPLAIN SELECT * FROM feeder"),
              HasSubstr("ERROR: permission denied"));
}

TEST_F(ExplainTest, RejectsOptions) {
  for (const char* statement :
       {"EXPLAIN", "EXPLAIN ANALYZE CALL trip(1)", "EXPLAIN (COSTS) SELECT 1"}) {
    EXPECT_THAT(database_.run_query(statement), HasSubstr("ERROR: EXPLAIN has no options"));
  }
  EXPECT_EQ(database_.run_query("SELECT 'explain'"), "explain");
}

}  // namespace
}  // namespace firmdb::sql
