// Diagnoses a cluster from the status reports of its nodes. These functions perform no I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/upgrade_plan.h"
#include "config/cluster_config.h"
#include "launcher/status_probe.h"

namespace firmdb::launcher {

enum class Health : std::uint8_t {
  kHealthy,
  /// Every site has a leader, and there is a problem.
  kDegraded,
  /// A site has no leader.
  kUnavailable,
};

/// Bounds on a node's wall clock minus this machine's.
struct ClockOffset {
  Duration minimum{};
  Duration maximum{};

  [[nodiscard]] Duration get_midpoint() const { return (minimum + maximum) / 2; }
};

struct Diagnosis {
  Health health = Health::kHealthy;
  std::vector<std::string> problems;
  /// Those in progress. A change of voters degrades the health, and an upgrade does not.
  std::vector<std::string> operations;
};

std::string_view to_string(Health health);
/// nullopt if the node did not answer.
std::optional<ClockOffset> measure_clock_offset(const NodeReport& report);
/// Says how far a change of voters is, given the status of the shard's leader. nullopt: it has
/// none.
std::optional<std::string> describe_membership_change(const config::ClusterConfig& config,
                                                      ShardId shard,
                                                      const NodeStatus::Membership& membership);
/// The replicas that a quorum can need now: no learner, and both sets in the joint phase.
std::vector<ReplicaIndex> list_current_voters(const NodeStatus::Membership& membership);
/// "site 1", or "shard 2 of site 1" if that site has several.
std::string describe_shard(const config::ClusterConfig& config, ShardId shard);
/// The nodes that have answered, and whose cluster files list other nodes than `config`.
std::vector<NodeId> list_nodes_with_other_layout(const config::ClusterConfig& config,
                                                 const std::vector<NodeReport>& reports);
client::UpgradePlan plan_upgrade(const std::vector<NodeReport>& reports);
/// Says how far an upgrade is. nullopt: no node supports a later version than its shard uses.
std::optional<std::string> describe_upgrade(const std::vector<NodeReport>& reports);
/// Such as "3.0, 3.1".
std::string format_nodes(ShardId shard, const std::vector<ReplicaIndex>& replicas);
/// `reports` has an element for every node of `config`.
Diagnosis diagnose_cluster(const config::ClusterConfig& config,
                           const std::vector<NodeReport>& reports);

/// Appends the leaders' distinct NodeStatus::rule_warnings to the problems. They leave the health
/// as it is, because no node has a fault.
void add_rule_warnings(const std::vector<NodeReport>& reports, Diagnosis& diagnosis);

}  // namespace firmdb::launcher
