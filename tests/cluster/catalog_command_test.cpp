// `firmdb catalog move` and the control site on real processes.
#include <gmock/gmock.h>

#include "tests/support/cluster_fixture.h"

namespace firmdb::test_support {
namespace {

using testing::HasSubstr;

constexpr const char* kSchema = R"(
CREATE TABLE request (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE trip (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_breaker(p_id integer) LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO trip VALUES (2, p_id);
END $$;
)";

class CatalogCommandTest : public ClusterFixture {
 protected:
  void destroy_center(SiteId location) {
    std::vector<NodeId> nodes = get_cluster().get_local_nodes();
    std::erase_if(nodes, [&](NodeId node) {
      return get_cluster().get_config().get_replica(node).location != location;
    });
    get_processes().kill_nodes(nodes);
    for (const NodeId node : nodes) {
      get_cluster().wipe_node(node);
    }
  }

  /// Changes a rule from site 1 while center 0 is destroyed, and makes it fire.
  void expect_rule_change_without_center_0() {
    BlockingClient client(get_client(1));
    ASSERT_TRUE(wait_until([&] { return get_client(1).get_catalog_site() == 3; }));
    destroy_center(0);
    const auto lost_at = std::chrono::steady_clock::now();
    const Result<DefinitionResult> result = client.apply_definitions(
        "CREATE RULE protect AS ON INSERT TO request DO ALSO "
        "SELECT trigger_transaction(open_breaker(NEW.id), deadline => '10s')");
    RecordProperty("definition_ms", static_cast<int>((std::chrono::steady_clock::now() - lost_at) /
                                                     std::chrono::milliseconds(1)));
    ASSERT_EQ(result.index(), 0) << std::get<Error>(result).message;
    EXPECT_THAT(std::get<0>(result).warnings, testing::Contains(HasSubstr("receive it: 0")));
    std::int64_t id = 0;
    EXPECT_TRUE(wait_until([&] {
      commit_statement("INSERT INTO request VALUES (1, $1)", {++id}, 1);
      return query_integer("SELECT count(*) FROM trip WHERE site = 2", 2) > 0;
    }));
    EXPECT_THAT(run_cluster_command({"status", "--timeout-ms", "1000"}).output,
                HasSubstr("Site 3 orders the catalog."));
  }
};

TEST_F(CatalogCommandTest, NewClusterChangesARuleWithoutSiteZero) {
  config::ClusterConfig config = make_test_config(3, 1);
  config::append_control_site(config);
  start_cluster(config);
  apply_definitions(kSchema);
  const std::string backup = get_directory() / "grid.backup";
  ASSERT_EQ(run_cluster_command({"backup", backup}).exit_code, 0);
  start_cluster(config);
  const CommandResult restore = run_cluster_command({"restore", backup});
  ASSERT_EQ(restore.exit_code, 0) << restore.output;
  expect_rule_change_without_center_0();

  get_cluster().start_nodes();
  const CommandResult recovery =
      run_cluster_command({"site", "recover", "0", "--from", "empty", "--accept-loss"});
  ASSERT_EQ(recovery.exit_code, 0) << recovery.output;
  EXPECT_TRUE(wait_until([&] { return run_cluster_command({"status"}).exit_code == 0; }));
}

TEST_F(CatalogCommandTest, RunningClusterGetsAControlSite) {
  start_cluster(make_test_config(3, 1));
  apply_definitions(kSchema);
  EXPECT_THAT(run_cluster_command({"status"}).output, HasSubstr("Site 0 orders the catalog."));
  EXPECT_EQ(run_cluster_command({"catalog", "move", "3"}).exit_code, 1);
  EXPECT_THAT(run_cluster_command({"catalog", "move", "2"}).output,
              HasSubstr("DDL stops with the loss of one center"));

  config::ClusterConfig config = make_test_config(3, 1);
  config::append_control_site(config);
  const config::SiteConfig control_site = config.sites.back();
  config = get_cluster().get_config();
  config.sites.push_back(control_site);
  get_cluster().update_config(config);
  get_cluster().start_nodes();
  for (const NodeId node : make_test_config(3, 1).list_nodes()) {
    ASSERT_TRUE(wait_for_log_text(node, R"("site_count":4)"));
  }
  // The old writer refuses until it has heard the new site.
  ASSERT_TRUE(
      wait_until([&] { return run_cluster_command({"catalog", "move", "3"}).exit_code == 0; }));
  EXPECT_THAT(run_cluster_command({"catalog", "move", "3"}).output,
              HasSubstr("Site 3 orders the catalog."));
  const auto outdated = BlockingClient(get_client(0)).apply_definitions("CREATE ROLE operator");
  EXPECT_THAT(std::get<Error>(outdated).message, HasSubstr("connect again with the current file"));
  close_clients();
  expect_rule_change_without_center_0();
}

}  // namespace
}  // namespace firmdb::test_support
