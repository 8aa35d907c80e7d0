// Online DDL, roles and system tables.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using CatalogTest = EngineTest;
using client::ClientCore;

constexpr const char* kOverloadRule = R"(
  CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(shed(NEW.site, 0, 1));)";

Reason get_definition_error(ClientProcess& client, const std::string& script) {
  const auto result =
      client.run_request<Result<DefinitionResult>>(&ClientCore::apply_definitions, script);
  return std::holds_alternative<Error>(result) ? std::get<Error>(result).reason : Reason::kNone;
}

TEST_F(CatalogTest, RuleIsDisabledEnabledAndDroppedOnline) {
  int line = 0;
  const auto count_firings_after = [&](const std::string& script) {
    define(script);
    publish_flow(2, ++line, 1);
    run_for(10ms);
    return list_outcomes("shed").size();
  };
  EXPECT_EQ(count_firings_after(kOverloadRule), 1);
  EXPECT_EQ(count_firings_after("ALTER TABLE flow DISABLE RULE overload"), 1);
  EXPECT_EQ(count_firings_after("ALTER TABLE flow ENABLE RULE overload"), 2);
  EXPECT_EQ(count_firings_after("DROP RULE overload ON flow"), 2);
}

TEST_F(CatalogTest, FailedScriptChangesNothing) {
  EXPECT_EQ(get_definition_error(*clients[1], "DROP PROCEDURE shed_pair; DROP TABLE missing;"),
            Reason::kInvalidRequest);
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 1)"), is_committed());
}

TEST_F(CatalogTest, ChildUsesTheCatalogVersionOfItsParent) {
  faults.degrade_link(0, 3, 1.0, {}, 60ms);
  submit_sql(0, R"(DO $$ BEGIN
                     CALL shed(3, 1, 1);
                     PERFORM trigger_transaction(shed_pair(0, 10), coupling => 'sequential');
                   END $$)");
  run_until_sent<site::Prepare>(0);
  define("DROP PROCEDURE shed_pair");
  run_for(200ms);
  EXPECT_EQ(get_load(0, 0), 90);
}

TEST_F(CatalogTest, IsolatedSiteReceivesDefinitionsAfterRepair) {
  faults.isolate_sites({2}, Direction::kBoth, 15s);
  EXPECT_THAT(define(kOverloadRule).warnings, testing::SizeIs(1));
  run_until(faults.get_repair_time() + 200ms);
  publish_flow(2, 0, 1);
  run_for(10ms);
  EXPECT_EQ(get_load(2, 0), kInitialLoad - 1);
}

TEST_F(CatalogTest, RuleWithAnInfeasibleDeadlineGetsAWarning) {
  EXPECT_THAT(define(R"(CREATE RULE hasty AS ON UPDATE TO flow DO ALSO
                        SELECT trigger_transaction(shed_pair(0, 1), deadline => '10ms');)")
                  .warnings,
              testing::ElementsAre(testing::HasSubstr("hasty")));
}

TEST_F(CatalogTest, FeedRoleCanOnlyPublish) {
  define("CREATE ROLE feed; CREATE ROLE guest; GRANT INSERT ON flow TO feed;");
  const auto publish = [&](ClientProcess& client) {
    return client.run_request<PublishResult>(&ClientCore::publish_readings, "flow",
                                             std::vector<Row>{{1, 0, 5.0, cluster.get_time()}});
  };
  EXPECT_EQ(publish(connect_client(1, "guest")).error.value().reason, Reason::kPermissionDenied);
  ClientProcess& feed = connect_client(1, "feed");
  EXPECT_EQ(publish(feed).accepted_count, 1);
  for (const char* statement :
       {"SELECT * FROM feeder", "DELETE FROM feeder", "CALL shed(1, 0, 1)"}) {
    EXPECT_EQ(wait_for_answer(submit_sql(feed, statement)).error.reason, Reason::kPermissionDenied);
  }
  EXPECT_EQ(get_definition_error(feed, kOverloadRule), Reason::kPermissionDenied);
}

TEST_F(CatalogTest, RoleCannotExceedItsCriticalityCeiling) {
  define(R"(CREATE ROLE dispatcher; ALTER ROLE dispatcher SET max_criticality = 8;
            GRANT EXECUTE ON PROCEDURE shed TO dispatcher;)");
  ClientProcess& client = connect_client(1, "dispatcher");
  EXPECT_THAT(wait_for_answer(submit_sql(client, "CALL shed(1, 0, 1)", {1s, 8})), is_committed());
  EXPECT_EQ(wait_for_answer(submit_sql(client, "CALL shed(1, 0, 1)", {1s, 9})).error.reason,
            Reason::kPermissionDenied);
  const Submission escalation = submit_sql(
      client, "DO $$ BEGIN PERFORM trigger_transaction(shed(1, 0, 1), criticality => 9); END $$");
  EXPECT_EQ(wait_for_answer(escalation).error.reason, Reason::kPermissionDenied);
}

TEST_F(CatalogTest, SystemTablesShowRulesTransactionsAndLocks) {
  define(kOverloadRule);
  publish_flow(2, 0, 1);
  const Submission holder = begin_transaction(1, {2s, 7});
  run_statement(holder, "SELECT * FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE");

  EXPECT_EQ(query_rows(0, "SELECT site, name FROM firmdb_rules WHERE firing_count = 1"),
            (std::vector<Row>{{2, "overload"}}));
  EXPECT_EQ(
      query_rows(0, "SELECT site, status FROM firmdb_transactions WHERE rule_name = 'overload'"),
      (std::vector<Row>{{2, "committed"}}));
  EXPECT_EQ(query_rows(0, "SELECT site, transaction_id, table_name, criticality FROM firmdb_locks"),
            (std::vector<Row>{{3, to_string(holder.id), "feeder", 7}}));
}

}  // namespace
}  // namespace firmdb::sim
