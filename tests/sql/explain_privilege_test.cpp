// EXPLAIN shows which branches ran, so it reads only rows that its role can select, and locks none.
#include <gmock/gmock.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::HasSubstr;

TEST(ExplainPrivilegeTest, NeedsSelectOnEachTableThatTheRunReads) {
  for (const char* condition : {"bid >= price", "bid::text = price::text"}) {
    TestDatabase database(fmt::format(R"(
        CREATE TABLE auction (site int PRIMARY KEY, hidden int, n int) WITH (site_column = site);
        CREATE PROCEDURE submit(bid int) LANGUAGE plpgsql AS $$ DECLARE price int; BEGIN
          SELECT hidden INTO price FROM auction WHERE site = 0;
          IF {} THEN UPDATE auction SET n = n + 1 WHERE site = 0; END IF;
          UPDATE auction SET n = n + 1 WHERE site = 1;
        END $$;
        CREATE ROLE bidder;
        CREATE ROLE auditor;
        GRANT EXECUTE ON PROCEDURE submit TO bidder, auditor;
        GRANT SELECT ON auction TO auditor)",
                                      condition));
    database.put_row("auction", {0, 5, 0});
    database.put_row("auction", {1, 5, 0});
    database.context.role = database.catalog->find_role("bidder");
    for (const std::int64_t bid : {1, 5}) {
      const Error error = database.run_transaction("EXPLAIN CALL submit($1)", {bid}).outcome.error;
      EXPECT_EQ(error.reason, Reason::kPermissionDenied) << condition;
      EXPECT_THAT(error.message, HasSubstr("table auction"));
    }
    database.context.role = database.catalog->find_role("auditor");
    EXPECT_THAT(database.run_query("EXPLAIN CALL submit(5)"), HasSubstr("UPDATE auction"));
  }
}

TEST(ExplainBlockTest, IsRejectedWhereItsReadsWouldLock) {
  TestDatabase database("CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site)");
  database.context.is_final = false;
  const Transaction statement = database.run_statement("EXPLAIN DELETE FROM t");
  EXPECT_EQ(statement.outcome.error.reason, Reason::kInvalidRequest);
  EXPECT_THAT(statement.reads, testing::IsEmpty());
}

}  // namespace
}  // namespace firmdb::sql
