#include "sim/runtime/cluster.h"

#include <algorithm>
#include <numeric>

namespace firmdb::sim {
namespace {

Topology make_topology(const ClusterOptions& options) {
  Topology topology;
  std::vector<std::vector<SiteId>> neighbors;
  for (SiteId site = 0; site < options.site_count; ++site) {
    std::vector<SiteId> sites(options.site_count);
    std::iota(sites.begin(), sites.end(), SiteId{0});
    std::ranges::sort(sites, {}, [&](SiteId other) {
      return std::tuple(other != site, options.links.get_round_trip(site, other), other);
    });
    ShardTopology shard;
    for (ReplicaIndex replica = 0; replica < options.replica_count + options.spare_count;
         ++replica) {
      shard.removed_replicas.assign(replica, replica >= options.replica_count);
      shard.replica_locations.push_back(
          options.placement == Placement::kSameSite ? site : sites[replica % sites.size()]);
    }
    if (options.has_control_site && site + 1 == options.site_count) {
      shard.is_control = true;
      std::iota(shard.replica_locations.begin(), shard.replica_locations.end(), SiteId{0});
    }
    topology.emplace_back(site < options.shard_counts.size() ? options.shard_counts[site] : 1U,
                          shard);
    sites.resize(std::min(sites.size(), options.neighbor_count + 1));
    neighbors.emplace_back(sites.begin() + 1, sites.end());
  }
  add_neighbors(topology, neighbors);
  return topology;
}

}  // namespace

Cluster::Cluster(const ClusterOptions& options)
    : options_(options), world_(options.seed, options.links, options.is_tracing) {
  world_.topology = make_topology(options);
  for (const ShardId shard : world_.topology.list_shards()) {
    first_node_indexes_.extend_to(shard, nodes_.size());
    for (ReplicaIndex replica = 0; replica < options.replica_count + options.spare_count;
         ++replica) {
      const shard::ShardOptions shard_options{
          .node = make_node_id(shard, replica),
          .engine = options.engine,
          .replication = options.replication,
          .hello_interval_per_client = options.hello_interval_per_client};
      nodes_.emplace_back(world_, shard_options, options.sync_delay);
    }
  }
  for (Node& node : nodes_) {
    node.get_process().step_wall_clock(
        world_.random.draw_duration(-options.max_clock_offset, options.max_clock_offset));
    node.install_binary(options.next_version_ratio > 0 &&
                        world_.random.draw_boolean(options.next_version_ratio));
    node.start();
  }
}

ClientProcess& Cluster::add_client(SiteId home, std::string role) {
  return clients_.emplace_back(world_, home, std::move(role));
}

Node* Cluster::find_leader(SiteId site, ShardIndex shard_index) {
  Node* leader = nullptr;
  const auto get_applied_index = [](const Node* node) {
    return node->get_shard().get_status().applied_index;
  };
  for (Node* node : list_replicas(site, shard_index)) {
    if (node->is_running_leader() &&
        (leader == nullptr || get_applied_index(node) > get_applied_index(leader))) {
      leader = node;
    }
  }
  return leader;
}

void Cluster::set_replicas(ShardId shard, ReplicaSet replicas) {
  ShardTopology& topology = world_.topology[shard];
  const ReplicaSet previous = topology.get_replicas();
  topology.removed_replicas = make_replica_range(topology.replica_locations.size()) - replicas;
  for (const ReplicaIndex replica : previous - replicas) {
    get_node(make_node_id(shard, replica)).crash();
  }
  for (Node& node : nodes_) {
    node.get_process().post_event(
        [this, &node](Actor&, Instant) { node.get_shard().update_topology(world_.topology); });
  }
  for (ClientProcess& client : clients_) {
    client.invoke(&client::ClientCore::update_replicas, world_.topology);
  }
  for (const ReplicaIndex replica : replicas - previous) {
    get_node(make_node_id(shard, replica)).start();
  }
}

std::vector<Node*> Cluster::list_replicas(SiteId site, ShardIndex shard_index) {
  std::vector<Node*> replicas;
  for (const ReplicaIndex replica :
       world_.topology[make_shard_id(site, shard_index)].get_replicas()) {
    replicas.push_back(&get_node({site, replica, shard_index}));
  }
  return replicas;
}

std::vector<Node*> Cluster::list_nodes_at(SiteId location) {
  std::vector<Node*> nodes;
  for (Node& node : nodes_) {
    if (node.get_location() == location && node.is_listed()) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

Counters Cluster::collect_counters() const {
  Counters counters;
  for (const Node& node : nodes_) {
    node.add_counters(counters);
  }
  return counters;
}

}  // namespace firmdb::sim
