// `firmdb up`: runs a whole cluster on this machine.
#include <fmt/format.h>

#include <cstdio>
#include <fstream>
#include <list>
#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/supervisor.h"
#include "launcher/child_process.h"
#include "launcher/local_cluster.h"
#include "server/control_signals.h"

namespace firmdb::cli {
namespace {

constexpr auto kServiceStartTimeout = std::chrono::seconds(30);
constexpr auto kServicePollInterval = std::chrono::milliseconds(10);

/// A subcommand that runs beside the nodes and takes --cluster and --port. Once it accepts
/// connections, it prints a line that starts with "Listening".
struct Service {
  std::string name;
  std::uint16_t port = 0;
  /// A line of the connection instructions, with {0} for the port and {1} for the credentials
  /// directory.
  std::string_view instructions;
  std::unique_ptr<launcher::ChildProcess> process;
};

struct UpArguments {
  std::filesystem::path cluster_file;
  config::LocalLayout layout;
  unsigned replica_count = layout.replica_count;
  bool has_layout_options = false;
  std::list<Service> services;
};

/// Returns the configuration to write, or nullopt to use the existing cluster file.
std::optional<config::ClusterConfig> make_new_config(const UpArguments& arguments) {
  const bool exists = std::filesystem::exists(arguments.cluster_file);
  if (!arguments.has_layout_options && (exists || arguments.cluster_file != kDefaultClusterFile)) {
    return std::nullopt;
  }
  config::LocalLayout layout = arguments.layout;
  layout.replica_count = static_cast<ReplicaIndex>(arguments.replica_count);
  config::ClusterConfig config = config::make_local_config(layout);
  if (!exists) {
    return config;
  }
  const config::ClusterConfig existing = config::load_cluster_config(arguments.cluster_file);
  if (existing.list_nodes() != config.list_nodes() ||
      (layout.first_port != 0 && layout.first_port != existing.get_replica({}).address.port)) {
    throw std::runtime_error(fmt::format(
        "{} exists and differs from --sites, --replicas or --first-port; omit them to start that "
        "cluster, or create another with --cluster DIRECTORY/cluster.toml",
        arguments.cluster_file.string()));
  }
  return std::nullopt;
}

bool has_listening_line(const std::filesystem::path& log_file, std::uintmax_t start_offset) {
  std::ifstream log(log_file);
  log.seekg(static_cast<std::streamoff>(start_offset));
  for (std::string line; std::getline(log, line);) {
    if (line.starts_with("Listening")) {
      return true;
    }
  }
  return false;
}

/// Returns false if the service exits, or does not listen within kServiceStartTimeout.
bool start_service(Service& service, const launcher::LocalCluster& cluster) {
  const std::filesystem::path log_file = cluster.get_log_directory() / (service.name + ".log");
  const std::uintmax_t log_offset = exists(log_file) ? file_size(log_file) : 0;
  service.process = std::make_unique<launcher::ChildProcess>(launcher::ChildOptions{
      .arguments = {service.name, "--cluster", cluster.get_cluster_file(), "--port",
                    std::to_string(service.port)},
      .output_file = log_file,
  });
  const auto deadline = std::chrono::steady_clock::now() + kServiceStartTimeout;
  while (!has_listening_line(log_file, log_offset)) {
    if (service.process->has_exited() || std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(kServicePollInterval);
  }
  return true;
}

void report_service_exits(std::list<Service>& services) {
  for (Service& service : services) {
    if (service.process && service.process->has_exited()) {
      fmt::print(stderr, "firmdb: the {} {}\n", service.name, service.process->describe_exit());
      service.process.reset();
    }
  }
}

void run_up_command(UpArguments& arguments) {
  server::block_control_signals();
  launcher::LocalCluster cluster({arguments.cluster_file, make_new_config(arguments)});
  const std::vector<NodeId> nodes = cluster.get_config().list_nodes();
  fmt::print("Starting {} nodes at {} sites from {}\n", nodes.size(),
             cluster.get_config().sites.size(), arguments.cluster_file.string());
  std::fflush(stdout);
  cluster.start_nodes();
  cluster.wait_until_ready();

  const std::string cluster_option = arguments.cluster_file == kDefaultClusterFile
                                         ? ""
                                         : " --cluster " + arguments.cluster_file.string();
  fmt::print("  SQL         firmdb sql{0}\n  Health      firmdb status{0}\n", cluster_option);
  for (Service& service : arguments.services) {
    if (service.port == 0) {
      continue;
    }
    if (start_service(service, cluster)) {
      fmt::print(fmt::runtime(service.instructions), service.port,
                 cluster.get_config().credentials_directory.string());
    } else {
      fmt::print("  The {} is not listening on port {}; see its log\n", service.name, service.port);
    }
  }
  fmt::print("  Logs        {}\nReady. Ctrl-C stops the cluster and keeps its data.\n",
             cluster.get_log_directory().string());
  std::fflush(stdout);
  supervise_nodes(cluster.get_processes(), nodes,
                  [&] { report_service_exits(arguments.services); });
  fmt::print("Stopped.\n");
}

void add_service(CLI::App& command, UpArguments& arguments, Service service) {
  Service& stored = arguments.services.emplace_back(std::move(service));
  command
      .add_option(fmt::format("--{}-port", stored.name), stored.port,
                  fmt::format("TCP port of the {}; 0 does not start it", stored.name))
      ->capture_default_str();
}

bool has_subcommand(const CLI::App& app, const std::string& name) {
  return !app.get_subcommands([&](const CLI::App* command) { return command->check_name(name); })
              .empty();
}

}  // namespace

void add_up_command(CLI::App& app) {
  const auto arguments = std::make_shared<UpArguments>();
  CLI::App& command = *app.add_subcommand("up", "Run a whole cluster on this machine");
  command.footer(
      "Creates the default cluster file if it is missing, and any missing credentials. Restarts a\n"
      "node that exits. Running it again continues with the same data.");
  add_cluster_option(command, arguments->cluster_file);
  add_service(command, *arguments,
              {"gateway", 5433,
               "  PostgreSQL  PGPASSWORD=$(cat '{1}/admin.password') "
               "psql -h 127.0.0.1 -p {0} -U admin\n"});
  add_service(command, *arguments, {"dashboard", 7380, "  Dashboard   http://127.0.0.1:{}/\n"});

  CLI::App& layout = *command.add_option_group("New cluster", "These create the cluster file");
  layout.option_defaults()->always_capture_default();
  layout.add_option("--sites", arguments->layout.site_count, "Number of sites")
      ->check(CLI::Range(1, 1000));
  layout.add_option("--replicas", arguments->replica_count, "Replicas of each site")
      ->check(CLI::IsMember({1, 3, 5}));
  layout
      .add_option("--first-port", arguments->layout.first_port,
                  "First UDP port of the nodes; 0 chooses free ports")
      ->check(CLI::Range(0, 60'000));
  command.callback([arguments, &app, &layout] {
    arguments->has_layout_options = layout.count_all() > 0;
    arguments->services.remove_if(
        [&](const Service& service) { return !has_subcommand(app, service.name); });
    run_up_command(*arguments);
  });
}

}  // namespace firmdb::cli
