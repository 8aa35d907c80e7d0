#include "sql/script.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace firmdb::sql {
namespace {

Statement classify_text(std::string_view text) { return std::get<0>(split_script(text)).at(0); }

TEST(ScriptTest, SplitsAroundCommentsQuotesAndByteOrderMark) {
  const std::string script =
      "\xEF\xBB\xBF-- a;\r\nselect ';' AS \"x;\" ;;\r\n/* ; */ DO $$ ; $$ -- end";
  const std::vector<Statement> statements = std::get<0>(split_script(script));
  ASSERT_EQ(statements.size(), 2);
  EXPECT_EQ(statements[0].text, "select ';' AS \"x;\"");
  EXPECT_EQ(statements[1].text, "DO $$ ; $$");
  EXPECT_EQ(statements[1].offset, script.find("DO"));
  EXPECT_TRUE(std::get<0>(split_script("")).empty());
  EXPECT_EQ(std::get<Error>(split_script("SELECT 1; SELEC 2")).position, 11);
}

TEST(ScriptTest, ClassifiesStatements) {
  EXPECT_EQ(classify_text("insert into T values (1)").insert_table, "t");
  EXPECT_EQ(classify_text("GRANT SELECT ON t TO r").command_tag, "GRANT");
  EXPECT_EQ(classify_text("DROP RULE r ON t").kind, StatementKind::kDefinition);
  EXPECT_TRUE(classify_text("BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY").is_read_only);
  EXPECT_TRUE(classify_text("SELECT count(*), 1 FROM t").is_read_only);
  EXPECT_FALSE(classify_text("SELECT trigger_transaction(p())").is_read_only);
  EXPECT_EQ(classify_text("END").kind, StatementKind::kCommit);
  EXPECT_EQ(classify_text("COMMIT AND CHAIN").kind, StatementKind::kOther);
  EXPECT_EQ(classify_text("ROLLBACK TO s").kind, StatementKind::kOther);
  EXPECT_EQ(classify_text("RESET ALL").name, "all");
  const Statement setting = classify_text("SET LOCAL Criticality = -3");
  EXPECT_EQ(std::tie(setting.name, setting.value, setting.is_local),
            std::tuple("criticality", "-3", true));
}

TEST(ScriptTest, ParsesCopyOptions) {
  const CopyOptions copy =
      classify_text("COPY t (a, b) FROM STDIN (FORMAT CSV, HEADER, DELIMITER ';')").copy;
  EXPECT_THAT(copy.columns, testing::ElementsAre("a", "b"));
  EXPECT_TRUE(copy.is_from && copy.is_csv && copy.has_header);
  EXPECT_EQ(copy.delimiter, ';');
  EXPECT_EQ(copy.null_text, "");
  EXPECT_TRUE(classify_text("COPY t TO STDOUT CSV HEADER").copy.has_header);
  EXPECT_TRUE(std::holds_alternative<Error>(split_script("COPY t FROM 'rows.csv'")));
}

TEST(ScriptTest, TreeKeepsNegativeIntegers) {
  EXPECT_THAT(std::get<0>(parse_statement_tree("SELECT - /* 1 */ (42)")).dump(),
              testing::HasSubstr("\"ival\":-42"));
}

}  // namespace
}  // namespace firmdb::sql
