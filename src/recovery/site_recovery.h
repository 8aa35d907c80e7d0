// `firmdb site recover`: replaces lost sites by new nodes on empty directories, while the others
// keep running (docs/site-recovery.md). It keeps no state, so a repeated call continues an
// interrupted one. It blocks, and throws std::runtime_error.
#pragma once

#include <set>

#include "recovery/loss_report.h"
#include "recovery/shard_caller.h"

namespace firmdb::recovery {

struct RecoveryOptions {
  /// All shards of the cluster.
  std::vector<ShardId> shards;
  std::set<SiteId> lost_sites;
  /// Changes nothing, and does not need the new nodes.
  bool is_dry_run = false;
  /// The other sites need not be a majority.
  bool allows_minority = false;
  /// Receives the report before the sites serve.
  std::function<void(const LossReport&)> on_report;
  /// The cluster file's.
  std::string cluster_name;
};

void recover_sites(Environment& environment, const RecoveryOptions& options, RowSource& source);

}  // namespace firmdb::recovery
