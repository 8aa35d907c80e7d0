#include "config/cluster_config.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cmath>

#include "base/assert.h"
#include "config/neighbor_graph.h"

namespace firmdb::config {
namespace {

constexpr std::size_t kMaxFullMeshSiteCount = 16;
constexpr std::size_t kDefaultNeighborCount = 12;

}  // namespace

std::vector<NodeId> ClusterConfig::list_nodes() const {
  std::vector<NodeId> nodes;
  for (std::size_t site = 0; site < sites.size(); ++site) {
    for (std::size_t replica = 0; replica < sites[site].replicas.size(); ++replica) {
      nodes.push_back({static_cast<SiteId>(site), static_cast<ReplicaIndex>(replica)});
    }
  }
  return nodes;
}

std::vector<NodeId> ClusterConfig::list_host_nodes(std::string_view host) const {
  std::vector<NodeId> nodes = list_nodes();
  std::erase_if(nodes, [&](NodeId node) { return get_replica(node).address.host != host; });
  return nodes;
}

bool ClusterConfig::has_node(NodeId node) const {
  return node.site < sites.size() && node.replica < sites[node.site].replicas.size();
}

const ReplicaConfig& ClusterConfig::get_replica(NodeId node) const {
  FIRMDB_ASSERT(has_node(node));
  return sites[node.site].replicas[node.replica];
}

std::filesystem::path ClusterConfig::get_node_directory(NodeId node) const {
  return data_directory / ("node-" + format_node(node));
}

std::filesystem::path ClusterConfig::get_emulation_file() const {
  return network ? data_directory / "emulation" : std::filesystem::path();
}

ClusterConfig make_local_config(const LocalLayout& layout, std::optional<NetworkModel> network) {
  const bool is_spread = layout.placement == Placement::kNearestSites;
  FIRMDB_ASSERT(!is_spread || layout.site_count >= layout.replica_count);
  FIRMDB_ASSERT(!network || network->rtt_ms.size() == layout.site_count);
  ClusterConfig config;
  config.network = std::move(network);
  config.sites.resize(layout.site_count);
  std::uint16_t next_port = layout.first_port;
  for (SiteId site = 0; site < layout.site_count; ++site) {
    const auto nearest_sites = is_spread ? list_nearest_sites(config, site) : std::vector<SiteId>();
    for (ReplicaIndex index = 0; index < layout.replica_count; ++index) {
      ReplicaConfig& replica = config.sites[site].replicas.emplace_back();
      replica.address.port = layout.first_port == 0 ? 0 : next_port++;
      replica.location = is_spread && index > 0 ? nearest_sites[index - 1] : site;
    }
  }
  return config;
}

std::vector<SiteId> list_nearest_sites(const ClusterConfig& config, SiteId origin) {
  std::vector<double> distances = config.sites[origin].rtt_ms;
  if (distances.empty() && config.network) {
    distances = config.network->rtt_ms[origin];
  }
  // A site beyond the end of the origin's list supplies its own round trip, if it has one, so that
  // adding a site does not require editing every other.
  for (std::size_t site = distances.size(); site < config.sites.size(); ++site) {
    const std::vector<double>& reverse = config.sites[site].rtt_ms;
    const double index_distance = std::abs(static_cast<double>(site) - origin);
    distances.push_back(origin < reverse.size() ? reverse[origin]
                                                : kMaxRoundTripMs + index_distance);
  }
  return sort_sites_by_round_trip(distances, origin);
}

Topology derive_topology(const ClusterConfig& config) {
  Topology topology;
  for (const SiteConfig& site : config.sites) {
    ShardTopology entry;
    for (const ReplicaConfig& replica : site.replicas) {
      entry.replica_locations.push_back(replica.location);
    }
    std::vector<SiteId> neighbors = site.neighbors;
    if (neighbors.empty()) {
      neighbors = list_nearest_sites(config, static_cast<SiteId>(topology.size()));
      if (config.sites.size() > kMaxFullMeshSiteCount) {
        neighbors.resize(kDefaultNeighborCount);
      }
    }
    std::ranges::transform(neighbors, std::back_inserter(entry.neighbors), get_first_shard);
    topology.push_back(std::move(entry));
  }
  connect_neighbor_graph(topology);
  return topology;
}

std::optional<std::string> find_forbidden_change(const ClusterConfig& current,
                                                 const ClusterConfig& next) {
  if (next.name != current.name) {
    return fmt::format("name cannot change from {} to {}", current.name, next.name);
  }
  if (next.sites.size() < current.sites.size()) {
    return fmt::format("the site count cannot decrease from {} to {}", current.sites.size(),
                       next.sites.size());
  }
  for (std::size_t site = 0; site < current.sites.size(); ++site) {
    const std::size_t current_count = current.sites[site].replicas.size();
    const std::size_t next_count = next.sites[site].replicas.size();
    if (next_count != current_count) {
      return fmt::format("the replica count of site {} cannot change from {} to {}", site,
                         current_count, next_count);
    }
  }
  return std::nullopt;
}

std::string format_address(const Address& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host, address.port)
                 : fmt::format("{}:{}", address.host, address.port);
}

std::string format_node(NodeId node) { return fmt::format("{}.{}", node.site, node.replica); }

std::optional<NodeId> parse_node(std::string_view text) {
  const std::size_t separator = text.find('.');
  unsigned site = 0;
  unsigned replica = 0;
  if (separator == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(0, separator)), &site) ||
      !absl::SimpleAtoi(std::string(text.substr(separator + 1)), &replica) ||
      site >= kMaxSiteCount || replica >= kMaxReplicaCount) {
    return std::nullopt;
  }
  return NodeId{static_cast<SiteId>(site), static_cast<ReplicaIndex>(replica)};
}

}  // namespace firmdb::config
