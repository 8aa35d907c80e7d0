#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sql/scram.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::HasSubstr;

class DefinitionsTest : public testing::Test {
 public:
  std::string apply_script(std::string_view script) {
    return database.apply_script(script).message;
  }

  Reason run_as_operator(std::string_view statement) {
    database.context.role = database.catalog->find_role("Op\"1");
    return database.run_transaction(statement).outcome.error.reason;
  }

  TestDatabase database{R"(
      CREATE TABLE t (site int PRIMARY KEY, n int) WITH (site_column = site);
      CREATE PROCEDURE p() LANGUAGE plpgsql AS $$ BEGIN
        DELETE FROM t; PERFORM trigger_transaction(p(), criticality => 15); END $$;
      CREATE RULE r AS ON INSERT TO t DO SELECT trigger_transaction(p(), criticality => 15);
      CREATE ROLE "Op""1" LOGIN PASSWORD 'secret'; ALTER ROLE "Op""1" SET max_criticality = 4)"};
};

TEST_F(DefinitionsTest, DropFailsWhileAnObjectDependsOnIt) {
  EXPECT_THAT(apply_script("DROP TABLE t"), HasSubstr("procedure p depends on"));
  EXPECT_THAT(apply_script("DROP PROCEDURE p"), HasSubstr("rule r depends on"));
  EXPECT_EQ(
      apply_script(
          "DROP TABLE t; DROP PROCEDURE p; DROP TABLE IF EXISTS t; DROP RULE IF EXISTS r ON t"),
      "");
  EXPECT_TRUE(database.catalog->rules->list_rules().empty());
  EXPECT_EQ(database.catalog->source.version, 2);
}

TEST_F(DefinitionsTest, ShortYearIsRefusedInNewDefinitionsAndKeptInStoredOnes) {
  const std::string table =
      "CREATE TABLE old (site int PRIMARY KEY, at timestamptz DEFAULT '04-03-25') "
      "WITH (site_column = site)";
  EXPECT_THAT(apply_script(table), HasSubstr("four-digit year"));

  program::CatalogSource source = database.catalog->source;
  source.definitions.push_back({program::DefinitionKind::kTable, source.next_id++, "old", table});
  database.catalog = std::get<0>(compile_catalog(source));
  const auto result = database.run_transaction("INSERT INTO old VALUES (0) RETURNING at");
  const WallTime expected = std::chrono::sys_days(std::chrono::year(4) / 3 / 25);
  EXPECT_EQ(result.outcome.result.rows, std::vector<Row>{{expected}});
  EXPECT_TRUE(std::holds_alternative<Error>(
      compile_statement(*database.catalog, "SELECT timestamptz '04-03-25'")));
}

TEST_F(DefinitionsTest, VersionsShareARuleUntilItsProcedureChangesSignature) {
  const auto first = database.catalog;
  EXPECT_EQ(apply_script(R"(CREATE OR REPLACE PROCEDURE p() AS 'BEGIN END';
      CREATE RULE s AS ON DELETE TO t DO SELECT trigger_transaction(p()))"),
            "");
  EXPECT_EQ(database.catalog->rules->find_rule("r"), first->rules->find_rule("r"));
  EXPECT_EQ(first->rules->find_rule("s"), nullptr);
  EXPECT_THAT(apply_script("CREATE OR REPLACE PROCEDURE p(n int) AS 'BEGIN END'"),
              HasSubstr("rule r depends on"));
}

TEST_F(DefinitionsTest, VersionsShareProceduresUntilTheirDependenciesChange) {
  EXPECT_EQ(apply_script(R"(
      CREATE TABLE flow (site int PRIMARY KEY, mw int, at timestamptz)
        WITH (site_column = site, time_column = at, valid_for = '1s');
      CREATE PROCEDURE copy_flow() LANGUAGE plpgsql AS $$ DECLARE latest int; BEGIN
        SELECT mw INTO latest FROM flow WHERE site = 0;
        UPDATE t SET n = latest WHERE site = 0; END $$)"),
            "");
  database.put_row("flow", {0, 7, kTestTime});
  database.put_row("t", {0, 0});
  const auto code = database.catalog->find_procedure("copy_flow")->code;
  for (const char* script :
       {"CREATE TABLE u (site int PRIMARY KEY) WITH (site_column = site)",
        "CREATE RULE s AS ON UPDATE TO flow DO SELECT trigger_transaction(p(), repeat => 'once')",
        "CREATE ROLE viewer", "DROP TABLE u"}) {
    EXPECT_EQ(apply_script(script), "");
    EXPECT_EQ(database.catalog->find_procedure("copy_flow")->code, code) << script;
    EXPECT_TRUE(database.run_transaction("CALL copy_flow()").effects.triggers.empty());
  }
  EXPECT_EQ(database.run_query("SELECT n FROM t"), "7");
  EXPECT_THAT(apply_script("DROP TABLE flow"), HasSubstr("procedure copy_flow depends on"));
  EXPECT_EQ(apply_script("CREATE RULE v AS ON UPDATE TO t DO SELECT trigger_transaction(p())"), "");
  EXPECT_EQ(database.run_transaction("CALL copy_flow()").effects.triggers.size(), 1);
}

TEST_F(DefinitionsTest, CompleteChangeReplacesObsoleteOnes) {
  apply_script("CREATE RULE s AS ON DELETE TO t DO SELECT trigger_transaction(p())");
  const auto change = std::get<0>(compile_change(database.catalog, "DROP RULE s ON t", 1'000'000));
  ASSERT_TRUE(change->is_complete);
  EXPECT_THAT(std::get<0>(load_changes(database.catalog, change->bytes, true))->rules->list_rules(),
              testing::ElementsAre(database.catalog->rules->find_rule("r")));
  EXPECT_EQ(std::get<0>(load_changes(nullptr, change->bytes, true))->source.definitions,
            database.catalog->source.definitions);
}

TEST_F(DefinitionsTest, RulesThatOneRowMustExamineAreLimited) {
  const auto make_rules = [](const char* column) {
    std::string script;
    for (int index = 0; index <= 1000; ++index) {
      script += fmt::format(
          "CREATE RULE {0}{1} AS ON DELETE TO t WHERE OLD.{0} = {1} DO SELECT "
          "trigger_transaction(p());",
          column, index);
    }
    return script;
  };
  EXPECT_THAT(apply_script(make_rules("n")), HasSubstr("exceeds the limit of 1000"));
  EXPECT_EQ(apply_script(make_rules("site")), "");
}

TEST_F(DefinitionsTest, ManyRulesCompileInParallel) {
  constexpr int kRuleCount = 8192;
  program::CatalogSource source = database.catalog->source;
  for (int index = 0; index < kRuleCount; ++index) {
    source.definitions.push_back(
        {program::DefinitionKind::kRule, source.next_id++, fmt::format("r{}", index),
         fmt::format("CREATE RULE r{} AS ON DELETE TO t DO SELECT trigger_transaction(p())",
                     index)});
  }
  EXPECT_THAT(std::get<0>(compile_catalog(source))->rules->list_rules(),
              testing::SizeIs(kRuleCount));
}

TEST_F(DefinitionsTest, ReplaceKeepsTheIdAndRecreationDoesNot) {
  const auto before = database.catalog;
  EXPECT_THAT(apply_script("CREATE PROCEDURE p() AS 'BEGIN END'"), HasSubstr("already exists"));
  EXPECT_EQ(
      apply_script(
          R"(GRANT ALL ON t TO "Op""1"; CREATE OR REPLACE PROCEDURE p() AS 'BEGIN END'; DROP TABLE t;
      CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site); CREATE TABLE IF NOT EXISTS t ())"),
      "");
  EXPECT_EQ(database.catalog->find_procedure("p")->id, before->find_procedure("p")->id);
  EXPECT_GE(database.catalog->find_table("t")->id, before->source.next_id);
  EXPECT_EQ(run_as_operator("SELECT * FROM t"), Reason::kPermissionDenied);
}

TEST_F(DefinitionsTest, StoresOnlyThePasswordVerifier) {
  const std::string verifier = database.catalog->find_role("Op\"1")->password_verifier;
  EXPECT_TRUE(parse_scram_verifier(verifier));
  EXPECT_THAT(database.catalog->source.definitions.back().sql, testing::Not(HasSubstr("secret")));
  EXPECT_EQ(apply_script("ALTER ROLE admin PASSWORD 'it''s'"), "");
  EXPECT_EQ(database.catalog->find_role("Op\"1")->password_verifier, verifier);
  EXPECT_TRUE(parse_scram_verifier(database.catalog->find_role("admin")->password_verifier));
  EXPECT_NE(apply_script("DROP ROLE admin"), "");
  EXPECT_NE(apply_script("ALTER ROLE admin NOSUPERUSER"), "");
  EXPECT_EQ(apply_script(R"(DROP ROLE "Op""1")"), "");
  EXPECT_EQ(database.catalog->roles.size(), 1);
}

TEST_F(DefinitionsTest, EachStatementNeedsItsPrivilege) {
  const std::pair<const char*, std::string> cases[] = {
      {"SELECT count(*) FROM t", "SELECT ON t"},
      {"SELECT * FROM firmdb_locks", "SELECT ON firmdb_locks"},
      {"SELECT * FROM t FOR UPDATE", "UPDATE ON t"},
      {"INSERT INTO t VALUES (0)", "INSERT ON t"},
      {"INSERT INTO t VALUES (0) ON CONFLICT (site) DO UPDATE SET n = 1", "UPDATE ON t"},
      {"UPDATE t SET n = 1 RETURNING *", "SELECT ON t"},
      {"DO 'BEGIN DELETE FROM t; END'", "DELETE ON t"},
      {"CALL p()", "EXECUTE ON PROCEDURE p"},
      {"SELECT trigger_transaction(p())", "EXECUTE ON PROCEDURE p"},
  };
  for (const auto& [statement, privilege] : cases) {
    EXPECT_EQ(
        apply_script(
            R"(GRANT ALL ON t, firmdb_locks TO "Op""1"; GRANT ALL ON PROCEDURE p TO "Op""1")"),
        "");
    EXPECT_EQ(run_as_operator(statement), Reason::kNone) << statement;
    EXPECT_EQ(apply_script("REVOKE " + privilege + R"( FROM "Op""1")"), "");
    EXPECT_EQ(run_as_operator(statement), Reason::kPermissionDenied) << statement;
  }
}

TEST_F(DefinitionsTest, CeilingAppliesToTheClientsTextButNotToProcedures) {
  EXPECT_EQ(apply_script(R"(GRANT EXECUTE ON PROCEDURE p TO "Op""1")"), "");
  EXPECT_EQ(run_as_operator("CALL p()"), Reason::kNone);
  EXPECT_EQ(run_as_operator("SELECT trigger_transaction(p(), criticality => 4)"), Reason::kNone);
  EXPECT_EQ(run_as_operator("SELECT trigger_transaction(p(), criticality => 5)"),
            Reason::kPermissionDenied);
  EXPECT_EQ(run_as_operator("DO $$ BEGIN PERFORM trigger_transaction(p(), criticality => 5, "
                            "coupling => 'immediate'); END $$"),
            Reason::kPermissionDenied);
}

}  // namespace
}  // namespace firmdb::sql
