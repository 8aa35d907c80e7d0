// Asks many nodes for their status in parallel. Thread-safe.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/actor.h"
#include "firmdb/client.h"

namespace firmdb::launcher {

struct NodeReport {
  NodeId node;
  Result<NodeStatus> status;
  /// This machine's wall clock before the request and after the reply.
  WallTime sent_at;
  WallTime received_at;

  /// NodeStatus::role, or "unreachable".
  [[nodiscard]] std::string_view get_role() const;
};

class StatusProbe {
 public:
  static constexpr Duration kDefaultTimeout = std::chrono::seconds(1);

  /// Connects to `home_site`, but does not wait for any node. Throws std::runtime_error.
  explicit StatusProbe(const std::filesystem::path& cluster_file, std::string role = "admin",
                       Duration timeout = kDefaultTimeout, SiteId home_site = 0);

  /// Blocks for at most the timeout. The result is in the order of `nodes`.
  [[nodiscard]] std::vector<NodeReport> query_nodes(const std::vector<NodeId>& nodes) const;

 private:
  std::unique_ptr<Client> client_;
};

/// Returns the replica of `shard` that reports leading the highest term.
std::optional<NodeId> find_reported_leader(const std::vector<NodeReport>& reports, ShardId shard);

}  // namespace firmdb::launcher
