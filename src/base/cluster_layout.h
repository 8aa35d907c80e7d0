// The part of a topology that a running cluster may only extend: each site's replica count.
#pragma once

#include <span>

#include "base/engine_options.h"

namespace firmdb {

struct ClusterLayout {
  std::uint32_t site_count = 0;
  std::uint64_t digest = 0;

  bool operator==(const ClusterLayout&) const = default;
};

inline ClusterLayout compute_layout(std::span<const ShardTopology> sites) {
  constexpr std::uint64_t kMultiplier = 0x9e37'79b9'7f4a'7c15;
  ClusterLayout layout{static_cast<std::uint32_t>(sites.size())};
  for (const ShardTopology& site : sites) {
    layout.digest = (layout.digest + site.replica_locations.size()) * kMultiplier;
  }
  return layout;
}

/// True if `topology` starts with the sites of `layout`, which is always so for an empty one.
inline bool extends_layout(const Topology& topology, const ClusterLayout& layout) {
  return topology.size() >= layout.site_count &&
         compute_layout(std::span(topology).first(layout.site_count)) == layout;
}

}  // namespace firmdb
