// A whole simulated cluster with its clients.
#pragma once

#include <deque>
#include <vector>

#include "sim/runtime/client_process.h"
#include "sim/runtime/node.h"

namespace firmdb::sim {

enum class Placement : std::uint8_t { kSameSite, kNearestSites };

struct ClusterOptions {
  std::uint64_t seed = 1;
  SiteId site_count = 3;
  ReplicaIndex replica_count = 3;
  /// kNearestSites requires site_count >= replica_count.
  Placement placement = Placement::kSameSite;
  /// The number of neighboring sites, if there are that many others.
  std::size_t neighbor_count = 4;
  LinkOptions links;
  Duration sync_delay = 500us;
  /// Each node's wall clock has a fixed offset, uniform within plus or minus this.
  Duration max_clock_offset{};
  EngineOptions engine;
  replication::ReplicaOptions replication;
  bool is_tracing = false;
  Duration hello_interval_per_client = shard::ShardOptions().hello_interval_per_client;
  /// By site. The sites beyond its end have one shard.
  std::vector<ShardIndex> shard_counts;
  /// Further nodes of each shard, which run only while Cluster::set_replicas() lists them.
  ReplicaIndex spare_count = 0;
  /// The probability that a node first starts with the binary of sim/next_version.
  double next_version_ratio = 0;
  /// The last site is a control site, whose replicas are at the sites from 0 on.
  bool has_control_site = false;
};

class Cluster {
 public:
  /// Starts every node on an empty disk.
  explicit Cluster(const ClusterOptions& options);

  /// The client lives as long as the cluster.
  ClientProcess& add_client(SiteId home, std::string role = "admin");

  /// The running leader with the most applied entries, or nullptr.
  Node* find_leader(SiteId site, ShardIndex shard_index = 0);
  Node& get_node(NodeId id) { return nodes_[first_node_indexes_[id.get_shard()] + id.replica]; }
  /// Edits every copy of the cluster file, and starts or stops the nodes that enter or leave it.
  void set_replicas(ShardId shard, ReplicaSet replicas);
  std::vector<Node*> list_replicas(SiteId site, ShardIndex shard_index = 0);
  /// Includes the replicas of other sites' shards.
  std::vector<Node*> list_nodes_at(SiteId location);
  std::deque<Node>& get_nodes() { return nodes_; }

  /// The counter metrics of all nodes. A label's value follows the name after a colon.
  [[nodiscard]] Counters collect_counters() const;

  [[nodiscard]] const ClusterOptions& get_options() const { return options_; }
  [[nodiscard]] SiteId get_site_count() const { return options_.site_count; }
  [[nodiscard]] WallTime get_time() const { return world_.scheduler.get_time(); }
  World& get_world() { return world_; }
  Scheduler& get_scheduler() { return world_.scheduler; }
  Random& get_random() { return world_.random; }
  SiteId draw_site() { return world_.random.draw_integer(0, options_.site_count - 1); }
  [[nodiscard]] ShardIndex get_shard_count(SiteId site) const {
    return world_.topology.get_shard_count(site);
  }
  /// Consumes no random number if `site` has one shard.
  ShardIndex draw_shard_index(SiteId site) {
    return get_shard_count(site) == 1 ? 0
                                      : world_.random.draw_integer(0, get_shard_count(site) - 1);
  }

 private:
  ClusterOptions options_;
  World world_;
  std::deque<Node> nodes_;
  ShardVector<std::size_t> first_node_indexes_;
  std::deque<ClientProcess> clients_;
};

}  // namespace firmdb::sim
