#include "bench/deploy/deployment_plan.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>

#include "bench/driver/test_cluster.h"

namespace firmdb::bench {
namespace {

constexpr std::array kEmulatedFaultKinds{FaultKind::kPartition, FaultKind::kDegradeLink,
                                         FaultKind::kClockStep, FaultKind::kSlowDisk};

/// The result is safe as a file name, and the remote shell cannot take it for an option.
std::string normalize_host(std::string_view text) {
  std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
  if (name.empty() || name.starts_with('-') || name.starts_with('.') ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.:") != std::string::npos) {
    throw std::runtime_error(fmt::format("\"{}\" is not a host name or an IP address", text));
  }
  return name;
}

void validate_layout(const config::ClusterConfig& config, const config::ClusterConfig& expected) {
  if (config.sites.size() != expected.sites.size()) {
    throw std::runtime_error(fmt::format("the workload needs {} sites, but the cluster file has {}",
                                         expected.sites.size(), config.sites.size()));
  }
  const Topology topology = config::derive_topology(config);
  const Topology expected_topology = config::derive_topology(expected);
  for (const ShardId shard : topology.list_shards()) {
    if (topology[shard].replica_locations != expected_topology[shard].replica_locations) {
      throw std::runtime_error(
          fmt::format("the workload needs the replicas of site {} at the locations [{}], but the "
                      "cluster file has [{}]",
                      get_site(shard), fmt::join(expected_topology[shard].replica_locations, ", "),
                      fmt::join(topology[shard].replica_locations, ", ")));
    }
  }
}

void assign_addresses(config::ClusterConfig& config, const LayoutOptions& options) {
  const std::vector<NodeId> nodes = config.list_nodes();
  const std::size_t host_count = options.node_hosts.size();
  if (host_count != nodes.size() && host_count > config.sites.size()) {
    throw std::runtime_error(fmt::format(
        "--hosts has {} hosts; expected {}, one for each node, or at most {}, one for each site",
        host_count, nodes.size(), config.sites.size()));
  }
  std::map<std::string, std::uint16_t> next_ports;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    config::ReplicaConfig& replica = config.get_replica(nodes[index]);
    const std::string host = normalize_host(
        options.node_hosts[host_count == nodes.size() ? index : replica.location % host_count]);
    replica.address = {host, next_ports.try_emplace(host, options.first_port).first->second++};
  }
}

NetworkModel subtract_round_trip(NetworkModel network, double lan_rtt_ms) {
  for (std::vector<double>& row : network.rtt_ms) {
    for (double& rtt_ms : row) {
      rtt_ms = std::max(0.0, rtt_ms - lan_rtt_ms);
    }
  }
  network.local_rtt_ms = std::max(0.0, network.local_rtt_ms - lan_rtt_ms);
  return network;
}

}  // namespace

config::ClusterConfig plan_cluster(const Workload& workload, const LayoutOptions& options) {
  if (options.cluster_file.empty() && options.node_hosts.empty()) {
    throw std::runtime_error("--cluster or --hosts is required");
  }
  const config::ClusterConfig defaults = make_workload_config(workload);
  config::ClusterConfig config{.sites = defaults.sites};
  if (!options.cluster_file.empty()) {
    config = config::load_cluster_config(options.cluster_file);
    config.credentials_directory = defaults.credentials_directory;
    config.data_directory = defaults.data_directory;
    validate_layout(config, defaults);
  }
  if (!options.node_hosts.empty()) {
    assign_addresses(config, options);
  }
  // A site's neighbors must be those that the workload's transactions use.
  if (absl::c_all_of(config.sites, [](const auto& site) { return site.rtt_ms.empty(); })) {
    for (std::size_t site = 0; site < config.sites.size(); ++site) {
      config.sites[site].rtt_ms = workload.network.rtt_ms[site];
    }
  }
  if (options.emulates_network) {
    config.network = subtract_round_trip(workload.network, options.lan_rtt_ms);
  }
  for (const Fault& fault : workload.faults) {
    if (!config.network && absl::c_linear_search(kEmulatedFaultKinds, fault.kind)) {
      throw std::runtime_error(fmt::format(
          "the fault kind \"{}\" cannot be injected on real hosts without --emulate-network",
          kFaultKindNames[static_cast<std::size_t>(fault.kind)]));
    }
  }
  return config;
}

std::vector<HostPlan> plan_hosts(const config::ClusterConfig& config,
                                 const LayoutOptions& options) {
  std::vector<HostPlan> hosts;
  const auto add_host = [&](std::string_view text) -> HostPlan& {
    const std::string name = normalize_host(text);
    const auto host = std::ranges::find(hosts, name, &HostPlan::name);
    return host != hosts.end() ? *host : hosts.emplace_back(HostPlan{name});
  };
  for (const NodeId node : config.list_nodes()) {
    add_host(config.get_replica(node).address.host);
  }
  const std::vector<std::string>& generators = options.generator_hosts;
  for (std::size_t site = 0; site < config.sites.size(); ++site) {
    add_host(generators.empty() ? config.sites[site].shards.front().front().address.host
                                : generators[site % generators.size()])
        .generated_sites.push_back(static_cast<SiteId>(site));
  }
  return hosts;
}

}  // namespace firmdb::bench
