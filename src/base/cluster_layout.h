// Which nodes a cluster file lists. Clients adopt only a file whose layout the nodes have accepted.
#pragma once

#include "base/engine_options.h"

namespace firmdb {

struct ClusterLayout {
  std::uint32_t site_count = 0;
  std::uint64_t digest = 0;

  bool operator==(const ClusterLayout&) const = default;
};

/// Covers the first `site_count` sites.
inline ClusterLayout compute_layout(const Topology& topology, std::uint32_t site_count) {
  constexpr std::uint64_t kMultiplier = 0x9e37'79b9'7f4a'7c15;
  ClusterLayout layout{site_count};
  for (const ShardId shard : topology.list_shards()) {
    if (get_site(shard) < site_count) {
      layout.digest += (to_number(shard) << 8U) + topology[shard].get_replicas().mask;
      layout.digest *= kMultiplier;
    }
  }
  return layout;
}

inline ClusterLayout compute_layout(const Topology& topology) {
  return compute_layout(topology, topology.get_site_count());
}

/// True if `topology` starts with the sites of `layout`, which is always so for an empty one.
inline bool extends_layout(const Topology& topology, const ClusterLayout& layout) {
  return topology.get_site_count() >= layout.site_count &&
         compute_layout(topology, layout.site_count) == layout;
}

}  // namespace firmdb
