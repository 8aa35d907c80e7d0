// Tests `firmdb up`, `firmdb node` and `firmdb credentials` as programs.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <nlohmann/json.hpp>

#include <csignal>
#include <fstream>
#include <thread>

#include "config/cluster_config.h"
#include "launcher/child_process.h"
#include "launcher/port_allocator.h"
#include "launcher/resource_usage.h"
#include "tests/support/command.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::test_support {
namespace {

using ::testing::HasSubstr;
using Arguments = std::vector<std::string>;

class SupervisorTest : public ::testing::Test {
 protected:
  [[nodiscard]] Arguments add_cluster_option(Arguments arguments) const {
    arguments.insert(arguments.end(), {"--cluster", cluster_file_});
    return arguments;
  }

  CommandResult run_command(Arguments arguments) {
    return run_firmdb(add_cluster_option(std::move(arguments)));
  }

  void start_supervisor(Arguments arguments) {
    std::filesystem::remove(output_file_);
    supervisor_.emplace(launcher::ChildOptions{
        get_firmdb_program(), add_cluster_option(std::move(arguments)), output_file_});
  }

  void start_up_command(Arguments options = {"--sites=1", "--replicas=1", "--first-port=0"}) {
    options.insert(options.begin(), {"up", "--gateway-port=0", "--dashboard-port=0"});
    start_supervisor(std::move(options));
    ASSERT_TRUE(
        wait_until([&] { return read_file(output_file_).find("Ready.") != std::string::npos; }));
  }

  void stop_supervisor() {
    supervisor_->send_signal(SIGINT);
    ASSERT_TRUE(wait_until([&] { return supervisor_->has_exited(); }));
    EXPECT_EQ(supervisor_->get_exit_code(), 0) << supervisor_->describe_exit();
  }

  [[nodiscard]] pid_t read_first_node_pid() const {
    const std::string log = read_file(directory_.get_path() / "data/logs/node-0.0.log");
    return nlohmann::json::parse(log.substr(0, log.find('\n'))).at("pid");
  }

  TemporaryDirectory directory_;
  std::filesystem::path cluster_file_ = directory_.get_path() / "cluster.toml";
  std::filesystem::path output_file_ = directory_.get_path() / "output";
  std::optional<launcher::ChildProcess> supervisor_;
};

TEST_F(SupervisorTest, UpKeepsDataAcrossARestart) {
  const Arguments create_table{
      "sql", "--command", "CREATE TABLE t (site integer PRIMARY KEY) WITH (site_column = site)"};
  start_up_command();
  EXPECT_EQ(run_command(create_table).exit_code, 0);
  stop_supervisor();

  EXPECT_THAT(run_command({"up", "--sites=2"}).output, HasSubstr("exists and differs"));
  EXPECT_THAT(run_command({"up", "--replicas=3"}).output, HasSubstr("exists and differs"));
  start_up_command({"--sites=1"});
  EXPECT_THAT(run_command(create_table).output, HasSubstr("already exists"));
}

TEST_F(SupervisorTest, UpStartsAndStopsTheReplicasOfAMove) {
  start_up_command({"--sites=1", "--first-port=0"});
  launcher::PortAllocator ports;
  config::ClusterConfig config = config::load_cluster_config(cluster_file_);
  config.sites[0].shards[0].push_back({{.port = ports.allocate_port()}});
  config::write_cluster_config(config, cluster_file_);
  ASSERT_TRUE(wait_until(
      [&] { return run_command({"status"}).output.find("is no member") != std::string::npos; }));
  EXPECT_EQ(run_command({"replica", "move", "0.0", "0.3"}).exit_code, 0);
  config.get_replica({0, 0}).is_removed = true;
  config::write_cluster_config(config, cluster_file_);
  const pid_t removed_pid = read_first_node_pid();
  EXPECT_TRUE(wait_until([&] { return ::kill(removed_pid, 0) != 0; }));
  EXPECT_TRUE(wait_until([&] { return run_command({"status"}).exit_code == 0; }));
}

TEST_F(SupervisorTest, UpRestartsAKilledNode) {
  start_up_command();
  ::kill(read_first_node_pid(), SIGKILL);
  EXPECT_TRUE(wait_until([&] { return run_command({"status"}).exit_code == 0; }));
  EXPECT_THAT(read_file(output_file_), HasSubstr("node 0.0 was terminated by signal 9"));
}

TEST_F(SupervisorTest, UpRestartsANodeAfterItsLogCouldNotBeOpened) {
  start_up_command();
  const pid_t node_pid = read_first_node_pid();
  const std::filesystem::path log_directory = directory_.get_path() / "data/logs";
  std::filesystem::remove_all(log_directory);
  write_file(log_directory, "not a directory");
  ::kill(node_pid, SIGKILL);
  ASSERT_TRUE(wait_until([&] {
    return read_file(output_file_).find("cannot restart node 0.0") != std::string::npos;
  }));
  std::filesystem::remove(log_directory);
  EXPECT_TRUE(wait_until([&] { return run_command({"status"}).exit_code == 0; }));
}

TEST_F(SupervisorTest, RestartsANodeAlthoughItsOwnOutputFails) {
  launcher::PortAllocator ports;
  write_file(cluster_file_, fmt::format("[[sites]]\nreplicas = [':{}']", ports.allocate_port()));
  ASSERT_EQ(run_command({"credentials", "init"}).exit_code, 0);
  supervisor_.emplace(launcher::ChildOptions{
      get_firmdb_program(), add_cluster_option({"node", "--host=127.0.0.1"}), "/dev/full"});
  const auto is_healthy = [&] { return run_command({"status"}).exit_code == 0; };
  ASSERT_TRUE(wait_until(is_healthy));
  pid_t node_pid = 0;
  std::ifstream(fmt::format("/proc/{0}/task/{0}/children", supervisor_->get_pid())) >> node_pid;
  ASSERT_GT(node_pid, 0);
  ::kill(node_pid, SIGKILL);
  EXPECT_TRUE(wait_until(is_healthy));
}

TEST_F(SupervisorTest, ControlSiteOrdersTheCatalogAfterTheFirstDefinition) {
  const Arguments options{"--sites=3", "--replicas=1", "--control-site", "--first-port=0"};
  start_up_command(options);
  EXPECT_EQ(run_command({"sql", "--command", "CREATE ROLE operator"}).exit_code, 0);
  stop_supervisor();
  start_up_command(options);
  EXPECT_THAT(run_command({"status"}).output, HasSubstr("Site 3 orders the catalog."));
  stop_supervisor();
}

TEST_F(SupervisorTest, UpContinuesWhileANodeIsSlowToStart) {
  start_up_command({"--sites=2", "--replicas=1", "--first-port=0"});
  stop_supervisor();
  // The node blocks when it opens this.
  const std::filesystem::path identity = directory_.get_path() / "data/node-1.0/IDENTITY";
  std::filesystem::remove(identity);
  ASSERT_EQ(::mkfifo(identity.c_str(), S_IRUSR | S_IWUSR), 0);
  start_supervisor({"up", "--gateway-port=0", "--dashboard-port=0"});
  std::this_thread::sleep_for(std::chrono::seconds(60));
  ASSERT_TRUE(
      wait_until([&] { return read_file(output_file_).find("Ready.") != std::string::npos; }));
  EXPECT_THAT(read_file(output_file_), HasSubstr("site 1 is not ready"));
  EXPECT_EQ(run_command({"sql", "--command", "SELECT 1"}).exit_code, 0);
}

TEST_F(SupervisorTest, PausedNodeDoesNotOutliveAKilledSupervisor) {
  start_up_command();
  const pid_t node_pid = read_first_node_pid();
  ::kill(node_pid, SIGSTOP);
  ASSERT_GT(launcher::measure_process(node_pid).resident_bytes, 0U);
  supervisor_->send_signal(SIGKILL);
  EXPECT_TRUE(wait_until([&] { return launcher::measure_process(node_pid).resident_bytes == 0; }));
}

TEST_F(SupervisorTest, NodesOfAHostStartOnlyWithCredentials) {
  launcher::PortAllocator ports;
  write_file(cluster_file_,
             fmt::format("[[sites]]\nreplicas = ['localhost:{}', 'localhost:{}', 'localhost:{}']",
                         ports.allocate_port(), ports.allocate_port(), ports.allocate_port()));
  const CommandResult refusal = run_command({"node", "--node=0.0"});
  EXPECT_EQ(refusal.exit_code, 1);
  EXPECT_THAT(refusal.output, HasSubstr("credentials"));

  EXPECT_EQ(run_command({"credentials", "init"}).exit_code, 0);
  EXPECT_THAT(run_command({"credentials", "issue", "--role=feed"}).output,
              HasSubstr("role-feed.pem"));
  start_supervisor({"node", "--host=LocalHost"});
  EXPECT_TRUE(wait_until([&] { return run_command({"status"}).exit_code == 0; }));
  stop_supervisor();
}

TEST_F(SupervisorTest, InvalidArgumentsNameTheCause) {
  EXPECT_THAT(run_command({"up"}).output, HasSubstr("cluster.toml: No such file or directory"));
  write_file(cluster_file_, "local.sites = 1");
  EXPECT_THAT(run_command({"node", "--node=1.0"}).output, HasSubstr("has no node 1.0"));
  EXPECT_THAT(run_command({"credentials", "issue", "--node=1.0"}).output,
              HasSubstr("has no node 1.0"));
  EXPECT_THAT(run_command({"node", "--node=1"}).output, HasSubstr("expected SITE.REPLICA"));
  EXPECT_THAT(run_command({"node", "--host=other"}).output, HasSubstr("has the host \"other\""));
  EXPECT_EQ(run_command({"node"}).exit_code, 2);
}

}  // namespace
}  // namespace firmdb::test_support
