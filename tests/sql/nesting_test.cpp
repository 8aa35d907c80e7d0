// `case` and `end` are valid column labels without AS, where they are no brackets.
#include "sql/nesting.h"

#include <gtest/gtest.h>

namespace firmdb::sql {
namespace {

std::string repeat_text(const std::string& text, int count) {
  std::string repeated;
  for (int index = 0; index < count; ++index) {
    repeated += text;
  }
  return repeated;
}

void check_text(const std::string& text) { check_nesting(scan_script(text)); }

TEST(NestingTest, LabelsHideNoLevels) {
  const std::string unions = repeat_text(" UNION SELECT", 300);
  const std::string additions = repeat_text(" + 1", 150);
  for (const std::string& part : {
           " UNION SELECT 1, 1 case" + unions + " 1 end",
           " UNION SELECT 1, 1 case" + unions + " 1",
           " + (SELECT 1 case)" + additions,
           " + (SELECT 1 case), 1 end UNION SELECT" + unions + " 1",
       }) {
    EXPECT_THROW(check_text("SELECT 1" + repeat_text(part, 20)), CompileError)
        << part.substr(0, 40);
  }
}

TEST(NestingTest, AcceptsLabelsAndManyCaseExpressions) {
  EXPECT_NO_THROW(check_text("SELECT 1" + repeat_text(", (SELECT 1 case), 2 end", 2000)));
  EXPECT_NO_THROW(check_text("SELECT 1" + repeat_text(", CASE WHEN (a) THEN b[1] END", 2000)));
}

}  // namespace
}  // namespace firmdb::sql
