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

}  // namespace
}  // namespace firmdb::sim
