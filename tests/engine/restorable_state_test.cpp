// Each state that commits satisfies the checks that would create it from nothing.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using RestorableStateTest = EngineTest;

TEST_F(RestorableStateTest, InsertAndGuardAgreeOnACheckThatOverflows) {
  define(R"(CREATE TABLE contract (site int, id int, quota int, used int, other bigint,
      CHECK (quota * 1000 >= used AND NOT (other + other < -other)),
      CHECK (CASE WHEN id > 0 THEN quota * 1000 - used ELSE 0 END <= 3000000000),
      PRIMARY KEY (site, id)) WITH (site_column = site))");
  query_rows(0, "INSERT INTO contract VALUES (0, 1, 2000000, 0, 0)");
  query_rows(0, "UPDATE contract SET quota = quota + 200000 WHERE site = 0 AND id = 1");
  for (const char* row :
       {"2, 2200000, 0, 0", "3, 1, 0, 9223372036854775807", "4, 2200000, NULL, NULL"}) {
    EXPECT_THAT(run_sql(0, fmt::format("INSERT INTO contract VALUES (0, {})", row)), is_committed())
        << row;
  }
  EXPECT_THAT(run_sql(0, "UPDATE contract SET used = abs(used) + 1 WHERE site = 0"),
              is_committed());
  for (const char* row :
       {"5, -2200000, 0, 0", "5, 3000001, 0, 0", "5, 1, 0, -9223372036854775807"}) {
    EXPECT_THAT(run_sql(0, fmt::format("INSERT INTO contract VALUES (0, {})", row)),
                is_aborted(Reason::kConstraintViolation))
        << row;
  }
}

TEST_F(RestorableStateTest, EnablingARuleRespectsTheLimitOfRulesPerKey) {
  const auto format_rule = [](int index) {
    return fmt::format(
        "CREATE RULE r{} AS ON DELETE TO feeder DO ALSO SELECT trigger_transaction(shed(0, 0, 1));",
        index);
  };
  std::string script = format_rule(0) + "ALTER TABLE feeder DISABLE RULE r0;";
  for (int index = 1; index <= 1000; ++index) {
    script += format_rule(index);
  }
  define(script);
  const auto result = clients[0]->run_request<Result<DefinitionResult>>(
      &client::ClientCore::apply_definitions, std::string("ALTER TABLE feeder ENABLE RULE r0"));
  ASSERT_TRUE(std::holds_alternative<Error>(result));
  EXPECT_EQ(std::get<Error>(result).reason, Reason::kLimitExceeded);
  define("ALTER TABLE feeder ENABLE RULE r0, DISABLE RULE r1000");
}

constexpr const char* kAssetTable = R"(CREATE TABLE asset (site int, id int, note text,
    PRIMARY KEY (site, id)) WITH (site_column = site))";

TEST_F(RestorableStateTest, UpsertFromBeforeAnAddedColumnRespectsTheRowSizeLimit) {
  const std::string text(40'000, 'x');
  define(kAssetTable);
  query_rows(0, "INSERT INTO asset VALUES (0, 1, '')");
  const Submission transaction = begin_transaction(0, {.timeout = 5s});
  run_statement(transaction, "INSERT INTO asset VALUES (0, 2, '')");
  define("ALTER TABLE asset ADD COLUMN drawing text");
  query_rows(0, fmt::format("UPDATE asset SET drawing = '{}' WHERE site = 0 AND id = 1", text));
  run_statement(transaction, fmt::format("INSERT INTO asset VALUES (0, 1, '{}') ON CONFLICT "
                                         "(site, id) DO UPDATE SET note = excluded.note",
                                         text));
  EXPECT_EQ(commit_transaction(transaction).status, Status::kAborted);
  EXPECT_EQ(query_rows(0, "SELECT id FROM asset WHERE note = ''"), (std::vector<Row>{{1}}));
}

TEST_F(RestorableStateTest, OnlyARestoreAcceptsAnOversizedRowOrInvalidText) {
  define(kAssetTable);
  std::int64_t id = 0;
  for (const std::string& text :
       {std::string(200'000, 'x'), std::string("north\0\0", 7), std::string("\xff")}) {
    const auto insert_row = [&](const std::string& clause) {
      return clients[0]
          ->run_request<TransactionResult>(
              &client::ClientCore::execute_sql, clients[0]->create_ticket({.timeout = 5s}),
              "INSERT INTO asset VALUES (0, $1, $2)" + clause, Row{++id, text})
          .decision;
    };
    EXPECT_EQ(insert_row("").status, Status::kAborted);
    EXPECT_THAT(insert_row(" ON CONFLICT ON CONSTRAINT firmdb_restore DO NOTHING"), is_committed());
    EXPECT_EQ(query_rows(0, fmt::format("SELECT note FROM asset WHERE site = 0 AND id = {}", id)),
              (std::vector<Row>{{text}}));
  }
}

}  // namespace
}  // namespace firmdb::sim
