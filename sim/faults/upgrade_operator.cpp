#include "sim/faults/upgrade_operator.h"

#include "client/upgrade_plan.h"
#include "sim/next_version/next_shard.h"

namespace firmdb::sim {
namespace {

constexpr Duration kStepInterval = 5ms;
constexpr ClusterVersion kNextVersion = kNextVersions.max;

}  // namespace

void UpgradeOperator::start(WallTime end_time, CheckHandler on_check) {
  end_time_ = end_time;
  on_check_ = std::move(on_check);
  revert_ratio_ = cluster_.get_random().draw_choice({0.01, 0.05, 0.3});
  is_idle_ = false;
  run_step();
}

void UpgradeOperator::run_step() {
  Statuses statuses;
  for (Node& node : cluster_.get_nodes()) {
    if (node.get_process().is_running()) {
      const protocol::StatusReply status = node.get_shard().get_status();
      statuses[node.get_id()] = {
          .role = status.role, .versions = status.versions, .is_diverged = status.is_diverged};
    }
  }
  check_versions(statuses);
  const bool is_finalized = continue_finalization(statuses);
  if (is_finalized && cluster_.get_time() >= end_time_ &&
      std::ranges::all_of(cluster_.get_nodes(), &Node::has_next_version)) {
    is_idle_ = true;
    return;
  }
  for (const ShardId shard : injector_.get_log().get_shards()) {
    replace_binary(shard, statuses);
  }
  cluster_.get_scheduler().schedule_after(kStepInterval, [this] { run_step(); });
}

void UpgradeOperator::check_versions(const Statuses& statuses) {
  for (Node& node : cluster_.get_nodes()) {
    if (const NodeId id = node.get_id();
        node.get_disk().get_image().accepted_version == kNextVersion &&
        accepted_shards_.insert(id.get_shard()).second) {
      // The operator may have reverted one node since the leader's check.
      on_check_(std::ranges::count(cluster_.list_replicas(id.site, id.shard_index), false,
                                   &Node::has_next_version) <= 1,
                "upgrade.members_support_version",
                "a shard has accepted a version that several of its replicas lack");
    }
  }
  for (const auto& [node, status] : statuses) {
    if (status.versions.active == kNextVersion) {
      on_check_(accepted_shards_.size() == injector_.get_log().get_shards().size(),
                "upgrade.all_shards_accepted",
                "a shard has activated a version that another has not accepted");
    }
    if (status.versions.accepted > status.versions.supported) {
      on_check_(status.role == "failed", "upgrade.old_binary_stops",
                "a node runs with a version that its binary lacks");
    }
  }
}

void UpgradeOperator::replace_binary(ShardId shard, const Statuses& statuses) {
  Random& random = cluster_.get_random();
  const std::vector<Node*> nodes = cluster_.list_replicas(get_site(shard), get_shard_index(shard));
  const auto restart_node = [&](Node& node, bool has_next_version) {
    node.install_binary(has_next_version);
    injector_.kill_nodes({&node}, random.draw_duration(500us, 10ms));
  };
  bool is_healthy = true;
  for (Node* node : nodes) {
    const auto found = statuses.find(node->get_id());
    const std::string role = found != statuses.end() ? found->second.role : "";
    is_healthy = is_healthy && (role == "leader" || role == "follower");
    if (role == "failed" && !node->has_next_version() && accepted_shards_.contains(shard)) {
      restart_node(*node, true);
    }
  }
  Node& node = *random.draw_element(nodes);
  if (!is_healthy) {
    return;
  }
  if (!node.has_next_version() && random.draw_boolean(0.5)) {
    node.is_running_leader() && nodes.size() > 1 && random.draw_boolean(0.5)
        ? injector_.transfer_leadership(node)
        : restart_node(node, true);
  } else if (node.has_next_version() && cluster_.get_time() < end_time_ &&
             random.draw_boolean(revert_ratio_)) {
    restart_node(node, false);
    // Like a disk that has missed the write of IDENTITY.
    DiskImage image = node.get_disk().get_image();
    if (random.draw_boolean(0.5)) {
      image.accepted_version = kFirstClusterVersion;
    }
    node.get_disk().set_image(std::move(image));
  }
}

bool UpgradeOperator::continue_finalization(const Statuses& statuses) {
  std::map<NodeId, const NodeStatus*> replies;
  for (const Node& node : cluster_.get_nodes()) {
    const auto found = statuses.find(node.get_id());
    replies[node.get_id()] = found != statuses.end() ? &found->second : nullptr;
  }
  const client::UpgradePlan plan = client::plan_upgrade(replies);
  Random& random = cluster_.get_random();
  // A command can be interrupted after any request, and a request can be delayed past a revert.
  for (const ShardId shard : plan.shards) {
    if (plan.version == kNextVersion && random.draw_boolean(plan.obstacles.empty() ? 0.3 : 0.02)) {
      request_version(shard, plan.step == client::UpgradePlan::Step::kActivate);
    }
  }
  return plan.version == kNextVersion && plan.step == client::UpgradePlan::Step::kDone;
}

void UpgradeOperator::request_version(ShardId shard, bool should_activate) {
  clients_[get_site(shard)]->start_request<std::optional<Error>>(
      &client::ClientCore::advance_version, get_site(shard), get_shard_index(shard), kNextVersion,
      should_activate);
}

}  // namespace firmdb::sim
