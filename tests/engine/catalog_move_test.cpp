// Handovers of the catalog, and the control site. Sites 0 to 2 are centers, and site 3 is the
// control site where there is one.
#include "sim/faults/recovery_operator.h"
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kRule = R"(
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw >= 1000
DO ALSO SELECT trigger_transaction(shed(NEW.site, 0, 1)))";

class CatalogMoveTest : public EngineTest {
 public:
  using EngineTest::EngineTest;

  Result<DefinitionResult> move_catalog(SiteId home, SiteId site) {
    return clients[home]->run_request<Result<DefinitionResult>>(&ClientCore::move_catalog, site);
  }
  Future<Result<DefinitionResult>> submit_script(SiteId home, const std::string& script) {
    return clients[home]->start_request<Result<DefinitionResult>>(&ClientCore::apply_definitions,
                                                                  script);
  }
  std::vector<SiteId> list_catalog_sites() {
    std::vector<SiteId> sites;
    for (Node& node : cluster.get_nodes()) {
      sites.push_back(node.get_shard().get_status().catalog_site);
    }
    return sites;
  }
  void recover_empty_site(SiteId site) {
    for (Node* node : cluster.list_replicas(site)) {
      faults.replace_disk(*node, {}, 200ms);
    }
    run_for(400ms);
    recovery::RecoveryOptions options = make_recovery_options(cluster, {site});
    options.on_report = [](const recovery::LossReport&) {};
    SimulatedEnvironment environment(cluster);
    recovery::RowSource source;
    recovery::recover_sites(environment, options, source);
    run_for(200ms);
  }
};

TEST_F(CatalogMoveTest, MoveSurvivesPowerLossAndCanBeReverted) {
  ASSERT_EQ(move_catalog(1, 2).index(), 0);
  for (SiteId site = 0; site < 4; ++site) {
    faults.cut_power(cluster.list_replicas(site), 10ms);
  }
  run_for(2s);
  EXPECT_THAT(list_catalog_sites(), Each(2));
  EXPECT_EQ(define("CREATE ROLE first").catalog_version, 3);
  ASSERT_EQ(move_catalog(3, 0).index(), 0);
  EXPECT_EQ(define("CREATE ROLE second").catalog_version, 5);
  run_for(100ms);
  EXPECT_THAT(list_catalog_sites(), Each(0));
}

TEST_F(CatalogMoveTest, RefusesAnUnreachableOrUnknownSiteAndAnotherRole) {
  define("CREATE ROLE dispatcher");
  EXPECT_EQ(std::get<Error>(
                connect_client(0, "dispatcher")
                    .run_request<Result<DefinitionResult>>(&ClientCore::move_catalog, SiteId{1}))
                .reason,
            Reason::kPermissionDenied);
  EXPECT_EQ(std::get<Error>(move_catalog(0, 4)).reason, Reason::kInvalidRequest);
  faults.isolate_sites({2}, Direction::kBoth, 1s);
  run_for(50ms);
  EXPECT_THAT(std::get<Error>(move_catalog(0, 2)).message, HasSubstr("cannot reach site 2"));
  run_for(2s);
  EXPECT_THAT(list_catalog_sites(), Each(0));
}

TEST_F(CatalogMoveTest, RecoveredSiteZeroDoesNotTakeTheCatalogBack) {
  ASSERT_EQ(move_catalog(1, 2).index(), 0);
  recover_empty_site(0);
  EXPECT_THAT(list_catalog_sites(), Each(2));
  EXPECT_EQ(define(kRule).catalog_version, 3);
}

TEST_F(CatalogMoveTest, RecoveredWriterContinues) {
  ASSERT_EQ(move_catalog(1, 2).index(), 0);
  recover_empty_site(2);
  run_for(1s);
  EXPECT_EQ(define(kRule).catalog_version, 3);
  run_for(100ms);
  EXPECT_THAT(list_catalog_sites(), Each(2));
}

TEST_F(CatalogMoveTest, NewWriterKeepsTheEarlierRevocations) {
  define(kRule);
  define("CREATE ROLE first; CREATE ROLE second; GRANT ARM ON flow TO first, second");
  ClientProcess& revoked = connect_client(3, "first");
  faults.isolate_sites({3}, Direction::kBoth, 20s);
  define("REVOKE ARM ON flow FROM first");
  ASSERT_EQ(move_catalog(1, 2).index(), 0);
  define("REVOKE ARM ON flow FROM second");
  EXPECT_THAT(wait_for_answer(submit_sql(revoked, "CALL disarm_rule('overload')")), is_committed());
  run_until(faults.get_repair_time() + 2s);
  EXPECT_THAT(query_rows(1, "SELECT site FROM firmdb_rules WHERE NOT is_armed"),
              ElementsAre(Row{std::int64_t{3}}));
}

class ControlSiteTest : public CatalogMoveTest, public testing::WithParamInterface<SiteId> {
 public:
  ControlSiteTest()
      : CatalogMoveTest([](ClusterOptions& options) { options.has_control_site = true; }) {}
};

TEST_P(ControlSiteTest, RuleChangesWithinOneSecondOfLosingACenter) {
  EXPECT_THAT(list_catalog_sites(), Each(3));
  const SiteId survivor = (GetParam() + 1) % 3;
  faults.cut_power(cluster.list_nodes_at(GetParam()), 1h);
  const WallTime lost_at = cluster.get_time();
  const Future<Result<DefinitionResult>> answer = submit_script(survivor, kRule);
  run_for(200ms);
  publish_flow(survivor, 0, 1000);
  run_for(50ms);
  EXPECT_EQ(get_load(survivor, 0), kInitialLoad - 1);
  EXPECT_THAT(std::get<DefinitionResult>(clients[survivor]->wait_for(answer)).warnings,
              ElementsAre(testing::EndsWith(fmt::format(": {}", GetParam()))));
  EXPECT_LT(answer->completed_at - lost_at, 1s);
}

TEST_P(ControlSiteTest, IsNoWitness) {
  const SiteId other = (GetParam() + 1) % 3;
  const Submission call = submit_call(GetParam(), "shed", {std::int64_t{other}, 0, 1});
  ASSERT_TRUE(cluster.get_scheduler().run_until([&] { return count_locks(other) > 0; }, 1s));
  EXPECT_THAT(
      get_leader(other).get_shard().list_locks().front().witnesses,
      testing::UnorderedElementsAre(get_first_shard(other), get_first_shard((GetParam() + 2) % 3)));
  EXPECT_THAT(wait_for_answer(call), is_committed());
}

INSTANTIATE_TEST_SUITE_P(Centers, ControlSiteTest, testing::Values(0, 1, 2));

TEST_F(ControlSiteTest, RunsNoTimerRule) {
  define(R"(CREATE RULE tick AS ON UPDATE TO firmdb_timer
            DO ALSO SELECT trigger_transaction(shed(NEW.site, 0, 1), repeat => '100ms'))");
  run_for(500ms);
  EXPECT_LT(get_load(2, 0), kInitialLoad);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

}  // namespace
}  // namespace firmdb::sim
