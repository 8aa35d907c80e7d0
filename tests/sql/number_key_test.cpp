// Integer key columns that are compared with a numeric or a double.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

constexpr std::int64_t kTwoTo53 = std::int64_t{1} << 53;

/// The parameter is the type of the values.
class NumberKeyTest : public testing::TestWithParam<const char*> {
 public:
  NumberKeyTest() {
    for (const std::int64_t id : {-kTwoTo53 - 1, -2L, -1L, 0L, 1L, 2L, kTwoTo53, kTwoTo53 + 1}) {
      database.put_row("item", {0, id, 0});
      database.put_row("item", {2, id, 0});
    }
  }

  /// `{0}` in `statement` is the type.
  Transaction run_typed(std::string_view statement, const Row& arguments) {
    return database.run_transaction(fmt::format(fmt::runtime(statement), GetParam()), arguments);
  }

  TestDatabase database{R"(
CREATE TABLE item (site int, id bigint, uses int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE use_item(p_site float8, p_id float8) LANGUAGE plpgsql AS $$
BEGIN
  UPDATE item SET uses = uses + 1 WHERE site = p_site::numeric AND id = p_id::numeric;
END $$;)"};
};

TEST_P(NumberKeyTest, EqualityReadsOneKey) {
  const Transaction query =
      run_typed("SELECT id FROM item WHERE site = $1::{0} AND id IN ($2::{0}, 0.5)", {2, 1});
  EXPECT_EQ(query.to_string(), "1");
  ASSERT_EQ(query.reads.size(), 1);
  EXPECT_TRUE(query.reads[0].range.is_point());
}

TEST_P(NumberKeyTest, BoundsRestrictTheSitesAndTheRange) {
  database.max_range_rows = 2;
  const Transaction query = run_typed(
      "SELECT id FROM item WHERE site > $1::{0} AND site < $2::{0} AND id >= $3::{0} AND id < "
      "$2::{0}",
      {1.5, 3, 0.5});
  EXPECT_EQ(query.to_string(), "1; 2");
  EXPECT_EQ(query.reads.size(), 1);
}

TEST_P(NumberKeyTest, KeyConditionSelectsTheSameRowsAsAFilter) {
  for (const char* column : {"site", "id"}) {
    for (const char* comparison : {"=", "<", "<=", ">", ">="}) {
      for (const Value& value :
           Row{"1", "2", "0.5", "-1.5", "-0", "NaN", "Infinity", "-Infinity", "1e30", "-1e30",
               "9007199254740992", "-9007199254740992", Null{}}) {
        const auto select_rows = [&](std::string_view suffix) {
          return run_typed(fmt::format("SELECT site, id FROM item WHERE {}{} {} $1::text::{{0}}",
                                       column, suffix, comparison),
                           {value})
              .to_string();
        };
        EXPECT_EQ(select_rows(""), select_rows(" + 0"))
            << column << comparison << testing::PrintToString(value);
      }
    }
  }
}

TEST_P(NumberKeyTest, UpdateOfALargeKeyChangesEveryEqualRow) {
  EXPECT_EQ(
      run_typed(
          "DO $$ BEGIN UPDATE item SET uses = 1 WHERE site = 0 AND id = 9007199254740992::{0}; "
          "IF NOT FOUND THEN RAISE EXCEPTION 'none'; END IF; END $$",
          {})
          .to_string(),
      "");
  EXPECT_EQ(database.run_query("SELECT sum(uses) FROM item"),
            std::string_view(GetParam()) == "numeric" ? "1" : "2");
}

TEST_F(NumberKeyTest, UpdateWithNumericKeysTakesNoLock) {
  const Transaction call = database.run_transaction("CALL use_item(2, 1)");
  EXPECT_EQ(call.reads.size(), 0);
  EXPECT_EQ(database.catalog->find_procedure("use_item")->write_template, nullptr);
  database.run_query("CALL use_item(2, 1.5)");
  EXPECT_EQ(database.run_query("SELECT site, id, uses FROM item WHERE uses > 0"), "2|1|1");
}

INSTANTIATE_TEST_SUITE_P(Types, NumberKeyTest, testing::Values("numeric", "float8"));

}  // namespace
}  // namespace firmdb::sql
