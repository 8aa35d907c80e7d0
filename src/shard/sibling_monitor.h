// Detects that another shard of this site has failed. An idle client would notice that only after
// two of its Hello intervals, and would meanwhile select that shard as a home.
#pragma once

#include "program/shard_map.h"
#include "site/site_router.h"

namespace firmdb::shard {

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
