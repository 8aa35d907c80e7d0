#pragma once

#include "program/write_set.h"
#include "site/leader_port.h"

namespace firmdb::txn {

/// Returns the shard that should run a transaction which `node` triggers for `site`. `participants`
/// are the parent's: one of those logs the child with its vote, and so needs no handoff. Otherwise
/// each source always uses the same shard, and different sources use different ones.
inline ShardId select_child_shard(const site::NodeContext& node, SiteId site,
                                  std::span<const program::WriteSet::Part> participants) {
  if (site == node.id.site) [[likely]] {
    return node.id.get_shard();
  }
  for (const program::WriteSet::Part& part : participants) {
    if (get_site(part.shard) == site) {
      return part.shard;
    }
  }
  const unsigned shard_count = std::max<unsigned>(node.topology.get_shard_count(site), 1);
  return make_shard_id(site,
                       static_cast<ShardIndex>((node.id.site + node.id.shard_index) % shard_count));
}

/// Returns `shard` of another site, or else a sibling that admits `criticality` if `shard` does
/// not.
inline ShardId avoid_overloaded_shard(const site::LeaderPort& port, ShardId shard,
                                      Criticality criticality) {
  const site::SiteRouter& router = port.router;
  const SiteId site = get_site(shard);
  if (site == port.get_site() || !router.is_reachable(shard) ||
      criticality >= router.get_admission_level(shard)) [[likely]] {
    return shard;
  }
  const unsigned shard_count = port.node.topology.get_shard_count(site);
  for (unsigned offset = 1; offset < shard_count; ++offset) {
    const ShardId sibling = make_shard_id(
        site, static_cast<ShardIndex>((get_shard_index(shard) + offset) % shard_count));
    if (router.is_reachable(sibling) && criticality >= router.get_admission_level(sibling)) {
      return sibling;
    }
  }
  return shard;
}

}  // namespace firmdb::txn
