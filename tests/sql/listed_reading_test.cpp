// A query that lists the key of a missing reading fails, however it writes the list.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::HasSubstr;

constexpr const char* kMissing = "ERROR: reading (site, line)=(0, 20) of flow is missing";

/// Each selects lines 10 and 20 of site 0.
constexpr std::array kListConditions{
    "site = 0 AND line = ANY ('{10,20}'::float8[])",
    "site = 0 AND line::bigint = ANY ('{10,20}'::bigint[])",
    "site = 0 AND line::numeric = ANY ('{10,20}'::int[])",
    "site::bigint = ANY ('{0}'::float8[]) AND line IN (10, 20)",
    "site = 0 AND line IN (SELECT line FROM corridor WHERE site = 0)",
    "site = 0 AND line = ANY (SELECT unnest('{10,20,NULL}'::int[]))",
    "site = 0 AND line IN (SELECT line::float8 FROM corridor WHERE site = 0)",
    "site = 0 AND line::bigint IN (SELECT line * 1.0 FROM corridor WHERE site = 0)",
    "site = 0 AND (site, line) IN (SELECT site, line FROM corridor)",
    "(line, site) IN (SELECT line, site FROM corridor WHERE site = 0)",
    "(0, line) IN (SELECT site, line FROM corridor) AND site = 0",
    "(site, line, mw > 0) IN (SELECT site, line, true FROM corridor WHERE site = 0)",
    "site IN (SELECT min(site) FROM corridor) AND line IN (10, 20)",
    "site IN (SELECT 0) AND line IN (SELECT line FROM corridor WHERE site = 0)",
    "site = 0 AND (line = 10 OR line IN (SELECT 20))",
    "site = 0 AND (mw = 600 OR line IN (SELECT 20))",
    "site = 0 AND (now() IS NULL OR line IN (SELECT line FROM corridor WHERE site = 0))",
    "site = 0 AND line < 25 AND line IN (SELECT line FROM corridor)",
    "site = 0 AND (line = 10 OR line IS NOT DISTINCT FROM 20)",
    "site = 0 AND NOT (line <> 10 AND line <> 20)",
    "site = 0 AND NOT line NOT IN (10, 20)",
    "site = 0 AND NOT line <> ALL ('{10,20}'::int[])",
    "site = 0 AND (line IN (10, 20)) IS TRUE",
    "site = 0 AND (line IN (10, 20)) = true",
    "site = 0 AND coalesce(line IN (10, 20), false)",
    "site = 0 AND CASE WHEN now() IS NULL THEN line = 40 ELSE line IN (10, 20) END",
    "site = 0 AND CASE line WHEN 10 THEN true WHEN 20 THEN mw > 0 END",
    "site = 0 AND CASE WHEN line IN (10, 20) THEN mw > 0 ELSE false END",
    "site = 0 AND CASE WHEN site = 0 THEN line IN (10, 20) ELSE line = 3 END",
};

class ListedReadingTest : public testing::Test {
 public:
  ListedReadingTest() {
    database.put_row("flow", {0, 10, 600.0, kTestTime});
    database.put_row("flow", {0, 15, 7.0, kTestTime});
    for (const Row& row : std::vector<Row>{{0, 10}, {0, 20}, {1, 30}}) {
      database.put_row("corridor", row);
    }
  }

  std::string sum_flows(std::string_view condition, std::string_view tables = "flow f") {
    return database.run_query(fmt::format("SELECT sum(mw) FROM {} WHERE {}", tables, condition));
  }

  TestDatabase database{R"(
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz,
    PRIMARY KEY (site, line)) WITH (site_column = site, time_column = sampled_at, valid_for = '1min');
CREATE TABLE corridor (site int, line int, PRIMARY KEY (site, line)) WITH (site_column = site);)"};
};

TEST_F(ListedReadingTest, EveryFormOfAListNamesItsReadings) {
  const std::array table_lists{"flow", "(SELECT 1) one, flow", "flow, (SELECT 1) one"};
  for (const char* condition : kListConditions) {
    for (const char* tables : table_lists) {
      EXPECT_EQ(sum_flows(condition, tables), kMissing) << tables << " WHERE " << condition;
    }
    EXPECT_EQ(sum_flows(fmt::format("{} AND is_fresh(sampled_at)", condition)), "600") << condition;
  }
  database.put_row("flow", {0, 20, 1.0, kTestTime});
  for (const char* condition : kListConditions) {
    for (const char* tables : table_lists) {
      EXPECT_EQ(sum_flows(condition, tables), "601") << tables << " WHERE " << condition;
    }
  }
}

TEST_F(ListedReadingTest, ExcludedKeyOfAListNeedNotExist) {
  for (const char* condition :
       {"site = 0 AND line < 12 AND line IN (SELECT line FROM corridor)",
        "site = 0 AND line % 20 <> 0 AND line IN (SELECT line FROM corridor WHERE site = 0)",
        "site = 0 AND line IN (SELECT line FROM corridor) AND line = 10",
        "site = 0 AND (site, line) IN (SELECT * FROM unnest(ARRAY[0, 99], ARRAY[10, 1]))",
        "site = 0 AND line NOT IN (SELECT 15) AND line NOT IN (SELECT 20)",
        "site = 0 AND mw = 600 AND (now() IS NOT NULL OR line IN (SELECT 1 / 0))",
        "site = 0 AND mw = 600 AND CASE WHEN now() IS NULL THEN line = 20 ELSE true END",
        "site = 0 AND mw = 600 AND (line = 20) IS NOT TRUE",
        "line IN (SELECT line FROM corridor)"}) {
    EXPECT_EQ(sum_flows(condition), "600") << condition;
  }
  EXPECT_THAT(sum_flows("(site, line) IN (SELECT 99, 1)"), HasSubstr("site 99 does not exist"));
}

TEST_F(ListedReadingTest, CaseThatChoosesAConditionForEachRowNamesNoKey) {
  for (const char* condition :
       {"CASE line WHEN 20 THEN mw > 900 ELSE mw = 600 END",
        "CASE WHEN line = 20 THEN mw > 900 WHEN line < 100 THEN mw = 600 END",
        "CASE line WHEN 20 THEN mw = 900 ELSE mw = 600 END",
        "mw = 600 AND CASE line WHEN 20 THEN false ELSE true END",
        "CASE WHEN line IN (SELECT 20) THEN mw > 900 ELSE mw = 600 END",
        "CASE WHEN mw > 5000 THEN line = (SELECT line FROM corridor) ELSE mw = 600 END"}) {
    EXPECT_EQ(sum_flows(fmt::format("site = 0 AND {}", condition)), "600") << condition;
  }
  EXPECT_EQ(sum_flows("site = 0 AND CASE line WHEN 20 THEN true ELSE false END"), kMissing);
}

TEST_F(ListedReadingTest, KeyOfABranchThatIsNotTakenIsNotEvaluated) {
  for (const char* condition : {"CASE WHEN $1 <> 0 THEN line = 100 / $1 ELSE line = 10 END",
                                "line = 10 OR coalesce($1 <> 0 AND line = 100 / $1, false)",
                                "line = 10 OR NOT ($1 = 0 OR line <> 100 / $1)"}) {
    const std::string query =
        fmt::format("SELECT sum(mw) FROM flow WHERE site = 0 AND ({})", condition);
    EXPECT_EQ(database.run_query(query, {0}), "600") << condition;
    EXPECT_EQ(database.run_query(query, {5}), kMissing) << condition;
  }
}

TEST_F(ListedReadingTest, JoinedRowGivesAPartOfTheKey) {
  for (const char* condition :
       {"f.site = c.site AND f.line IN (SELECT 20)", "f.site = 0 AND f.line IN (SELECT c.line)"}) {
    for (const char* tables : {"flow f, corridor c", "corridor c, flow f"}) {
      EXPECT_EQ(sum_flows(fmt::format("c.site = 0 AND {}", condition), tables), kMissing)
          << tables << " WHERE " << condition;
    }
  }
}

TEST_F(ListedReadingTest, LongListNeedsNoReadForEachKey) {
  for (std::int64_t line = 100; line < 6100; ++line) {
    database.put_row("corridor", {2, line});
    database.put_row("flow", {2, line, 1.0, kTestTime});
  }
  const std::string condition = "site = 2 AND (site, line) IN (SELECT site, line FROM corridor)";
  EXPECT_EQ(sum_flows(condition), "6000");
  database.put_row("corridor", {2, 7000});
  EXPECT_THAT(sum_flows(condition), HasSubstr("(2, 7000) of flow is missing"));
}

TEST_F(ListedReadingTest, CorrelatedSubqueryCannotGiveAKey) {
  for (const char* condition :
       {"EXISTS (SELECT 1 FROM corridor c WHERE c.site = f.site AND c.line = f.line)",
        "site = 0 AND EXISTS (SELECT 1 FROM unnest('{10,20}'::int[]) AS l WHERE f.line = l)",
        "line IN (SELECT line FROM corridor c WHERE c.site = f.site)",
        "site = 0 AND line IN (SELECT line FROM corridor c WHERE c.site >= f.site)"}) {
    EXPECT_THAT(sum_flows(condition), HasSubstr("would omit a missing reading")) << condition;
    EXPECT_EQ(sum_flows(fmt::format("{} AND is_fresh(sampled_at)", condition)), "600");
  }
  for (const char* condition :
       {"site = 0 AND line = 10 AND EXISTS (SELECT 1 FROM corridor c WHERE c.line = f.line)",
        "site = 0 AND NOT EXISTS (SELECT 1 FROM corridor c WHERE c.line = f.line + 5)",
        "site = 0 AND EXISTS (SELECT 1 FROM corridor c WHERE c.line >= f.line AND c.line < 12)"}) {
    EXPECT_EQ(sum_flows(condition), "600") << condition;
  }
}

TEST_F(ListedReadingTest, ListIsRejectedIfItsTableIsReadBeforeItsSiteIsKnown) {
  const std::string condition =
      "q.site = f.site AND q.line = 15 AND f.line IN (SELECT line FROM corridor WHERE site = 0)";
  for (const char* tables : {"flow q, flow f", "flow f, flow q"}) {
    const auto sum_joined_flows = [&](std::string_view other_condition) {
      return database.run_query(fmt::format("SELECT sum(f.mw) FROM {} WHERE {} AND {}", tables,
                                            condition, other_condition));
    };
    EXPECT_THAT(sum_joined_flows("true"), HasSubstr("would omit a missing reading")) << tables;
    EXPECT_EQ(sum_joined_flows("q.site = 0"), kMissing) << tables;
    EXPECT_EQ(sum_joined_flows("is_fresh(q.sampled_at)"), kMissing) << tables;
    EXPECT_EQ(sum_joined_flows("is_fresh(f.sampled_at)"), "600") << tables;
  }
  EXPECT_EQ(database.run_query("SELECT sum(f.mw) FROM flow f JOIN flow q USING (site, line) "
                               "WHERE f.line IN (SELECT 10)"),
            "600");
}

}  // namespace
}  // namespace firmdb::sql
