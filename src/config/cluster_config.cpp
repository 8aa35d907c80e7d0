#include "config/cluster_config.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cmath>

#include "base/assert.h"
#include "config/neighbor_graph.h"

namespace firmdb::config {
namespace {

constexpr std::size_t kMaxFullMeshSiteCount = 16;
constexpr std::size_t kDefaultNeighborCount = 12;

std::optional<std::string> find_forbidden_replica_change(const ClusterConfig& current,
                                                         const ClusterConfig& next, ShardId shard) {
  const ReplicaSet replicas = current.get_replicas(shard);
  const ReplicaSet next_replicas = next.get_replicas(shard);
  if (replicas != next_replicas && std::min(replicas.size(), next_replicas.size()) == 1) {
    return fmt::format(
        "the replica count of site {} cannot change from {} to {}: a sole replica is permanent",
        shard, replicas.size(), next_replicas.size());
  }
  for (const ReplicaIndex replica : replicas) {
    const Address& address = current.get_replica(make_node_id(shard, replica)).address;
    for (const ReplicaIndex other : next_replicas - make_replica_set({replica})) {
      if (!next_replicas.includes(replicas) &&
          next.get_replica(make_node_id(shard, other)).address == address) {
        return fmt::format(
            R"(the address {} cannot pass from node {} to {}: write "{}" in place of a removed replica)",
            format_address(address), format_node(make_node_id(shard, replica)),
            format_node(make_node_id(shard, other)), kRemovedReplica);
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<ShardId> ClusterConfig::list_shards() const {
  std::vector<ShardId> shards;
  for (std::size_t site = 0; site < sites.size(); ++site) {
    for (std::size_t index = 0; index < sites[site].shards.size(); ++index) {
      shards.push_back(make_shard_id(static_cast<SiteId>(site), static_cast<ShardIndex>(index)));
    }
  }
  return shards;
}

std::vector<NodeId> ClusterConfig::list_nodes() const {
  std::vector<NodeId> nodes;
  for (const ShardId shard : list_shards()) {
    for (const ReplicaIndex replica : get_replicas(shard)) {
      nodes.push_back(make_node_id(shard, replica));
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
  return get_replicas(node.get_shard()).contains(node.replica);
}

const ReplicaConfig& ClusterConfig::get_replica(NodeId node) const {
  FIRMDB_ASSERT(has_node(node));
  return sites[node.site].shards[node.shard_index][node.replica];
}

ReplicaConfig& ClusterConfig::get_replica(NodeId node) {
  FIRMDB_ASSERT(has_node(node));
  return sites[node.site].shards[node.shard_index][node.replica];
}

ReplicaSet ClusterConfig::get_replicas(ShardId shard) const {
  const SiteId site = get_site(shard);
  if (site >= sites.size() || get_shard_index(shard) >= sites[site].shards.size()) {
    return {};
  }
  ReplicaSet replicas;
  ReplicaIndex index = 0;
  for (const ReplicaConfig& replica : sites[site].shards[get_shard_index(shard)]) {
    replicas.assign(index++, !replica.is_removed);
  }
  return replicas;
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
    config.sites[site].shards.resize(layout.get_shard_count(site));
    for (ShardConfig& replicas : config.sites[site].shards) {
      for (ReplicaIndex index = 0; index < layout.replica_count; ++index) {
        ReplicaConfig& replica = replicas.emplace_back();
        replica.address.port = layout.first_port == 0 ? 0 : next_port++;
        replica.location = is_spread && index > 0 ? nearest_sites[index - 1] : site;
      }
    }
  }
  return config;
}

void append_control_site(ClusterConfig& config) {
  constexpr SiteId kCenterCount = 3;
  FIRMDB_ASSERT(config.sites.size() >= kCenterCount && !config.network);
  std::uint16_t port = config.get_replica(config.list_nodes().back()).address.port;
  ShardConfig replicas;
  for (SiteId location = 0; location < kCenterCount; ++location) {
    port += port == 0 ? 0 : 1;
    replicas.push_back({.address = {.port = port}, .location = location});
  }
  config.sites.push_back({.shards = {std::move(replicas)}, .is_control = true});
}

std::vector<ShardIndex> parse_shard_counts(std::string_view text, SiteId site_count) {
  std::vector<ShardIndex> shard_counts(site_count, 1);
  const std::vector<std::string> items = absl::StrSplit(std::string(text), ',', absl::SkipEmpty());
  for (const std::string& item : items) {
    const std::vector<std::string> fields = absl::StrSplit(item, '=');
    unsigned site = 0;
    unsigned count = 0;
    if (fields.size() != 2 || !absl::SimpleAtoi(fields[0], &site) ||
        !absl::SimpleAtoi(fields[1], &count) || site >= site_count || count < 1 ||
        count > kMaxShardCount) {
      throw ConfigError(
          fmt::format(R"(expected SITE=COUNT with a site below {} and 1 to {} shards, not "{}")",
                      site_count, kMaxShardCount, item));
    }
    shard_counts[site] = static_cast<ShardIndex>(count);
  }
  return shard_counts;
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
  std::vector<std::vector<SiteId>> neighbors;
  for (const SiteConfig& site : config.sites) {
    std::vector<SiteId> sites = site.neighbors;
    if (sites.empty()) {
      sites = list_nearest_sites(config, static_cast<SiteId>(neighbors.size()));
      if (config.sites.size() > kMaxFullMeshSiteCount) {
        sites.resize(kDefaultNeighborCount);
      }
    }
    neighbors.push_back(std::move(sites));
  }
  connect_neighbor_graph(neighbors);
  Topology topology;
  for (const ShardId shard : config.list_shards()) {
    topology.extend_to(shard);
    std::vector<SiteId>& locations = topology[shard].replica_locations;
    for (const ReplicaConfig& replica :
         config.sites[get_site(shard)].shards[get_shard_index(shard)]) {
      locations.push_back(replica.location);
    }
    topology[shard].removed_replicas =
        make_replica_range(locations.size()) - config.get_replicas(shard);
    topology[shard].is_control = config.sites[get_site(shard)].is_control;
  }
  add_neighbors(topology, neighbors);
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
    const std::size_t current_count = current.sites[site].shards.size();
    const std::size_t next_count = next.sites[site].shards.size();
    if (next_count != current_count) {
      return fmt::format("the shard count of site {} cannot change from {} to {}", site,
                         current_count, next_count);
    }
  }
  for (const ShardId shard : current.list_shards()) {
    if (auto reason = find_forbidden_replica_change(current, next, shard)) {
      return reason;
    }
  }
  return std::nullopt;
}

std::string format_address(const Address& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host, address.port)
                 : fmt::format("{}:{}", address.host, address.port);
}

std::string format_node(NodeId node) {
  return fmt::format("{}.{}", node.get_shard(), node.replica);
}

std::optional<NodeId> parse_node(std::string_view text) {
  const std::size_t separator = text.find('.');
  const std::optional<ShardId> shard = parse_shard(text.substr(0, separator));
  unsigned replica = 0;
  if (separator == std::string_view::npos || !shard ||
      !absl::SimpleAtoi(std::string(text.substr(separator + 1)), &replica) ||
      replica >= kMaxReplicaCount) {
    return std::nullopt;
  }
  return make_node_id(*shard, static_cast<ReplicaIndex>(replica));
}

}  // namespace firmdb::config
