#include "launcher/cluster_health.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/cluster_layout.h"
#include "base/milliseconds.h"
#include "protocol/client_messages.h"

namespace firmdb::launcher {
namespace {

std::string describe_node(const config::ClusterConfig& config, NodeId node) {
  return fmt::format("node {} ({})", config::format_node(node),
                     config::format_address(config.get_replica(node).address));
}

/// True if the leader of the shard of `node` is adding or removing it.
bool is_changing_membership(const std::vector<NodeReport>& reports, NodeId node) {
  return std::ranges::any_of(reports, [&](const NodeReport& report) {
    if (report.node.get_shard() != node.get_shard() || report.get_role() != "leader") {
      return false;
    }
    const NodeStatus::Membership& membership = std::get<NodeStatus>(report.status).membership;
    return std::ranges::count(membership.old_voters, node.replica) !=
           std::ranges::count(membership.voters, node.replica);
  });
}

void diagnose_layouts(const config::ClusterConfig& config, const std::vector<NodeReport>& reports,
                      std::vector<std::string>& problems) {
  if (const std::vector<NodeId> nodes = list_nodes_with_other_layout(config, reports);
      !nodes.empty()) {
    problems.push_back(fmt::format(
        "the cluster files of {} of {} nodes, such as {}, list other nodes than this one, so this "
        "report can omit nodes: update the outdated copies, and restart a dashboard after adding a "
        "site",
        nodes.size(), reports.size(), config::format_node(nodes.front())));
  }
}

/// Reports only a difference that the measurement proves, whatever the one-way delays were.
void diagnose_clocks(const config::ClusterConfig& config, const std::vector<NodeReport>& reports,
                     std::vector<std::string>& problems) {
  struct Sample {
    NodeId node;
    ClockOffset offset;
  };
  std::vector<Sample> samples;
  for (const NodeReport& report : reports) {
    if (const std::optional<ClockOffset> offset = measure_clock_offset(report)) {
      samples.push_back({report.node, *offset});
    }
  }
  if (samples.empty()) {
    return;
  }
  const auto get_median = [&](Duration ClockOffset::* bound) {
    std::ranges::sort(samples, {}, [&](const Sample& sample) { return sample.offset.*bound; });
    return samples[samples.size() / 2].offset.*bound;
  };
  const ClockOffset median{get_median(&ClockOffset::minimum), get_median(&ClockOffset::maximum)};
  for (const auto& [node, offset] : samples) {
    const Duration ahead = offset.minimum - median.maximum;
    const Duration behind = median.minimum - offset.maximum;
    if (std::max(ahead, behind) > config.engine.max_clock_error) {
      problems.push_back(fmt::format(
          "the clock of {} is at least {:.1f} ms {} the cluster's median, which exceeds "
          "max_clock_error_ms = {}; synchronize that machine's clock",
          describe_node(config, node), Milliseconds(std::max(ahead, behind)).count(),
          ahead > behind ? "ahead of" : "behind",
          Milliseconds(config.engine.max_clock_error).count()));
    }
  }
}

void diagnose_node(const std::string& name, const NodeReport& report, bool is_changing,
                   std::vector<std::string>& problems) {
  if (const auto* error = std::get_if<Error>(&report.status)) {
    problems.push_back(fmt::format("{} does not answer: {}", name, error->message));
    return;
  }
  const auto& status = std::get<NodeStatus>(report.status);
  if (status.role == "nonmember") {
    // Only a member receives the log. A removed one applies no entry after a restart.
    const char* remedy =
        status.applied_index > 0
            ? R"(it has been removed, so replace its address by "removed" in the cluster file)"
            : "if it is new, run `firmdb replica add`; if it has been removed, replace its address "
              "by \"removed\" in the cluster file";
    if (!is_changing) {
      problems.push_back(fmt::format("{} is no member: {}", name, remedy));
    }
  } else if (status.role != "leader" && status.role != "follower") {
    problems.push_back(fmt::format("{} has the role {}", name, status.role));
  }
  std::vector<SiteId> sites = status.unreachable_sites;
  if (std::erase(sites, report.node.site) > 0) {
    problems.push_back(fmt::format("{} cannot reach another shard of its own site", name));
  }
  if (!sites.empty()) {
    problems.push_back(fmt::format("{} cannot reach site {}", name, fmt::join(sites, ", ")));
  }
  for (const std::string& warning : status.warnings) {
    problems.push_back(fmt::format("{}: {}", name, warning));
  }
}

}  // namespace

std::string_view to_string(Health health) {
  constexpr std::array kNames{"healthy", "degraded", "unavailable"};
  return kNames[static_cast<std::size_t>(health)];
}

std::optional<ClockOffset> measure_clock_offset(const NodeReport& report) {
  const auto* status = std::get_if<NodeStatus>(&report.status);
  if (status == nullptr) {
    return std::nullopt;
  }
  const auto metric =
      std::ranges::find(status->metrics, protocol::kWallClockMetric, &NodeStatus::Metric::name);
  if (metric == status->metrics.end()) {
    return std::nullopt;
  }
  const WallTime node_time(
      std::chrono::round<Duration>(std::chrono::duration<double>(metric->value)));
  return ClockOffset{node_time - report.received_at, node_time - report.sent_at};
}

std::string describe_shard(const config::ClusterConfig& config, ShardId shard) {
  const SiteId site = get_site(shard);
  return config.sites.at(site).shards.size() == 1
             ? fmt::format("site {}", site)
             : fmt::format("shard {} of site {}", get_shard_index(shard), site);
}

std::string format_nodes(ShardId shard, const std::vector<ReplicaIndex>& replicas) {
  std::vector<std::string> names;
  std::ranges::transform(replicas, std::back_inserter(names), [&](ReplicaIndex replica) {
    return config::format_node(make_node_id(shard, replica));
  });
  return fmt::to_string(fmt::join(names, ", "));
}

std::vector<ReplicaIndex> list_current_voters(const NodeStatus::Membership& membership) {
  if (membership.phase != "joint") {
    return membership.phase == "learning" ? membership.old_voters : membership.voters;
  }
  std::vector<ReplicaIndex> voters;
  std::ranges::set_union(membership.old_voters, membership.voters, std::back_inserter(voters));
  return voters;
}

std::vector<NodeId> list_nodes_with_other_layout(const config::ClusterConfig& config,
                                                 const std::vector<NodeReport>& reports) {
  const std::uint64_t digest = compute_layout(config::derive_topology(config)).digest;
  std::vector<NodeId> nodes;
  for (const NodeReport& report : reports) {
    const auto* status = std::get_if<NodeStatus>(&report.status);
    if (status != nullptr && status->layout_digest != 0 && status->layout_digest != digest) {
      nodes.push_back(report.node);
    }
  }
  return nodes;
}

std::optional<std::string> describe_membership_change(const config::ClusterConfig& config,
                                                      ShardId shard,
                                                      const NodeStatus::Membership& membership) {
  if (membership.old_voters == membership.voters) {
    return std::nullopt;
  }
  const std::string awaited = format_nodes(shard, membership.awaited_replicas);
  return fmt::format("{} is changing its voters from {} to {}, in the phase {}{}",
                     describe_shard(config, shard), format_nodes(shard, membership.old_voters),
                     format_nodes(shard, membership.voters), membership.phase,
                     awaited.empty() ? "" : fmt::format(", and waits for {} to catch up", awaited));
}

client::UpgradePlan plan_upgrade(const std::vector<NodeReport>& reports) {
  std::map<NodeId, const NodeStatus*> statuses;
  for (const NodeReport& report : reports) {
    statuses[report.node] = std::get_if<NodeStatus>(&report.status);
  }
  return client::plan_upgrade(statuses);
}

std::optional<std::string> describe_upgrade(const std::vector<NodeReport>& reports) {
  const client::UpgradePlan plan = plan_upgrade(reports);
  // A replica that has just started may not have applied the activation yet, and a shard without
  // definitions activates the version with its first ones.
  if (std::ranges::none_of(reports, [&](const NodeReport& report) {
        const auto* status = std::get_if<NodeStatus>(&report.status);
        return status != nullptr && status->role == "leader" &&
               status->versions.active < plan.version && status->catalog_version != 0;
      })) {
    return std::nullopt;
  }
  return fmt::format("{} of {} nodes support version {}; {}", plan.upgraded_node_count,
                     reports.size(), plan.version,
                     plan.has_started
                         ? "its finalization has begun, and `firmdb upgrade finalize` "
                           "completes it"
                         : "the old binary can return until `firmdb upgrade finalize`");
}

Diagnosis diagnose_cluster(const config::ClusterConfig& config,
                           const std::vector<NodeReport>& reports) {
  Diagnosis diagnosis;
  for (const ShardId shard : config.list_shards()) {
    if (!find_reported_leader(reports, shard)) {
      diagnosis.health = Health::kUnavailable;
      const bool has_silent_node = std::ranges::any_of(reports, [&](const NodeReport& report) {
        return report.node.get_shard() == shard && std::holds_alternative<Error>(report.status);
      });
      diagnosis.problems.push_back(fmt::format("{} has no leader{}", describe_shard(config, shard),
                                               has_silent_node ? " that answers" : ""));
    }
  }
  diagnose_layouts(config, reports, diagnosis.problems);
  diagnose_clocks(config, reports, diagnosis.problems);
  for (const NodeReport& report : reports) {
    diagnose_node(describe_node(config, report.node), report,
                  report.get_role() == "nonmember" && is_changing_membership(reports, report.node),
                  diagnosis.problems);
    if (report.get_role() == "leader") {
      if (auto change = describe_membership_change(
              config, report.node.get_shard(), std::get<NodeStatus>(report.status).membership)) {
        diagnosis.operations.push_back(std::move(*change));
      }
    }
  }
  if (diagnosis.health == Health::kHealthy &&
      !(diagnosis.problems.empty() && diagnosis.operations.empty())) {
    diagnosis.health = Health::kDegraded;
  }
  if (std::optional<std::string> upgrade = describe_upgrade(reports)) {
    diagnosis.operations.push_back(std::move(*upgrade));
  }
  return diagnosis;
}

void add_rule_warnings(const std::vector<NodeReport>& reports, Diagnosis& diagnosis) {
  for (const NodeReport& report : reports) {
    if (const auto* status = std::get_if<NodeStatus>(&report.status)) {
      for (const std::string& warning : status->rule_warnings) {
        if (std::ranges::count(diagnosis.problems, warning) == 0) {
          diagnosis.problems.push_back(warning);
        }
      }
    }
  }
}

}  // namespace firmdb::launcher
