// Scans of the system tables return every row, or fail.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class SystemTableTest : public EngineTest {
 public:
  SystemTableTest() {
    define(R"(CREATE PROCEDURE do_nothing() LANGUAGE plpgsql AS $$ BEGIN END $$;
              CREATE PROCEDURE act() LANGUAGE plpgsql AS $$ BEGIN CALL shed(0, 0, 0); END $$)");
  }

  /// Adds `count` outcomes of `procedure` at site 0, and one of their parent for each 100.
  void add_outcomes(std::string_view procedure, int count) {
    for (int added_count = 0; added_count < count; added_count += 100) {
      query_rows(0, fmt::format("DO $$ BEGIN FOR i IN 1..100 LOOP PERFORM "
                                "trigger_transaction({}(), coupling => 'sequential'); "
                                "END LOOP; END $$",
                                procedure));
      run_for(20ms);
    }
  }

  void add_rules(int count) {
    std::string script;
    for (int index = 0; index < count; ++index) {
      script += fmt::format(
          "CREATE RULE line_{0} AS ON UPDATE TO flow WHERE NEW.line = {0} "
          "DO ALSO SELECT trigger_transaction(do_nothing());",
          index);
    }
    define(script);
  }

  void expect_count(const std::string& from_clause, std::int64_t expected) {
    for (const SiteId home : {0, 1}) {
      EXPECT_EQ(query_rows(home, "SELECT count(*) FROM " + from_clause),
                std::vector<Row>{{expected}})
          << from_clause << " from site " << home;
    }
  }
};

TEST_F(SystemTableTest, ScanHasEveryRetainedTransaction) {
  add_outcomes("act", 500);
  expect_count("firmdb_transactions WHERE procedure_name = 'act'", 500);
  add_outcomes("do_nothing", 300);
  expect_count("firmdb_transactions WHERE procedure_name = 'act'", 500);
  expect_count("firmdb_transactions WHERE site = 0", std::ssize(subscriptions[0].outcomes.entries));
}

TEST_F(SystemTableTest, ScanHasEveryRule) {
  add_rules(700);
  expect_count("firmdb_rules", 4 * std::int64_t{700});
  expect_count("firmdb_rules WHERE site = 0 AND name >= 'line_6' AND name < 'line_7'", 111);
  EXPECT_EQ(query_rows(0,
                       "SELECT name FROM firmdb_rules WHERE site = 0 AND name > 'line_697' "
                       "ORDER BY name LIMIT 3"),
            (std::vector<Row>{{"line_698"}, {"line_699"}, {"line_7"}}));
}

TEST_F(SystemTableTest, ScanHasEveryLockAndIntent) {
  const Submission holder = begin_transaction(0, {10s, 7});
  run_statement(holder,
                "DO $$ BEGIN FOR i IN 1000..1299 LOOP "
                "PERFORM * FROM feeder WHERE site = 0 AND id = i FOR UPDATE; END LOOP; END $$");
  expect_count("firmdb_locks WHERE site = 0 AND mode = 'exclusive'", 300);

  std::vector<std::string> ids;
  for (int id = 2000; id < 2300; ++id) {
    ids.push_back(std::to_string(id));
  }
  submit_sql(3, fmt::format("INSERT INTO feeder VALUES (0, {}, 1)", fmt::join(ids, ", 1), (0, ")));
  run_until_sent<site::YesVote>(0);
  EXPECT_EQ(query_rows(0, "SELECT count(*) FROM firmdb_locks WHERE site = 0 AND mode = 'intent'"),
            std::vector<Row>{{300}});
}

TEST_F(SystemTableTest, ScanBeyondTheReadLimitFailsAndPagesHaveEveryRow) {
  add_outcomes("do_nothing", 21'000);
  const Decision decision = run_sql(0, "SELECT count(*) FROM firmdb_transactions WHERE site = 0");
  EXPECT_THAT(decision, is_aborted(Reason::kLimitExceeded));
  EXPECT_THAT(decision.error.message, testing::HasSubstr("exceeds 20000 rows or 2097152 bytes"));

  std::vector<Row> expected;
  for (const auto& entry : subscriptions[0].outcomes.entries) {
    expected.push_back({to_string(entry.record.info.id)});
  }
  std::ranges::sort(expected);
  std::vector<Row> ids;
  for (std::string last_id;;) {
    const std::vector<Row> page =
        query_rows(1, fmt::format("SELECT id FROM firmdb_transactions WHERE site = 0 AND id > '{}' "
                                  "ORDER BY id LIMIT 5000",
                                  last_id));
    if (page.empty()) {
      break;
    }
    ids.insert(ids.end(), page.begin(), page.end());
    last_id = std::get<std::string>(page.back().at(0));
  }
  EXPECT_EQ(ids.size(), expected.size());
  EXPECT_TRUE(ids == expected);
}

TEST_F(SystemTableTest, ScanDoesNotDelayCriticalWork) {
  add_outcomes("do_nothing", 5000);
  // At this cost of a task, formatting all of the rows takes more than 100 ms.
  faults.slow_cpus(cluster.list_replicas(0), 100us, 10s);
  const Submission query = submit_sql(
      0, "SELECT count(*) FROM firmdb_transactions WHERE procedure_name = 'do_nothing'", {5s, 0});
  while (!query.answer->value) {
    const Submission call = submit_call(0, "shed", {0, 0, 0}, {200ms, kMaxCriticality});
    ASSERT_THAT(wait_for_answer(call), is_committed());
    EXPECT_LT(call.get_latency(), 20ms);
  }
  EXPECT_EQ(wait_for_answer(query).result.rows, std::vector<Row>{{5000}});
}

TEST_F(SystemTableTest, RuleWarningsListsOnlyTheRulesWithAWarning) {
  add_rules(300);
  define(R"(CREATE RULE too_short AS ON UPDATE TO flow WHERE NEW.line = 1000
            DO ALSO SELECT trigger_transaction(shed(3, 0, 1), deadline => '5ms'))");
  publish_flow(0, 1, 1);
  publish_flow(0, 1000, 1);
  run_for(50ms);
  const std::vector<Row> expected =
      query_rows(0, "SELECT site, name, warning FROM firmdb_rules WHERE warning IS NOT NULL");
  ASSERT_EQ(expected.size(), 1);
  EXPECT_EQ(query_rows(0, "SELECT * FROM firmdb_rule_warnings"), expected);

  define("CREATE ROLE guest; CREATE ROLE monitor; GRANT SELECT ON firmdb_rule_warnings TO monitor");
  for (const std::string role : {"guest", "monitor"}) {
    const auto status = connect_client(0, role).run_request<Result<NodeStatus>>(
        &client::ClientCore::get_node_status, get_leader(0).get_id());
    EXPECT_EQ(std::get<NodeStatus>(status).rule_warnings.size(),
              role == "guest" ? 0 : expected.size());
  }
}

}  // namespace
}  // namespace firmdb::sim
