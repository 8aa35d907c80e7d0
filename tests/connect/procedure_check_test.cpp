#include "connect_mqtt/procedure_check.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/connect/test_tables.h"

namespace firmdb::connect::mqtt {
namespace {

bool has_warning(std::string_view body) {
  const auto catalog = std::get<0>(sql::apply_definitions(*std::get<0>(sql::compile_catalog({})),
                                                          fmt::format(R"({}
        CREATE PROCEDURE send(n integer) LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO command VALUES (0, n::text, n); END $$;
        CREATE PROCEDURE scheme(n integer) LANGUAGE plpgsql AS $$ BEGIN {} END $$)",
                                                                      kTestSchema, body)));
  const Mapping mapping = parse_mapping(
      "cursor = 'bay'\nbroker.host = 'broker'\n" + kBreakerCommand, "m.toml",
      [&](const std::string& name) { return TablePointer(catalog, catalog->find_table(name)); });
  const std::vector<std::string> warnings = list_procedure_warnings(mapping, *catalog);
  EXPECT_THAT(warnings, testing::Each(testing::StartsWith("procedure scheme ")));
  return !warnings.empty();
}

TEST(ProcedureCheckTest, NamesProceduresWithSeveralCommandStatements) {
  EXPECT_TRUE(has_warning("CALL send(1); CALL send(2);"));
  EXPECT_TRUE(has_warning("CALL send(1); DELETE FROM command WHERE site = 0;"));
  EXPECT_TRUE(has_warning("FOR i IN 1..n LOOP CALL send(i); END LOOP;"));
  EXPECT_TRUE(has_warning("IF n > 0 THEN CALL send(1); END IF; UPDATE command SET step = 1;"));
}

TEST(ProcedureCheckTest, AcceptsOneStatementInEachRun) {
  EXPECT_FALSE(has_warning("IF n > 0 THEN CALL send(1); ELSE CALL send(2); END IF;"));
  EXPECT_FALSE(has_warning("CALL send(1); INSERT INTO note VALUES (0, n);"));
  EXPECT_FALSE(has_warning("DELETE FROM command WHERE site = 0; DELETE FROM command;"));
}

}  // namespace
}  // namespace firmdb::connect::mqtt
