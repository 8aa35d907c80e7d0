#include "client/upgrade_plan.h"

#include <fmt/format.h>

#include <algorithm>

namespace firmdb::client {
namespace {

std::optional<std::string> find_obstacle(const NodeStatus* status, ClusterVersion version) {
  if (status == nullptr) {
    return "does not answer";
  }
  if (status->versions.supported < version) {
    return fmt::format("supports only version {}", status->versions.supported);
  }
  if (status->is_diverged) {
    return "has diverged from its leader";
  }
  if (status->role != "leader" && status->role != "follower") {
    return "has the role " + status->role;
  }
  return std::nullopt;
}

}  // namespace

UpgradePlan plan_upgrade(const std::map<NodeId, const NodeStatus*>& statuses) {
  UpgradePlan plan;
  // A leader reports only what is committed. Another replica may have a foreign directory.
  std::map<ShardId, NodeStatus::Versions> logged;
  for (const auto& [node, status] : statuses) {
    NodeStatus::Versions& versions = logged[node.get_shard()];
    if (status != nullptr) {
      plan.version = std::max(plan.version, status->versions.supported);
    }
    if (status != nullptr && status->role == "leader") {
      versions = status->versions;
    }
  }
  const auto list_shards_below = [&](std::uint8_t NodeStatus::Versions::* field) {
    std::vector<ShardId> shards;
    for (const auto& [shard, versions] : logged) {
      if (versions.*field < plan.version || versions.*field == 0) {
        shards.push_back(shard);
      }
    }
    return shards;
  };
  plan.step = UpgradePlan::Step::kAccept;
  plan.shards = list_shards_below(&NodeStatus::Versions::accepted);
  plan.has_started = plan.shards.size() < logged.size();
  // Invariant: no shard activates a version before all have accepted it.
  if (plan.shards.empty()) {
    plan.shards = list_shards_below(&NodeStatus::Versions::active);
    plan.step = plan.shards.empty() ? UpgradePlan::Step::kDone : UpgradePlan::Step::kActivate;
  }
  for (const auto& [node, status] : statuses) {
    plan.upgraded_node_count +=
        status != nullptr && status->versions.supported == plan.version ? 1 : 0;
    if (logged[node.get_shard()].accepted < std::max(plan.version, kFirstClusterVersion)) {
      if (const std::optional<std::string> obstacle = find_obstacle(status, plan.version)) {
        plan.obstacles.push_back(
            fmt::format("node {}.{} {}", node.get_shard(), node.replica, *obstacle));
      }
    }
  }
  for (const auto& [shard, versions] : logged) {
    if (versions.active == 0) {
      plan.obstacles.push_back(fmt::format("site {} has no leader that answers", shard));
    }
  }
  return plan;
}

}  // namespace firmdb::client
