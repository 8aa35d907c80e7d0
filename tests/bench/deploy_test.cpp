// Deploys to loopback addresses through a mock remote shell.
#include <fmt/format.h>

#include <future>
#include <sstream>

#include "bench/cli/commands.h"
#include "bench/deploy/remote_host.h"
#include "launcher/port_allocator.h"
#include "tests/bench/short_run.h"
#include "tests/bench/test_workload.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb::bench {
namespace {

namespace fs = std::filesystem;
using test_support::read_file;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

std::vector<std::string> list_file_names(const fs::path& directory) {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    names.push_back(entry.path().filename());
  }
  return names;
}

class DeployTest : public testing::Test {
 public:
  /// Each site has one host, except that replicas 1 and 2 of site 1 have their own.
  DeployTest() {
    config::ClusterConfig config = test_support::make_test_config(4, 3);
    for (const NodeId node : config.list_nodes()) {
      config.get_replica(node).address = {get_host(node), ports.allocate_port()};
    }
    // So that only a fault causes an election.
    config.replication.min_election_timeout = 500ms;
    config.replication.max_election_timeout = 1s;
    config.replication.heartbeat_interval = 20ms;
    config.replication.disk_stall_timeout = 30s;
    config.engine.reserved_failover_count = 0;
    bundle.layout.cluster_file = directory.get_path() / "cluster.toml";
    config::write_cluster_config(config, bundle.layout.cluster_file);

    bundle.run = {.workload_file = kTestWorkloadFile,
                  .overrides = make_short_run_overrides(),
                  .storm_scale = 0.1,
                  .seed = 77};
    bundle.run.overrides.emplace_back("cluster.replicas=3");
    bundle.plan.collector_port = ports.allocate_port();
    bundle.program_directory = test_support::get_firmdb_program().parent_path();
    bundle.output_directory = directory.get_path() / "output";
    arguments.setup_seconds = 20;
    arguments.work_directory = directory.get_path() / "user's $work";
    fs::create_directory(arguments.work_directory);
    test_support::write_file(arguments.work_directory / "unrelated", "");
    set_remote_shell("");
  }

  static std::string get_host(NodeId node) {
    return fmt::format("127.0.{}.{}", node.site, node.site == 1 ? node.replica + 1 : 1);
  }

  /// `prelude` runs before each command, with the host in $1 and the command in $2.
  void set_remote_shell(const std::string& prelude) {
    arguments.remote_shell =
        fmt::format("sh -c {} mock", quote_shell_word(prelude + "\nsh -c \"$2\""));
  }

  /// Returns the error, or an empty string if the run has a result.
  std::string run_deployment() {
    std::string message;
    try {
      execute_deploy(arguments, is_interrupted, log);
    } catch (const std::runtime_error& error) {
      message = error.what();
    }
    EXPECT_THAT(list_file_names(arguments.work_directory), ElementsAre("unrelated")) << log.str();
    return message;
  }

  [[nodiscard]] std::string read_node_log(NodeId node) const {
    return read_file(bundle.output_directory / "hosts" / get_host(node) /
                     fmt::format("logs/node-{}.log", config::format_node(node)));
  }

  test_support::TemporaryDirectory directory;
  launcher::PortAllocator ports;
  DeployArguments arguments;
  BundleArguments& bundle = arguments.bundle;
  std::atomic<bool> is_interrupted = false;
  std::ostringstream log;
};

TEST_F(DeployTest, InjectsFaultsAndMergesTheRecordsOfAllHosts) {
  bundle.layout.emulates_network = true;
  bundle.layout.generator_hosts = {"127.0.0.1", "127.0.9.1"};
  bundle.run.overrides.emplace_back(
      "faults=[{at_ms = 100, duration_ms = 20, kind = 'pause', sites = [1], target = 'follower'},"
      "{at_ms = 200, duration_ms = 50, kind = 'partition', sites = [3]},"
      "{at_ms = 900, duration_ms = 200, kind = 'kill', sites = [1, 2], target = 'leader'}]");
  ASSERT_EQ(run_deployment(), "") << log.str();
  SCOPED_TRACE(log.str());
  EXPECT_THAT(log.str(), HasSubstr("Seed 77: "));
  EXPECT_THAT(log.str(), HasSubstr("limit: a bare commit"));
  const Json run = read_run_report(bundle.output_directory / "report.json");
  expect_safe_history(run);
  EXPECT_EQ(run["deployment"]["hosts"].size(), 7);
  EXPECT_EQ(run["deployment"]["hosts"].back()["clock_offsets_ms"].size(), 2);
  // Two emulated round trips are a lower bound, however fast the machine is.
  EXPECT_GT(run["limit"]["latency_ms"]["p50"], 4);
  EXPECT_LT(run["limit"]["unanswered_ratio"], 1);
  EXPECT_FALSE(run["deployment"]["fault_targets"].at(0)["nodes"].empty());
  const std::vector<std::string> killed_nodes = run["deployment"]["fault_targets"].at(1)["nodes"];
  EXPECT_THAT(killed_nodes,
              testing::IsSupersetOf({testing::StartsWith("1."), testing::StartsWith("2.")}));
  for (const std::string& node : killed_nodes) {
    EXPECT_THAT(read_node_log(config::parse_node(node).value()),
                testing::ContainsRegex("leadership_gained.*\"started\""));
  }
}

TEST_F(DeployTest, StopsTheNodesAndFetchesTheirLogsAfterAnInterrupt) {
  arguments.setup_seconds = 3600;
  auto error = std::async(std::launch::async, [&] { return run_deployment(); });
  EXPECT_TRUE(test_support::wait_until([&] {
    return read_file(bundle.output_directory / "hosts/127.0.0.1/host.log").find("Loading") !=
           std::string::npos;
  }));
  is_interrupted = true;
  EXPECT_EQ(error.get(), "interrupted");
  EXPECT_THAT(read_node_log({3, 2}), HasSubstr("\"stopped\""));
}

TEST_F(DeployTest, StartsNoNodeIfAHostIsUnreachable) {
  set_remote_shell("if [ $1 = 127.0.2.1 ]; then echo no route >&2; exit 255; fi");
  EXPECT_THAT(run_deployment(), testing::ContainsRegex("host 127.0.2.1 .*no route"));
  EXPECT_EQ(read_node_log({0, 0}), "");
}

TEST_F(DeployTest, StopsTheOtherHostsIfOneFails) {
  arguments.setup_seconds = 3600;
  set_remote_shell("case $1$2 in 127.0.2.1*--start-at*) exit 255; esac");
  EXPECT_THAT(run_deployment(), HasSubstr("host 127.0.2.1 exited with code 255"));
  EXPECT_THAT(read_file(bundle.output_directory / "hosts/127.0.3.1/host.log"),
              HasSubstr("NOT RUN: interrupted"));
}

TEST_F(DeployTest, BundlesOnlyTheCertificatesThatEachHostNeeds) {
  execute_bundle(bundle, log);
  const fs::path& output = bundle.output_directory;
  EXPECT_THAT(list_file_names(output),
              UnorderedElementsAre("bin", "lib", "cluster.toml", "credentials", "hosts", "plan",
                                   "run-host"));
  EXPECT_THAT(list_file_names(output / "lib"), testing::Contains(HasSubstr("libcrypto")));
  EXPECT_THAT(
      list_file_names(output / "credentials/127.0.1.1"),
      UnorderedElementsAre("ca.crt", "node-1.0.pem", "role-bench_host.pem", "role-admin.pem"));
  EXPECT_THAT(list_file_names(output / "credentials/127.0.1.2"),
              UnorderedElementsAre("ca.crt", "node-1.1.pem", "role-bench_host.pem"));
  EXPECT_THAT(run_deployment(), HasSubstr("is not empty"));
}

}  // namespace
}  // namespace firmdb::bench
