#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "backup/backup_file.h"
#include "session/sql_error.h"
#include "tests/cluster/transfer_fixture.h"

namespace firmdb::test_support {
namespace {

using ::testing::HasSubstr;

constexpr const char* kAuditDefinitions = R"(
CREATE ROLE auditor LOGIN PASSWORD 'example';
CREATE TABLE "Mixed ""Case""" (site integer, id bigint, flag boolean, ratio double precision,
    note text DEFAULT 'none', at timestamptz, span interval, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE audit (site integer PRIMARY KEY, firing_count bigint) WITH (site_column = site);
CREATE TABLE sample (site integer PRIMARY KEY, at timestamptz)
    WITH (site_column = site, time_column = at, valid_for = '1s');
CREATE PROCEDURE count_firing() LANGUAGE plpgsql AS $$
BEGIN UPDATE audit SET firing_count = firing_count + 1 WHERE site = 0; END $$;
CREATE RULE on_audit AS ON INSERT TO audit
    DO ALSO SELECT trigger_transaction(count_firing(), coupling => 'immediate');
CREATE RULE disabled AS ON INSERT TO "Mixed ""Case"""
    DO ALSO SELECT trigger_transaction(count_firing(), coupling => 'immediate');
ALTER TABLE "Mixed ""Case""" DISABLE RULE disabled;
GRANT SELECT ON audit TO auditor;
ALTER ROLE auditor SET max_criticality = 3;
ALTER ROLE admin PASSWORD 'example';
)";

class BackupTest : public TransferFixture {
 protected:
  [[nodiscard]] std::string get_backup_file() const { return get_directory() / "backup"; }

  void run_successfully(const std::string& command) {
    const CommandResult result = run_cluster_command({command, get_backup_file()});
    EXPECT_EQ(result.exit_code, 0) << result.output;
  }

  std::set<std::pair<std::string, bool>> list_definitions() {
    const CatalogSnapshot catalog =
        session::get_or_throw(BlockingClient(get_client()).fetch_catalog());
    std::set<std::pair<std::string, bool>> definitions;
    for (const CatalogDefinition& definition : catalog.definitions) {
      definitions.emplace(definition.sql, definition.is_enabled);
    }
    return definitions;
  }
};

TEST_F(BackupTest, SnapshotUnderLoadIsAtomicAndHasEveryEarlierCommit) {
  start_loaded_cluster(make_test_config(3, 1));
  stop_loads();
  const std::vector<TransferRecord> earlier_records = get_records();
  start_loads();
  // These rows make the backup read several pages between the balances and the receipts.
  for (int batch = 0; batch < 60; ++batch) {
    std::string statement = "INSERT INTO account VALUES ";
    for (int row = 0; row < 500; ++row) {
      statement +=
          fmt::format("{}({}, {}, 0)", row > 0 ? "," : "", batch % 3, 500 * (batch + 1) + row);
    }
    commit_statement(statement);
  }
  run_successfully("backup");
  verify_transfers();

  start_cluster(make_test_config(3, 3));
  run_successfully("restore");
  EXPECT_EQ(query_integer("SELECT count(*) FROM account"), 30'000 + 3 * kAccountsPerSite);
  const std::set<std::int64_t> restored = verify_atomicity();
  for (const auto& [number, result] : earlier_records) {
    EXPECT_TRUE(result.decision.status != Status::kCommitted || restored.contains(number))
        << number;
  }
}

TEST_F(BackupTest, RestoresEveryTypeAndDefinitionWithoutFiringRules) {
  start_cluster(make_test_config(2, 1));
  apply_definitions(kAuditDefinitions);
  commit_statement("INSERT INTO audit VALUES (0, 0)");
  commit_statement(R"(INSERT INTO "Mixed ""Case""" VALUES (1, 2, NULL, NULL, NULL, NULL, NULL),
      (0, -9223372036854775807, true, 0.1, 'it''s; --', '2030-01-02 03:04:05.678901+00', '90 s'))");
  const std::string query = R"(SELECT * FROM "Mixed ""Case""" ORDER BY id)";
  const std::vector<Row> expected_rows = commit_statement(query);
  const auto expected_definitions = list_definitions();
  run_successfully("backup");

  start_cluster(make_test_config(2, 1));
  run_successfully("restore");
  EXPECT_EQ(commit_statement(query), expected_rows);
  EXPECT_EQ(list_definitions(), expected_definitions);
  EXPECT_EQ(query_integer("SELECT firing_count FROM audit WHERE site = 0"), 1);
  commit_statement("INSERT INTO audit VALUES (1, 0)");
  EXPECT_EQ(query_integer("SELECT firing_count FROM audit WHERE site = 0"), 2);
}

TEST_F(BackupTest, RestoresAlteredTables) {
  start_cluster(make_test_config(1, 1));
  apply_definitions(kAuditDefinitions);
  commit_statement(R"(INSERT INTO "Mixed ""Case""" VALUES (0, 1), (0, 2))");
  apply_definitions(R"(ALTER TABLE "Mixed ""Case""" ADD quota integer NOT NULL DEFAULT 5;
                       ALTER TABLE sample SET (valid_for = '2s'), ADD unit text)");
  commit_statement(R"(UPDATE "Mixed ""Case""" SET quota = 6 WHERE site = 0 AND id = 2)");
  const auto expected_definitions = list_definitions();
  run_successfully("backup");

  start_cluster(make_test_config(1, 1));
  run_successfully("restore");
  EXPECT_EQ(commit_statement(R"(SELECT quota FROM "Mixed ""Case""")"),
            (std::vector<Row>{{5}, {6}}));
  EXPECT_EQ(list_definitions(), expected_definitions);
}

TEST_F(BackupTest, RestoredDefaultsOfAddedColumnsTakeNoMemory) {
  config::ClusterConfig config = make_test_config(1, 1);
  config.engine.row_memory_limit_bytes = std::size_t{16} << 20U;
  start_cluster(config);
  apply_definitions(
      "CREATE TABLE item (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)");
  for (int first_id = 0; first_id < 20'000; first_id += 1000) {
    std::string statement = fmt::format("INSERT INTO item VALUES (0, {})", first_id);
    for (int id = first_id + 1; id < first_id + 1000; ++id) {
      statement += fmt::format(", (0, {})", id);
    }
    commit_statement(statement);
  }
  apply_definitions(fmt::format(
      "ALTER TABLE item ADD quota int DEFAULT 5, ADD note text DEFAULT '{:x<1000}'", ""));
  commit_statement("UPDATE item SET note = NULL WHERE site = 0 AND id = 1");
  run_successfully("backup");

  start_cluster(config);
  run_successfully("restore");
  commit_statement("UPDATE item SET quota = quota + 1 WHERE site = 0 AND id = 2");
  EXPECT_EQ(commit_statement("SELECT quota, length(note) FROM item WHERE site = 0 AND id < 3"),
            (std::vector<Row>{{5, 1000}, {5, Value()}, {6, 1000}}));
}

TEST_F(BackupTest, TimerDoesNotFireAgainInThePeriodOfTheBackup) {
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  const auto wait_for_firings = [&](const std::string& name) {
    const std::string query = fmt::format("SELECT count(*) FROM tick WHERE name = '{}'", name);
    while (query_integer(query) < 2) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    }
  };
  const auto create_timer = [&](const std::string& name) {
    apply_definitions(fmt::format(
        "CREATE RULE {0} AS ON UPDATE TO firmdb_timer DO ALSO SELECT trigger_transaction("
        "count_tick(NEW.site, '{0}'), repeat => '366 days', deadline => '50s')",
        name));
    wait_for_firings(name);
  };
  start_cluster(make_test_config(2, 1));
  apply_definitions(R"(
      CREATE TABLE tick (site int, name text, total int, PRIMARY KEY (site, name))
          WITH (site_column = site);
      CREATE PROCEDURE count_tick(p_site int, p_name text) LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO tick VALUES (p_site, p_name, 1)
          ON CONFLICT (site, name) DO UPDATE SET total = tick.total + 1; END $$)");
  create_timer("saved");
  run_successfully("backup");

  start_cluster(make_test_config(2, 1));
  run_successfully("restore");
  create_timer("added");
  EXPECT_EQ(query_integer("SELECT sum(total) FROM tick"), 4);
}

TEST_F(BackupTest, RestoredDefinitionsKeepTheValueOfAShortYear) {
  using Kind = CatalogDefinition::Kind;
  CatalogSnapshot catalog{.next_id = 18};
  catalog.definitions = {
      {.kind = Kind::kTable,
       .id = 16,
       .name = "old",
       .sql = "CREATE TABLE old (site int PRIMARY KEY, note text DEFAULT '04-03-25', "
              "at timestamptz DEFAULT '04-03-25', until timestamptz) WITH (site_column = site)"},
      {.kind = Kind::kProcedure,
       .id = 17,
       .name = "add_old",
       .sql =
           "CREATE PROCEDURE add_old() LANGUAGE plpgsql AS 'DECLARE t text; BEGIN "
           "IF t IN (''a'', ''b'', ''c'', ''d'', ''e'', ''f'', ''g'', ''h'', ''i'', ''j'', ''k'', "
           "''l'', ''m'', ''n'', ''o'', ''p'', ''q'', ''r'', ''s'', ''t'', ''u'', ''v'', ''w'', "
           "''x'', ''y'', ''z'', ''0'', ''1'', ''2'', ''3'', ''4'', ''5'', ''6'', ''7'', ''8'', "
           "''9'', ''A'', ''B'', ''C'', ''D'', ''E'', ''25-03-04 10:15'') THEN END IF; "
           "INSERT INTO old (site, until) VALUES (0, ''25-03-04 10:15''); END'"}};
  start_cluster(make_test_config(1, 1));
  backup::BackupWriter(get_backup_file(), {.site_count = 1, .catalog = catalog}).commit_file();
  run_successfully("restore");
  commit_statement("CALL add_old()");
  const std::vector<Row> expected{{"04-03-25", "0004-03-25 00:00:00+00", "0025-03-04 10:15:00+00"}};
  EXPECT_EQ(commit_statement("SELECT note, at::text, until::text FROM old"), expected);
}

TEST_F(BackupTest, RestoresARowThatViolatesItsCheckAndReportsIt) {
  CatalogSnapshot catalog{.next_id = 17};
  catalog.definitions = {{.id = 16,
                          .name = "line",
                          .sql = "CREATE TABLE line (site int PRIMARY KEY, rating int, load int "
                                 "CHECK (load < rating * 1.1)) WITH (site_column = site)"}};
  backup::BackupWriter writer(get_backup_file(), {.site_count = 1, .catalog = catalog});
  writer.write_batch({"line", {{0, 100, 110}}});
  writer.commit_file();
  start_cluster(make_test_config(1, 1));
  const CommandResult result = run_cluster_command({"restore", get_backup_file()});
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_THAT(result.output, HasSubstr("restored row (0) of line, which an INSERT would reject"));
  EXPECT_EQ(query_integer("SELECT load FROM line"), 110);
}

TEST_F(BackupTest, RestoresArmingApartFromEnabling) {
  start_cluster(make_test_config(2, 1));
  apply_definitions(kAuditDefinitions);
  commit_statement("CALL disarm_rule('on_audit')");
  commit_statement("CALL disarm_rule('disabled')");
  commit_statement("CALL arm_rule('disabled')");
  apply_definitions("CREATE PROCEDURE disarm_rule(name text) LANGUAGE plpgsql AS 'BEGIN END'");
  run_successfully("backup");

  start_cluster(make_test_config(2, 1));
  run_successfully("restore");
  EXPECT_EQ(commit_statement(
                "SELECT name, is_enabled, is_armed FROM firmdb_rules WHERE site = 1 ORDER BY name"),
            (std::vector<Row>{{"disabled", false, true}, {"on_audit", true, false}}));
}

TEST_F(BackupTest, RestoresMoreDisarmedRulesThanAKeyRangeHolds) {
  constexpr std::uint32_t kRuleCount = 20'001;
  using enum CatalogDefinition::Kind;
  backup::BackupHeader header{.site_count = 1, .catalog = {.next_id = kRuleCount + 18}};
  header.catalog.definitions = {
      {kTable, 16, "t", "CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site)"},
      {kProcedure, 17, "p", "CREATE PROCEDURE p() LANGUAGE plpgsql AS 'BEGIN END'"}};
  for (std::uint32_t id = 18; id < header.catalog.next_id; ++id) {
    header.catalog.definitions.push_back(
        {kRule, id, fmt::format("r{}", id),
         fmt::format("CREATE RULE r{} AS ON INSERT TO t DO SELECT trigger_transaction(p())", id)});
    header.disarmed_rules.push_back(id);
  }
  backup::BackupWriter(get_backup_file(), header).commit_file();
  start_cluster(make_test_config(1, 1));
  run_successfully("restore");
  EXPECT_EQ(commit_statement(
                "SELECT is_enabled, is_armed FROM firmdb_rules WHERE site = 0 AND name = 'r9999'"),
            (std::vector<Row>{{true, false}}));
}

TEST_F(BackupTest, RulesLargerThanARequestAreLoadedFromAFileAndRestored) {
  constexpr std::size_t kRuleCount = 100;
  start_cluster(make_test_config(1, 1));
  apply_definitions(kAuditDefinitions);
  const std::string path = get_directory() / "rules.sql";
  std::ofstream file(path);
  for (std::size_t index = 0; index < kRuleCount; ++index) {
    file << fmt::format(
        "CREATE RULE r{} AS ON UPDATE TO sample {:100000} DO SELECT "
        "trigger_transaction(count_firing());\n",
        index, "");
  }
  file.close();
  EXPECT_THAT(run_cluster_command({"sql", "--file", path}).output, HasSubstr("applied in parts"));
  EXPECT_EQ(run_cluster_command({"sql", "-c", "BEGIN; ALTER TABLE sample DISABLE RULE r9; COMMIT"})
                .exit_code,
            0);
  const auto expected_definitions = list_definitions();
  ASSERT_GT(expected_definitions.size(), kRuleCount);
  run_successfully("backup");

  start_cluster(make_test_config(1, 1));
  run_successfully("restore");
  EXPECT_TRUE(list_definitions() == expected_definitions);
}

TEST_F(BackupTest, RefusedRestoreChangesNothing) {
  const auto expect_refusal = [&](const std::string& cause) {
    const CommandResult result = run_cluster_command({"restore", get_backup_file()});
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.output, HasSubstr(cause));
  };
  start_cluster(make_test_config(2, 1));
  apply_definitions(kAuditDefinitions);
  run_successfully("backup");
  expect_refusal("the cluster is not empty");

  start_cluster(make_test_config(2, 1));
  apply_definitions("CREATE ROLE visitor");
  apply_definitions("DROP ROLE visitor");
  expect_refusal("the cluster is not new");

  start_cluster(make_test_config(1, 1));
  expect_refusal("the backup has 2 sites, but the cluster has only 1");
  start_cluster(make_test_config(2, 1));
  std::filesystem::resize_file(get_backup_file(),
                               std::filesystem::file_size(get_backup_file()) - 1);
  expect_refusal("the backup is truncated");
  EXPECT_THAT(list_definitions(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace firmdb::test_support
