// What counts toward the limits of a compilation and of a run.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "program/grouping.h"
#include "sql/script.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

std::string repeat_text(std::string_view text, int count) {
  std::string repeated;
  for (int index = 0; index < count; ++index) {
    repeated += text;
  }
  return repeated;
}

class ResourceLimitTest : public testing::Test {
 public:
  /// Compiles `count` copies of `statement`, which never run. Returns the error, if any.
  std::string compile_copies(std::string_view statement, int count) {
    return database.run_query(
        fmt::format("DO $$ BEGIN RETURN; {} END $$", repeat_text(statement, count)));
  }

  TestDatabase database{R"(
CREATE TABLE device (site int, id int, settings text, rating int, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE forecast (site int, hour int, PRIMARY KEY (site, hour)) WITH (site_column = site);)"};
};

TEST_F(ResourceLimitTest, CompiledFormOfAStatementIsBounded) {
  std::string columns;
  for (int index = 0; index < 250; ++index) {
    columns += fmt::format(", value{} int", index);
  }
  database.apply_script(
      fmt::format("CREATE TABLE wide (site int PRIMARY KEY{}) WITH (site_column = site)", columns));
  const std::string key_product =
      fmt::format("PERFORM FROM device WHERE true{};", repeat_text(" AND id IN (1, 2)", 12));
  const std::array<std::pair<std::string, int>, 4> statements{
      {{"PERFORM * FROM wide;", 8000},
       {"PERFORM repeat('a', 4096), repeat('b', 4096);", 20'000},
       {key_product, 400},
       {fmt::format("INSERT INTO wide VALUES (0){};", repeat_text(",(0)", 999)), 100}}};
  for (const auto& [statement, count] : statements) {
    EXPECT_EQ(compile_copies(statement, 10), "");
    EXPECT_EQ(compile_copies(statement, count),
              "ERROR: size in bytes of the compiled code exceeds the limit of 134217728")
        << statement;
  }
}

TEST_F(ResourceLimitTest, CompiledFormOfAScriptIsBounded) {
  const std::string body = repeat_text("PERFORM repeat('a', 4096), repeat('b', 4096);", 5000);
  std::string script;
  for (int index = 0; index < 8; ++index) {
    script += fmt::format("CREATE PROCEDURE large{}() LANGUAGE plpgsql AS $$ BEGIN {} END $$;",
                          index, body);
    if (index == 0) {
      EXPECT_EQ(TestDatabase().apply_script(script).reason, Reason::kNone);
    }
  }
  EXPECT_EQ(database.apply_script(script).message,
            "size in bytes of the script's compiled code exceeds the limit of 268435456");
}

TEST_F(ResourceLimitTest, TokensAreCountedBeforeParsing) {
  const std::string expected = "number of tokens in a statement exceeds the limit of 262144";
  const std::string values = fmt::format("1 IN ({}1)", repeat_text("1,", 140'000));
  EXPECT_EQ(database.run_query("SELECT " + values), "ERROR: " + expected);
  EXPECT_EQ(compile_copies("PERFORM " + values + ";", 1), "ERROR: " + expected);
  const auto statements = split_script("SELECT 1; SELECT " + values);
  ASSERT_TRUE(std::holds_alternative<Error>(statements));
  EXPECT_EQ(std::get<Error>(statements).message, expected);
  const auto catalog = apply_definitions(
      *database.catalog,
      fmt::format("CREATE TABLE t (site int PRIMARY KEY CHECK ({})) WITH (site_column = site)",
                  values));
  ASSERT_TRUE(std::holds_alternative<Error>(catalog));
  EXPECT_EQ(std::get<Error>(catalog).message, expected);
  EXPECT_EQ(database.run_query(fmt::format("SELECT length('{}')", repeat_text("1,", 300'000))),
            "600000");
}

TEST_F(ResourceLimitTest, LargeScriptIsScannedInParts) {
  // A scan of the whole text would report the unterminated string first.
  const auto rejected = split_script("SELECT " + repeat_text("1,", 2'000'000) + "'");
  EXPECT_EQ(std::get<Error>(rejected).reason, Reason::kLimitExceeded);
  EXPECT_EQ(std::get<Error>(split_script(repeat_text("END;", 1'100'000))).message,
            "number of statements exceeds the limit of 1048576");
}

TEST_F(ResourceLimitTest, CommentsWithoutAStatementAreNotScannedWhole) {
  const auto rejected = split_script(repeat_text("--\n", 2'000'000) + "'");
  EXPECT_EQ(std::get<Error>(rejected).reason, Reason::kLimitExceeded);
}

TEST_F(ResourceLimitTest, PartsOfAScriptEndOnlyBetweenStatements) {
  const std::string filler = repeat_text("é;", 30'000);
  const std::array<std::string, 5> texts{
      fmt::format("SELECT '{}'", filler), fmt::format("SELECT $a${}$a$", filler),
      fmt::format("SELECT /*{}*/ 1", filler), fmt::format("SELECT --{}\n1", filler),
      fmt::format("CREATE RULE r AS ON UPDATE TO t DO ({} SELECT 1)",
                  repeat_text(fmt::format("SELECT '{}';", std::string(1000, 'x')), 90))};
  std::string script = fmt::format("/*{}*/", repeat_text(filler, 30));
  std::vector<std::size_t> offsets;
  for (std::size_t index = 0; index < 100; ++index) {
    offsets.push_back(script.size());
    script += texts.at(index % texts.size()) + ";\n";
  }
  const auto statements = std::get<0>(split_script(script));
  ASSERT_EQ(statements.size(), offsets.size());
  for (std::size_t index = 0; index < statements.size(); ++index) {
    EXPECT_EQ(statements[index].offset, offsets[index]);
    EXPECT_TRUE(statements[index].text == texts.at(index % texts.size())) << index;
  }
  EXPECT_EQ(std::get<Error>(split_script(script + "SELECT '")).position, script.size() + 8);
  EXPECT_EQ(std::get<Error>(split_script("SELECT \"\";" + script)).position, 8U);
}

TEST_F(ResourceLimitTest, JoinCopiesASharedExpressionOnce) {
  const auto compiled = compile_statement(
      *database.catalog, fmt::format("SELECT FROM device d, forecast f WHERE {}d.id{} > 0",
                                     repeat_text("nullif(", 12), repeat_text(", 1)", 12)));
  EXPECT_LT(std::ranges::distance(std::get<0>(compiled)->code->pool.nodes), 1000);
}

TEST_F(ResourceLimitTest, GroupsShareTheTextsOfTheirRows) {
  for (int id = 0; id < 10; ++id) {
    database.put_row("device", {0, id, std::string(30'000, 'x'), 7});
  }
  for (int hour = 0; hour < 500; ++hour) {
    database.put_row("forecast", {0, hour});
  }
  EXPECT_EQ(database.run_query("SELECT max(rating * hour) FROM device JOIN forecast USING (site) "
                               "GROUP BY id, hour ORDER BY 1 DESC LIMIT 1"),
            "3493");
}

TEST(GroupingTest, GroupsOfAPageStopAtTheMemoryLimit) {
  const program::Expression key{.operation = program::Operation::kColumn};
  const program::Query query{.cell_count = 2, .group_keys = {{&key}}};
  const std::string text(60'000, 'x');
  std::vector<std::array<program::Datum, 2>> cells(4000);
  std::vector<program::RowView> rows;
  for (auto& row : cells) {
    row = {program::make_integer(std::ssize(rows)), program::make_text(text)};
    rows.push_back({row.data()});
  }
  program::Execution page;
  program::Arena arena;
  EXPECT_FALSE(program::Grouping(query, arena).add_rows(page, rows));
  EXPECT_LT(arena.get_allocated_bytes(), program::kMaxMemoryBytes + (2 * text.size()));
}

}  // namespace
}  // namespace firmdb::sql
