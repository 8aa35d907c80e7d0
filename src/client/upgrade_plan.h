// The next step of `firmdb upgrade finalize`. It follows from the nodes' statuses alone, so the
// command keeps no state.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/actor.h"
#include "firmdb/client_types.h"

namespace firmdb::client {

struct UpgradePlan {
  enum class Step : std::uint8_t { kAccept, kActivate, kDone };

  /// The highest that any node supports, or 0 if none has answered.
  ClusterVersion version = 0;
  /// The nodes that support it.
  std::size_t upgraded_node_count = 0;
  /// A shard has accepted `version`, so its nodes cannot return to the old binary.
  bool has_started = false;
  Step step = Step::kDone;
  /// Those whose leader has not reported `step`.
  std::vector<ShardId> shards;
  /// Why `step` must wait.
  std::vector<std::string> obstacles;
};

/// `statuses` has every node of the cluster file, with nullptr if it does not answer.
UpgradePlan plan_upgrade(const std::map<NodeId, const NodeStatus*>& statuses);

}  // namespace firmdb::client
