#include <gtest/gtest.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

TEST(ExpressionTest, MatchesPostgresql) {
  TestDatabase database;
  std::istringstream lines(read_source_file("tests/sql/expressions.tsv"));
  std::string header;
  std::getline(lines, header);
  int case_count = 0;
  for (std::string expression, expected;
       std::getline(lines, expression, '\t') && std::getline(lines, expected); ++case_count) {
    const std::string actual = database.run_query("SELECT " + expression);
    EXPECT_EQ(actual.starts_with("ERROR") ? "ERROR" : actual, expected)
        << expression << ": " << actual;
  }
  EXPECT_GT(case_count, 100);
}

}  // namespace
}  // namespace firmdb::sql
