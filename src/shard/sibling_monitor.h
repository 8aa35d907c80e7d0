// Finds what clients need to select a home among the shards of this site: that a sibling has
// failed, which an idle client would notice only after two Hello intervals, or that this shard
// would refuse them.
#pragma once

#include "program/shard_map.h"
#include "protocol/home_report.h"
#include "site/site_router.h"

namespace firmdb::shard {

/// For a leader. Returns nullopt if its shard has no sibling, or refuses nothing.
inline std::optional<protocol::Backlog> find_home_report(const site::NodeContext& node,
                                                         const site::SiteRouter& router) {
  if (node.topology.get_shard_count(node.id.site) == 1) {
    return std::nullopt;
  }
  // Without another site, both sides of a cut between two shards would count as isolated.
  const std::vector<ShardId>& contacts = router.get_contacts();
  const bool is_isolated =
      std::ranges::none_of(contacts, [&](ShardId shard) { return router.is_reachable(shard); }) &&
      std::ranges::any_of(contacts, [&](ShardId shard) { return get_site(shard) != node.id.site; });
  const std::uint32_t level = is_isolated ? protocol::kIsolatedLevel : node.policy.admission_level;
  return level > 0
             ? std::optional(protocol::make_home_report(node.id.site, node.id.shard_index, level))
             : std::nullopt;
}

class SiblingMonitor {
 public:
  /// For a leader. Returns true once for each outage of a sibling that outlasts a failover.
  bool detect_outage(const site::NodeContext& node, const site::SiteRouter& router) {
    constexpr Duration kMinOutage = std::chrono::milliseconds(200);
    program::ShardSet failed_shards;
    for (ShardIndex index = 0; index < node.topology.get_shard_count(node.id.site); ++index) {
      failed_shards[index] = index != node.id.shard_index &&
                             router.get_outage(make_shard_id(node.id.site, index)) > kMinOutage;
    }
    return (failed_shards & ~std::exchange(failed_shards_, failed_shards)).any();
  }

 private:
  program::ShardSet failed_shards_;
};

}  // namespace firmdb::shard
