// The cluster file (docs/configuration.md). These functions throw ConfigError and share no state.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/engine_options.h"
#include "config/config_error.h"
#include "config/network_config.h"
#include "replication/replica_options.h"

namespace firmdb::config {

inline constexpr std::string_view kLoopbackHost = "127.0.0.1";
/// Stands for a ReplicaConfig with `is_removed` in the cluster file.
inline constexpr std::string_view kRemovedReplica = "removed";

struct Address {
  /// A host name, or an IP address without brackets.
  std::string host{kLoopbackHost};
  std::uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
};

struct ReplicaConfig {
  Address address;
  /// The site at which the process runs.
  SiteId location = 0;
  /// The entry only keeps the indexes of the later ones.
  bool is_removed = false;
};

/// Indexed by ReplicaIndex.
using ShardConfig = std::vector<ReplicaConfig>;

struct SiteConfig {
  /// 1 to kMaxShardCount, indexed by ShardIndex.
  std::vector<ShardConfig> shards;
  /// Nearest first. Empty: derived from the round trips.
  std::vector<SiteId> neighbors;
  /// Expected round trip to each site. Empty: from [network], or else by distance in index.
  std::vector<double> rtt_ms;
  /// See ShardTopology::is_control. At most one site has it.
  bool is_control = false;
};

/// The [process] table. journal/process-tuning.md has the measurements behind the defaults.
struct ProcessOptions {
  Duration time_slice = std::chrono::milliseconds(3);
  std::size_t prefault_heap_bytes = std::size_t{80} << 20U;
  bool pin_leaders = true;
  std::size_t preallocated_log_bytes = std::size_t{56} << 20U;
};

struct ClusterConfig {
  std::string name = "firmdb";
  /// Loading resolves both against the directory of the cluster file.
  std::filesystem::path credentials_directory = "credentials";
  std::filesystem::path data_directory = "data";
  /// Indexed by SiteId.
  std::vector<SiteConfig> sites;
  EngineOptions engine;
  /// Loading copies engine.max_clock_error into it.
  replication::ReplicaOptions replication;
  ProcessOptions process;
  /// If set, nodes and clients emulate this network through get_emulation_file().
  std::optional<NetworkModel> network;

  /// These two are ordered by site, shard index and replica.
  [[nodiscard]] std::vector<ShardId> list_shards() const;
  [[nodiscard]] std::vector<NodeId> list_nodes() const;
  /// Those whose address has `host`.
  [[nodiscard]] std::vector<NodeId> list_host_nodes(std::string_view host) const;
  [[nodiscard]] bool has_node(NodeId node) const;
  /// Requires has_node(node).
  [[nodiscard]] const ReplicaConfig& get_replica(NodeId node) const;
  ReplicaConfig& get_replica(NodeId node);
  /// Empty for an unknown shard.
  [[nodiscard]] ReplicaSet get_replicas(ShardId shard) const;
  [[nodiscard]] std::filesystem::path get_node_directory(NodeId node) const;
  /// The emulation control file, which the launcher creates. Empty unless `network` is set.
  [[nodiscard]] std::filesystem::path get_emulation_file() const;
};

enum class Placement : std::uint8_t { kSameSite, kNearestSites };

/// The [local] table: generated sites on loopback.
struct LocalLayout {
  SiteId site_count = 12;
  ReplicaIndex replica_count = 3;
  /// kNearestSites requires site_count >= replica_count.
  Placement placement = Placement::kSameSite;
  /// Nodes use consecutive ports. 0 makes every port 0, which the launcher replaces by a free one.
  std::uint16_t first_port = 7400;
  /// By site. The sites beyond its end have one shard.
  std::vector<ShardIndex> shard_counts;

  [[nodiscard]] ShardIndex get_shard_count(SiteId site) const {
    return site < shard_counts.size() ? shard_counts[site] : 1;
  }
};

/// Parses "SITE=COUNT,..." into a LocalLayout::shard_counts.
std::vector<ShardIndex> parse_shard_counts(std::string_view text, SiteId site_count);

/// `network`, if set, has layout.site_count sites.
ClusterConfig make_local_config(const LocalLayout& layout,
                                std::optional<NetworkModel> network = std::nullopt);

/// Appends a control site on loopback, with a replica at each of the first three sites, which must
/// exist. Its ports follow the last node's, or are 0 like that one. Requires no `network`.
void append_control_site(ClusterConfig& config);

ClusterConfig load_cluster_config(const std::filesystem::path& path);
/// `path` is used for errors and relative directories only.
ClusterConfig parse_cluster_config(std::string_view text, const std::filesystem::path& path);

/// Lists every site, and omits the tunables that have their default value.
std::string format_cluster_config(const ClusterConfig& config);
/// Replaces the file atomically, so a running node never reads part of it. Throws
/// std::system_error.
void write_cluster_config(const ClusterConfig& config, const std::filesystem::path& path);

/// Returns every other site, nearest first.
std::vector<SiteId> list_nearest_sites(const ClusterConfig& config, SiteId origin);
/// Unless a site lists its neighbors, they are all other sites in a cluster of up to 16 sites, and
/// otherwise the nearest 12. Each of its shards has all of their shards as neighbors.
Topology derive_topology(const ClusterConfig& config);

/// Returns why a running cluster cannot go from `current` to `next`.
std::optional<std::string> find_forbidden_change(const ClusterConfig& current,
                                                 const ClusterConfig& next);

/// "host:port", with brackets around an IPv6 address.
std::string format_address(const Address& address);
/// The format_shard() and the replica, such as "3.1" or "3-2.1".
std::string format_node(NodeId node);
std::optional<NodeId> parse_node(std::string_view text);

}  // namespace firmdb::config
