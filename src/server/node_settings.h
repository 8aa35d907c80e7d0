// The command-line options of one node.
#pragma once

#include <vector>

#include "firmdb/types.h"

namespace firmdb::server {

struct NodeSettings {
  /// Applies if the cluster file has no leader_sync_interval_ms.
  Duration leader_sync_interval{};
  /// The CPUs of the shard's thread in each role. Empty: those that the process started with, which
  /// all other threads keep.
  std::vector<int> leader_cpus;
  std::vector<int> follower_cpus;
  /// See net::TransportOptions.
  bool use_send_thread = true;
  /// The site's replicas compete with other nodes for the same CPUs. A wait for a CPU then shows a
  /// shortage at once, and is no reason for a handover.
  bool shares_cpus = false;
  /// See shard::ShardOptions.
  bool should_clear_rollback = false;
  bool accepts_unverified_files = false;
  bool is_new_cluster = false;
  bool is_added_at_upgrade = false;
};

}  // namespace firmdb::server
