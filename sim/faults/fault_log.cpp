#include "sim/faults/fault_log.h"

#include <absl/algorithm/container.h>

namespace firmdb::sim {

FaultLog::FaultLog(SiteId site_count, ReplicaIndex replica_count,
                   const std::vector<ShardIndex>& shard_counts)
    : replica_count_(replica_count) {
  for (SiteId site = 0; site < site_count; ++site) {
    const ShardIndex shard_count = site < shard_counts.size() ? shard_counts[site] : 1;
    for (ShardIndex index = 0; index < shard_count; ++index) {
      shards_.push_back(make_shard_id(site, index));
    }
  }
}

bool FaultLog::is_node_faulty(NodeId node, TimeWindow window) const {
  return absl::c_any_of(list_faults(window), [&](const FaultRecord* fault) {
    return absl::c_linear_search(fault->nodes, node);
  });
}

int FaultLog::count_faulty_replicas(ShardId shard, TimeWindow window) const {
  // A restarted replica needs its peers to recover, so it stays faulty through overlapping faults.
  const auto is_replica = [shard](NodeId node) { return node.get_shard() == shard; };
  std::for_each(records_.rbegin(), records_.rend(), [&](const FaultRecord& record) {
    if (record.end >= window.begin && absl::c_any_of(record.nodes, is_replica)) {
      window.begin = std::min(window.begin, record.begin);
    }
  });
  int faulty_count = 0;
  for (ReplicaIndex replica = 0; replica < kMaxReplicaCount; ++replica) {
    faulty_count += is_node_faulty(make_node_id(shard, replica), window) ? 1 : 0;
  }
  return faulty_count;
}

bool FaultLog::is_shard_available(ShardId shard, TimeWindow window) const {
  return 2 * count_faulty_replicas(shard, window) < replica_count_ &&
         absl::c_none_of(
             list_faults(window),
             [&](const FaultRecord* fault) {
               return absl::c_linear_search(fault->locations, get_site(shard));
             });
}

bool FaultLog::is_site_available(SiteId site, TimeWindow window) const {
  return absl::c_all_of(shards_, [&](ShardId shard) {
    return get_site(shard) != site || is_shard_available(shard, window);
  });
}

bool FaultLog::has_path(ShardId first, ShardId second, TimeWindow window) const {
  const std::vector<const FaultRecord*> faults = list_faults(window);
  const auto is_linked = [&](ShardId from, ShardId to) {
    return absl::c_none_of(faults, [&](const FaultRecord* fault) {
      return fault->cut_pairs.contains(std::minmax(from, to));
    });
  };
  const auto can_relay = [&](ShardId relay) {
    return !is_same_site(relay, first) && !is_same_site(relay, second) && is_linked(first, relay) &&
           is_linked(relay, second) && is_shard_available(relay, window);
  };
  return is_shard_available(first, window) && is_shard_available(second, window) &&
         (is_linked(first, second) || absl::c_any_of(shards_, can_relay));
}

std::vector<const FaultRecord*> FaultLog::list_faults(TimeWindow window) const {
  std::vector<const FaultRecord*> faults;
  for (const FaultRecord& record : records_) {
    if (record.begin <= window.end && window.begin <= record.end) {
      faults.push_back(&record);
    }
  }
  return faults;
}

}  // namespace firmdb::sim
