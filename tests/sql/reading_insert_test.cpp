// A site that has not heard of an added column can store only the readings that lack it.
#include <gtest/gtest.h>

#include "sql/script.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

TEST(ReadingInsertTest, OmitsOnlyTrailingAddedColumnsThatItDoesNotName) {
  TestDatabase database(
      "CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw int DEFAULT 0) "
      "WITH (site_column = site, time_column = at, valid_for = '1s')");
  database.apply_script("ALTER TABLE flow ADD COLUMN quality int DEFAULT 5, ADD COLUMN note text");
  const auto count_columns = [&](const std::string& clauses) {
    const auto insert =
        evaluate_insert_rows(*database.catalog, "INSERT INTO flow " + clauses, {}, {});
    return std::get<InsertRows>(insert).rows.at(0).size();
  };
  EXPECT_EQ(count_columns("VALUES (0, now())"), 3U);
  EXPECT_EQ(count_columns("VALUES (0, now(), 1, 5)"), 4U);
  EXPECT_EQ(count_columns("VALUES (0, now(), 1, DEFAULT), (1, now(), 1, 6)"), 4U);
  EXPECT_EQ(count_columns("(site, at, note) VALUES (0, now(), NULL)"), 5U);
}

}  // namespace
}  // namespace firmdb::sql
