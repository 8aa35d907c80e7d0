// `firmdb up`: runs a whole cluster on this machine.
#include <fmt/format.h>

#include <cstdio>
#include <fstream>
#include <list>
#include <thread>

#include "cli/commands.h"
#include "cli/connection_hints.h"
#include "cli/options.h"
#include "cli/supervisor.h"
#include "dashboard/http_server.h"
#include "gateway/gateway.h"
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
  /// Returns a line of the connection instructions.
  std::string (*format_hint)(const config::ClusterConfig&, const config::Address&) = nullptr;
  std::unique_ptr<launcher::ChildProcess> process;
};

/// The options that were given; the others have the defaults of config::LocalLayout.
struct LayoutOptions {
  std::optional<SiteId> site_count;
  std::optional<unsigned> replica_count;
  std::optional<std::uint16_t> first_port;
  std::optional<std::string> shard_counts;
  bool has_control_site = false;

  bool operator==(const LayoutOptions&) const = default;
};

struct UpArguments {
  std::filesystem::path cluster_file;
  LayoutOptions layout;
  std::list<Service> services;
};

std::string format_gateway_hint(const config::ClusterConfig& config,
                                const config::Address& address) {
  return "PostgreSQL  " + format_psql_command(config, address);
}

std::string format_dashboard_hint(const config::ClusterConfig& /*config*/,
                                  const config::Address& address) {
  return fmt::format("Dashboard   http://{}/", config::format_address(address));
}

bool matches_layout(const config::ClusterConfig& config, const LayoutOptions& layout) {
  const auto has_replica_count = [&](ShardId shard) {
    return config.sites[get_site(shard)].is_control ||
           config.get_replicas(shard).size() == layout.replica_count;
  };
  const auto has_shard_counts = [&](const std::string& text) {
    return std::ranges::equal(
        config::parse_shard_counts(text, static_cast<SiteId>(config.sites.size())), config.sites,
        {}, {}, [](const config::SiteConfig& site) { return site.shards.size(); });
  };
  const bool has_control_site = config.sites.back().is_control;
  return (!layout.site_count ||
          layout.site_count == config.sites.size() - (has_control_site ? 1 : 0)) &&
         (!layout.has_control_site || has_control_site) &&
         (!layout.replica_count || std::ranges::all_of(config.list_shards(), has_replica_count)) &&
         (!layout.shard_counts || has_shard_counts(*layout.shard_counts)) &&
         (layout.first_port.value_or(0) == 0 ||
          layout.first_port == config.get_replica(config.list_nodes().front()).address.port);
}

/// Returns the configuration to write, or nullopt to use the existing cluster file.
std::optional<config::ClusterConfig> make_new_config(const UpArguments& arguments) {
  const LayoutOptions& layout = arguments.layout;
  if (!std::filesystem::exists(arguments.cluster_file) &&
      (layout != LayoutOptions() || arguments.cluster_file == kDefaultClusterFile)) {
    const config::LocalLayout defaults;
    const SiteId site_count = layout.site_count.value_or(defaults.site_count);
    config::ClusterConfig config = config::make_local_config(
        {.site_count = site_count,
         .replica_count =
             static_cast<ReplicaIndex>(layout.replica_count.value_or(defaults.replica_count)),
         .first_port = layout.first_port.value_or(defaults.first_port),
         .shard_counts = config::parse_shard_counts(layout.shard_counts.value_or(""), site_count)});
    if (layout.has_control_site) {
      if (site_count < 3) {
        throw CLI::ValidationError("--control-site",
                                   fmt::format("requires at least 3 sites, not {}", site_count));
      }
      config::append_control_site(config);
    }
    return config;
  }
  if (!matches_layout(config::load_cluster_config(arguments.cluster_file), layout)) {
    throw std::runtime_error(fmt::format(
        "{} exists and differs from --sites, --shards, --replicas, --control-site or --first-port; "
        "omit them to start that cluster, or create another with --cluster DIRECTORY/cluster.toml",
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
      report_event(fmt::format("the {} {}", service.name, service.process->describe_exit()));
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
  try {
    cluster.wait_until_ready();
  } catch (const launcher::ReadinessTimeout& timeout) {
    // A replica may need longer to catch up, and the others serve meanwhile.
    report_event(fmt::format("continuing, although {}", timeout.what()));
  }

  fmt::print("  SQL         firmdb sql{0}\n  Health      firmdb status{0}\n",
             format_cluster_option(arguments.cluster_file));
  for (Service& service : arguments.services) {
    if (service.port == 0) {
      continue;
    }
    if (start_service(service, cluster)) {
      fmt::print("  {}\n", service.format_hint(cluster.get_config(), {.port = service.port}));
    } else {
      fmt::print("  The {} is not listening on port {}; see its log\n", service.name, service.port);
    }
  }
  fmt::print("  Logs        {}\nReady. Ctrl-C stops the cluster and keeps its data.\n",
             cluster.get_log_directory().string());
  std::fflush(stdout);
  supervise_nodes(cluster.get_processes(), nodes,
                  {cluster.get_cluster_file(), cluster.get_config()}, std::nullopt,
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

}  // namespace

void add_up_command(CLI::App& app) {
  const auto arguments = std::make_shared<UpArguments>();
  CLI::App& command = *app.add_subcommand("up", "Run a whole cluster on this machine");
  command.footer(
      "Creates the default cluster file if it is missing, and any missing credentials. Restarts a\n"
      "node that exits. Running it again continues with the same data.");
  add_cluster_option(command, arguments->cluster_file);
  add_service(command, *arguments, {"gateway", gateway::kDefaultPort, format_gateway_hint});
  add_service(command, *arguments,
              {"dashboard", dashboard::HttpOptions().port, format_dashboard_hint});

  CLI::App& layout = *command.add_option_group("New cluster", "These create the cluster file");
  const config::LocalLayout defaults;
  layout.add_option("--sites", arguments->layout.site_count, "Number of sites")
      ->check(CLI::Range(1, 1000))
      ->default_str(std::to_string(defaults.site_count));
  layout.add_option("--shards", arguments->layout.shard_counts, "Sites with several shards")
      ->type_name("SITE=COUNT,...");
  layout.add_flag("--control-site", arguments->layout.has_control_site,
                  "Add a site that orders DDL, with a replica at each of the first three");
  layout.add_option("--replicas", arguments->layout.replica_count, "Replicas of each shard")
      ->check(CLI::IsMember({1, 3, 5}))
      ->default_str(std::to_string(defaults.replica_count));
  layout
      .add_option("--first-port", arguments->layout.first_port,
                  "First UDP port of the nodes; 0 chooses free ports")
      ->check(CLI::Range(0, 60'000))
      ->default_str(std::to_string(defaults.first_port));
  command.callback([arguments] { run_up_command(*arguments); });
}

}  // namespace firmdb::cli
