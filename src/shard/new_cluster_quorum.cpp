#include "shard/new_cluster_quorum.h"

#include <fmt/format.h>

#include "shard/predecessor_check.h"

namespace firmdb::shard {

// The router accepts a heartbeat only if the two shards know no different incarnations of site 0.
bool NewClusterQuorum::is_collecting() const {
  return context_.state.catalog.get_version() == 0 &&
         context_.state.incarnations.get_incarnation(get_first_shard(0)) != 0;
}

std::vector<SiteId> NewClusterQuorum::list_joined_sites() const {
  if (!is_collecting()) [[likely]] {
    return {};
  }
  absl::btree_set<SiteId> sites = reported_sites_;
  sites.insert(context_.get_site());
  return {sites.begin(), std::next(sites.begin(), static_cast<std::ptrdiff_t>(
                                                      std::min(sites.size(), get_quorum_size())))};
}

void NewClusterQuorum::add_joined_sites(std::span<const SiteId> sites) {
  if (!sites.empty() && is_collecting()) [[unlikely]] {
    reported_sites_.insert(sites.begin(), sites.end());
  }
}

// Invariant: empty sites that a recovery can replace without --force-minority accept no definition,
// because they are fewer than half of the sites.
std::optional<Error> NewClusterQuorum::find_refusal() const {
  for (const ShardId shard : context_.node.topology.list_site_shards(context_.get_site())) {
    if (context_.state.incarnations.get_incarnation(shard) == 0) {
      return Error{Reason::kSiteUnreachable,
                   fmt::format("the definitions were not applied: a cluster's first ones need all "
                               "shards of site {}, and shard {} has not answered. Start it, or run "
                               "`firmdb site recover` if this shard has lost its disks",
                               context_.get_site(), shard)};
    }
  }
  absl::btree_set<SiteId> sites = list_agreeing_sites(context_.state);
  sites.insert(reported_sites_.begin(), reported_sites_.end());
  if (sites.size() >= get_quorum_size()) {
    return std::nullopt;
  }
  return Error{Reason::kSiteUnreachable,
               fmt::format("the definitions were not applied: a cluster's first ones need {} of "
                           "its {} sites, and site {} "
                           "has heard of {}, including itself. Start the others, or run `firmdb "
                           "site recover` if this site has lost its disks",
                           get_quorum_size(), context_.node.get_site_count(), context_.get_site(),
                           sites.size())};
}

ClusterVersion NewClusterQuorum::select_version() const {
  const site::NodeContext& node = context_.node;
  ClusterVersion version = node.new_cluster_version;
  for (const ShardId shard : node.topology.list_shards()) {
    for (const ReplicaIndex replica : node.topology[shard].get_replicas()) {
      if (const std::optional<SessionVersion> session =
              node.network.get_session_version(to_peer_id(make_node_id(shard, replica)))) {
        version = std::min(version, session->peer_max_version);
      }
    }
  }
  return version;
}

}  // namespace firmdb::shard
