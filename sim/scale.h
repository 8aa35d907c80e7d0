// Measures what a node's cost depends on as the number of lightly loaded sites grows.
#pragma once

#include "firmdb/types.h"

namespace firmdb::sim {

/// A quantity over all nodes.
struct NodeStatistic {
  double mean = 0;
  double max = 0;
};

struct TrafficReport {
  NodeStatistic messages_per_second;
  NodeStatistic session_count;
  /// Of the calls, each of which writes at its home site and one neighbor.
  double commit_share = 0;
};

struct ScaleReport {
  /// Time from submitting DDL at site 0 until every node has it.
  Duration catalog_delay{};
  /// Sessions of the client that submitted the DDL.
  std::size_t definer_session_count = 0;
  TrafficReport neighbor_traffic;
  /// Growth of the peak resident memory of this process, simulated disks included, per node.
  std::size_t memory_bytes_per_node = 0;
  /// The same load after site 0 has run one query that reads every site.
  TrafficReport traffic_after_global_query;
};

/// The sites lie on a square grid, with 3 replicas and 4 neighbors each. `site_count` is at
/// least 2.
ScaleReport measure_scale(SiteId site_count);

}  // namespace firmdb::sim
