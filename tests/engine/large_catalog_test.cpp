// Catalogs of many log entries, and frequent changes.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr int kRulesPerScript = 100;

class LargeCatalogTest : public EngineTest {
 public:
  /// Each rule has 8 KiB of text, so few of them make a large catalog.
  static std::string make_script(int script_index) {
    std::string script;
    for (int index = 0; index < kRulesPerScript; ++index) {
      script += fmt::format(
          "CREATE OR REPLACE RULE line_{0} AS ON UPDATE TO flow WHERE NEW.line = {0} {1:8192}"
          "DO ALSO SELECT trigger_transaction(shed(NEW.site, 0, 1));",
          (script_index * kRulesPerScript) + index, "");
    }
    return script;
  }

  void expect_rule_fires(SiteId site, int line) {
    const std::int64_t load = get_load(site, 0);
    publish_flow(site, line, 1);
    run_for(20ms);
    EXPECT_EQ(get_load(site, 0), load - 1) << "site " << site << ", line " << line;
  }
};

TEST_F(LargeCatalogTest, RulesBeyondOneMessageSurvivePowerLossAndAreFetched) {
  constexpr int kScriptCount = 6;
  constexpr int kRuleCount = kScriptCount * kRulesPerScript;
  for (int index = 0; index < kScriptCount; ++index) {
    define(make_script(index));
  }
  faults.cut_power(cluster.list_replicas(2), 100ms);
  run_for(2s);
  expect_rule_fires(2, 0);
  expect_rule_fires(2, kRuleCount - 1);

  const auto catalog = std::get<CatalogSnapshot>(
      clients[2]->run_request<Result<CatalogSnapshot>>(&ClientCore::fetch_catalog));
  EXPECT_EQ(std::ranges::count(catalog.definitions, CatalogDefinition::Kind::kRule,
                               &CatalogDefinition::kind),
            kRuleCount);
  EXPECT_EQ(
      query_rows(2, "SELECT firing_count FROM firmdb_rules WHERE site = 2 AND name = 'line_599'"),
      std::vector<Row>{{1}});
}

TEST_F(LargeCatalogTest, OneMoreRuleLogsOnlyItsOwnText) {
  define(make_script(0));
  const std::uint64_t log_bytes = get_counter("log_bytes");
  define("CREATE RULE small AS ON UPDATE TO flow DO SELECT trigger_transaction(shed(0, 1, 1))");
  EXPECT_LT(get_counter("log_bytes") - log_bytes, 4096);
}

TEST_F(LargeCatalogTest, SlowCompilationDoesNotDelayAnotherClient) {
  get_leader(2).get_process().set_extra_background_delay(1500ms);
  const auto result = clients[1]->start_request<Result<DefinitionResult>>(
      &ClientCore::apply_definitions, make_script(0));
  while (!result->value) {
    ASSERT_THAT(wait_for_answer(submit_call(2, "shed", {2, 0, 0}, {50ms, kMaxCriticality})),
                is_committed());
    run_for(20ms);
  }
}

TEST_F(LargeCatalogTest, ScriptIsAppliedOnceIfLeadersFailBetweenItsChunks) {
  const auto result = clients[1]->start_request<Result<DefinitionResult>>(
      &ClientCore::apply_definitions, make_script(0));
  const std::uint64_t log_bytes = get_counter("log_bytes");
  while (get_counter("log_bytes") < log_bytes + 200'000) {
    run_for(1ms);
  }
  faults.kill_nodes({&get_leader(0)}, 1s);
  for (int count = 0; count < 10; ++count) {
    run_until_sent<site::CatalogRequest>(3);
  }
  faults.kill_nodes({&get_leader(3)}, 1s);
  EXPECT_EQ(std::get<DefinitionResult>(clients[1]->wait_for(result)).catalog_version, 2);
  expect_rule_fires(0, 0);
  expect_rule_fires(3, kRulesPerScript - 1);
}

TEST_F(LargeCatalogTest, IsolatedSiteCatchesUpAfterTheLogIsRewritten) {
  define(make_script(0));
  faults.isolate_sites({2}, Direction::kBoth, 11s);
  define(R"(DROP TABLE flow;
            CREATE TABLE flow (site integer, line integer, mw double precision, at timestamptz,
            PRIMARY KEY (site, line)) WITH (site_column = site, time_column = at, valid_for = '1s'))");
  define(make_script(1));
  run_until(faults.get_repair_time() + 2s);
  publish_flow(2, 0, 1);
  expect_rule_fires(2, kRulesPerScript);
  EXPECT_EQ(get_counter("rule_firings"), 1);
}

TEST_F(LargeCatalogTest, ReplicaThatIsStillCompilingIsNoSuccessor) {
  Node& leader = get_leader(2);
  for (Node* node : cluster.list_replicas(2)) {
    node->get_process().set_extra_background_delay(node == &leader ? 0s : 60s);
  }
  define(make_script(0));
  run_for(100ms);
  faults.transfer_leadership(leader);
  const std::uint64_t leadership_count = get_counter("leaderships");
  run_for(100ms);
  EXPECT_EQ(get_counter("leaderships"), leadership_count);
  expect_rule_fires(2, 0);
}

TEST_F(LargeCatalogTest, LeaderThatIsStillCompilingHandsOver) {
  Node& leader = get_leader(2);
  Node& compiling = *cluster.list_replicas(2)[(leader.get_id().replica + 1) % 3];
  Node& ready = *cluster.list_replicas(2)[(leader.get_id().replica + 2) % 3];
  compiling.get_process().set_extra_background_delay(60s);
  define(make_script(0));
  run_for(100ms);
  const std::uint64_t handover_count = get_counter("replication_handovers");
  // Only `compiling` has the last entry, so it must be elected.
  faults.isolate_from_replicas(ready, 6ms);
  ASSERT_THAT(wait_for_answer(submit_call(2, "shed", {2, 0, 1})), is_committed());
  faults.kill_nodes({&leader}, 60s);
  run_for(20ms);
  EXPECT_TRUE(ready.get_shard().is_leader());
  EXPECT_EQ(get_counter("replication_handovers"), handover_count + 1);
  expect_rule_fires(2, 0);
}

TEST_F(LargeCatalogTest, ChildOutlastsManyCatalogVersions) {
  const Submission parent = begin_transaction(0, {5s});
  run_statement(parent, "SELECT trigger_transaction(shed(0, 0, 1), coupling => 'sequential')");
  for (int index = 0; index < 20; ++index) {
    define(fmt::format("CREATE ROLE role_{}", index));
  }
  EXPECT_THAT(commit_transaction(parent), is_committed());
  run_for(20ms);
  EXPECT_THAT(get_only_outcome("shed").decision, is_committed());
}

}  // namespace
}  // namespace firmdb::sim
