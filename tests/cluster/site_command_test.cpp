// `firmdb site recover` on real processes.
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "tests/cluster/transfer_fixture.h"

namespace firmdb::test_support {
namespace {

using testing::HasSubstr;

class SiteCommandTest : public TransferFixture {
 protected:
  /// Moves the first replica of each shard to the result, and erases the others.
  std::vector<std::string> destroy_site(SiteId site) {
    std::vector<NodeId> nodes = get_cluster().get_local_nodes();
    std::erase_if(nodes, [&](NodeId node) { return node.site != site; });
    get_processes().kill_nodes(nodes);
    std::vector<std::string> directories;
    for (const NodeId node : nodes) {
      if (node.replica == 0) {
        directories.push_back(get_directory() / ("saved-" + config::format_node(node)));
        std::filesystem::rename(get_cluster().get_config().get_node_directory(node),
                                directories.back());
      } else {
        get_cluster().wipe_node(node);
      }
    }
    return directories;
  }

  /// Returns the output.
  std::string run_recovery(SiteId site, const std::vector<std::string>& source,
                           const std::string& option, int expected_exit_code = 0) {
    std::vector<std::string> arguments{"site", "recover", std::to_string(site), "--from"};
    arguments.insert(arguments.end(), source.begin(), source.end());
    arguments.push_back(option);
    const CommandResult result = run_cluster_command(std::move(arguments));
    EXPECT_EQ(result.exit_code, expected_exit_code) << result.output;
    return result.output;
  }

  static std::set<std::string> list_reported(const std::string& report) {
    std::set<std::string> ids;
    for (const absl::string_view line : absl::StrSplit(report, '\n')) {
      if (const std::vector<std::string> words = absl::StrSplit(line, ' ');
          words.front() == "half_lost") {
        ids.insert(words.at(1));
      }
    }
    return ids;
  }

  /// Returns the transfers with one receipt, and expects that each site's balances equal its
  /// receipts.
  std::set<std::string> list_half_lost() {
    stop_loads();
    std::map<std::int64_t, int> receipt_counts;
    for (SiteId site = 0; site < get_client().get_site_count(); ++site) {
      // The client then reads after every commit there.
      commit_statement("UPDATE account SET balance = balance + 0");
      std::int64_t balance = 0;
      for (const Row& receipt : scan_site(site, "receipt")) {
        ++receipt_counts[std::get<std::int64_t>(receipt[1])];
        balance += std::get<std::int64_t>(receipt[2]);
      }
      for (const Row& account : scan_site(site, "account")) {
        balance -= std::get<std::int64_t>(account[2]);
      }
      EXPECT_EQ(balance, 0) << "site " << site;
    }
    std::set<std::string> ids;
    for (const auto& [number, result] : get_records()) {
      if (receipt_counts[number] == 1) {
        ids.insert(to_string(result.id));
      }
    }
    return ids;
  }
};

TEST_F(SiteCommandTest, RecoversTheCatalogSiteFromABackupUnderLoad) {
  start_loaded_cluster(make_test_config(3, 3));
  const std::vector<std::string> source{"backup", get_directory() / "grid.backup"};
  ASSERT_EQ(run_cluster_command({"backup", source.back()}).exit_code, 0);
  wait_for_commits();
  EXPECT_THAT(run_recovery(0, source, "--accept-loss", 1), HasSubstr("is running and has data"));
  destroy_site(0);
  ASSERT_TRUE(wait_until([&] {
    const CommandResult status = run_cluster_command({"status", "--json"});
    return status.exit_code == 4;
  }));
  const std::string dry_run = run_recovery(0, source, "--dry-run");
  get_cluster().start_nodes();
  EXPECT_THAT(run_recovery(0, source, "--role=admin", 1), HasSubstr("add --accept-loss"));
  const std::string report = run_recovery(0, source, "--accept-loss");
  EXPECT_THAT(report, HasSubstr("Site 0 serves again."));
  wait_for_commits();

  EXPECT_THAT(list_reported(report), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(list_reported(report), list_half_lost());
  EXPECT_THAT(list_reported(dry_run), testing::IsSubsetOf(list_reported(report)));
  EXPECT_EQ(list_reported(run_recovery(0, source, "--accept-loss")), list_reported(report));
  apply_definitions("CREATE ROLE operator");
  EXPECT_EQ(run_cluster_command({"backup", source.back()}).exit_code, 0);
  EXPECT_TRUE(wait_until([&] { return run_cluster_command({"status"}).exit_code == 0; }));
}

TEST_F(SiteCommandTest, RecoversASiteWithSeveralShardsFromReplicas) {
  start_loaded_cluster(config::make_local_config(
      {.site_count = 3, .replica_count = 1, .first_port = 0, .shard_counts = {1, 2}}));
  apply_definitions(
      "CREATE TABLE line (site integer, id integer, PRIMARY KEY (site, id))"
      "WITH (site_column = site, shard_column = id)");
  commit_statement("INSERT INTO line VALUES (1, 0), (1, 1), (1, 2), (1, 3)");
  const std::string running = get_cluster().get_config().get_node_directory({1, 0});
  EXPECT_THAT(run_recovery(1, {"replica", running}, "--dry-run", 1), HasSubstr("stop its node"));
  std::vector<std::string> source = destroy_site(1);
  get_cluster().start_nodes();
  EXPECT_THAT(run_recovery(1, {"replica", source.front()}, "--accept-loss", 1),
              HasSubstr("no directory is a replica of site 1-1"));
  source.insert(source.begin(), "replica");
  // A sole replica has every vote of a commit.
  EXPECT_THAT(run_recovery(1, source, "--accept-loss"), HasSubstr("0 half lost, 0 wholly lost"));
  wait_for_commits();
  EXPECT_THAT(list_half_lost(), testing::IsEmpty());
  EXPECT_EQ(query_integer("SELECT count(*) FROM line"), 4);
}

TEST_F(SiteCommandTest, SiteThatIsAddedLaterWorksWithTheRecoveredOne) {
  start_loaded_cluster(make_test_config(3, 1));
  const std::string directory = destroy_site(0).front();
  get_cluster().start_nodes();
  run_recovery(0, {"replica", directory}, "--accept-loss");
  config::ClusterConfig config = get_cluster().get_config();
  config.sites.push_back(make_test_config(4, 1).sites[3]);
  get_cluster().update_config(config);
  get_cluster().start_nodes();
  for (const NodeId node : make_test_config(3, 1).list_nodes()) {
    ASSERT_TRUE(wait_for_log_text(node, R"("site_count":4)"));
  }
  stop_loads();
  close_clients();
  ASSERT_TRUE(wait_until([&] {
    return BlockingClient(get_client(3)).execute_sql("SELECT id FROM account").decision.status ==
           Status::kCommitted;
  }));
  create_accounts(3);
  start_loads();
  wait_for_commits();
  EXPECT_THAT(list_half_lost(), testing::IsEmpty());
}

TEST_F(SiteCommandTest, RequestThatOutlastsAnErasedSiteNamesTheCause) {
  start_cluster(make_test_config(1, 1));
  apply_definitions(kTransferDefinitions);
  create_accounts(0);
  destroy_site(0);
  Future<Result<ScanPage>> page;
  get_client().scan_table({0, "account"}, page.get_callback());
  get_cluster().start_nodes();
  EXPECT_THAT(std::get<Error>(page.wait_for_result()).message,
              HasSubstr("site 0 was recovered, erased or restored"));
}

TEST_F(SiteCommandTest, RefusesBadArguments) {
  start_cluster(make_test_config(2, 1));
  EXPECT_THAT(run_recovery(1, {"tape"}, "--dry-run", 2), HasSubstr("expected `replica"));
  EXPECT_THAT(run_recovery(1, {"backup", get_cluster().get_cluster_file()}, "--dry-run", 1),
              HasSubstr("not a FirmDB backup"));
  EXPECT_THAT(run_recovery(1, {"replica", get_directory()}, "--dry-run", 1),
              HasSubstr("no IDENTITY"));
  EXPECT_THAT(run_recovery(1, {"empty"}, "--accept-loss", 1), HasSubstr("--force-minority"));
}

}  // namespace
}  // namespace firmdb::test_support
