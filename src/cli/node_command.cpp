// `firmdb node`: runs one node, or all nodes of one host.
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sched.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/supervisor.h"
#include "config/cluster_config.h"
#include "server/control_signals.h"
#include "server/node.h"

namespace firmdb::cli {
namespace {

struct NodeArguments {
  std::filesystem::path cluster_file;
  std::optional<NodeId> node;
  std::string host;
  server::NodeSettings settings;
};

void run_host_nodes(const std::filesystem::path& cluster_file, const std::string& host) {
  const config::ClusterConfig config = config::load_cluster_config(cluster_file);
  const std::vector<NodeId> nodes = config.list_host_nodes(host);
  if (nodes.empty()) {
    throw std::runtime_error(fmt::format(
        "no replica in {} has the host \"{}\"; the first has \"{}\"", cluster_file.string(), host,
        config.get_replica(config.list_nodes().front()).address.host));
  }
  server::block_control_signals();
  launcher::NodeProcesses processes({.cluster_file = cluster_file}, config, nodes);
  for (const NodeId node : nodes) {
    processes.start_node(node);
  }
  supervise_nodes(processes, nodes, {cluster_file, config}, host);
}

void run_node_command(const NodeArguments& arguments) {
  if (!arguments.node) {
    run_host_nodes(arguments.cluster_file, absl::AsciiStrToLower(arguments.host));
  } else if (const int exit_code =
                 server::run_node(arguments.cluster_file, *arguments.node, arguments.settings)) {
    throw CLI::RuntimeError(exit_code);
  }
}

}  // namespace

void add_node_command(CLI::App& app) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = *app.add_subcommand("node", "Run one node, or all nodes of one host");
  command.footer(
      "Logs JSON lines to standard error. SIGTERM hands over leadership and exits. SIGHUP, or a\n"
      "change of the cluster file, reloads addresses, replicas and added sites.");
  add_cluster_option(command, arguments->cluster_file);
  CLI::App& selection = *command.add_option_group("Nodes")->require_option(1);
  CLI::Option* const node = add_node_option(selection, arguments->node, "Run this node");
  selection.add_option("--host", arguments->host,
                       "Run and restart a process for each node whose address has this host");
  command
      .add_option_function<unsigned>(
          "--leader-sync-interval-ms",
          [arguments](unsigned interval_ms) {
            arguments->settings.leader_sync_interval = std::chrono::milliseconds(interval_ms);
          },
          "Default of leader_sync_interval_ms, for replicas that share a disk")
      ->check(CLI::Range(0, 60'000))
      ->needs(node);
  const auto add_cpu_option = [&](const std::string& role, std::vector<int>& cpus) {
    command.add_option("--" + role + "-cpus", cpus, "CPUs of a " + role + "'s shard thread")
        ->delimiter(',')
        ->check(CLI::Range(0, CPU_SETSIZE - 1))
        ->needs(node);
  };
  add_cpu_option("leader", arguments->settings.leader_cpus);
  add_cpu_option("follower", arguments->settings.follower_cpus);
  command
      .add_flag("!--no-send-thread", arguments->settings.use_send_thread,
                "Send only from the shard's thread, also while it is busy")
      ->needs(node);
  command
      .add_flag("--shared-cpus", arguments->settings.shares_cpus,
                "The site's replicas compete with other nodes for the same CPUs")
      ->needs(node);
  command
      .add_flag("--clear-rollback", arguments->settings.should_clear_rollback,
                "Serve again although the files say `rolled_back`: only for the site's current "
                "files, with the site that reported it stopped")
      ->needs(node);
  command
      .add_flag("--accept-unverified-files", arguments->settings.accepts_unverified_files,
                "Serve from copied or partly lost files although a neighbor does not answer, and "
                "so cannot report missing commits")
      ->needs(node);
  command
      .add_flag("--new-cluster", arguments->settings.is_new_cluster,
                "For the first start of a majority of the sites, while others still run with the "
                "data of an earlier cluster")
      ->needs(node);
  command
      .add_flag("--added-at-upgrade", arguments->settings.is_added_at_upgrade,
                "For the first start of a new site that was in the cluster file when the other "
                "sites were upgraded from data format 2")
      ->needs(node);
  command.callback([arguments] { run_node_command(*arguments); });
}

}  // namespace firmdb::cli
