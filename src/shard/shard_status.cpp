// Reports a replica's health, metrics and locks.
#include <fmt/ranges.h>

#include "program/retry_shape.h"
#include "shard/replicated_shard.h"

namespace firmdb::shard {
namespace {

constexpr Duration kLongCompilationTime = std::chrono::milliseconds(500);

std::vector<std::string> list_rule_warnings(const site::NodeContext& node,
                                            const program::Catalog& catalog) {
  constexpr std::size_t kMaxWarningCount = 10;
  std::vector<std::string> warnings;
  // Every site has the same ones, and a status has a size limit.
  if (const std::vector<program::RuleId>& ids = catalog.unretryable_rules; !ids.empty()) {
    const program::Rule& rule = *catalog.rules->find_rule(ids.front());
    warnings.push_back(fmt::format(
        "rule {}: {}{}", rule.name, find_retry_defect(catalog, rule),
        ids.size() > 1 ? fmt::format("; firmdb_rule_warnings lists all {} such rules", ids.size())
                       : ""));
  }
  for (const std::uint32_t id : node.infeasible_rules) {
    if (const program::Rule* rule = catalog.rules->find_rule(id)) {
      warnings.push_back(
          fmt::format("rule {} at site {}: {}", rule->name, node.id.get_shard(),
                      site::describe_min_deadline(node.rule_statistics.at(id).min_deadline)));
    }
    if (warnings.size() == kMaxWarningCount) {
      break;
    }
  }
  return warnings;
}

/// Names one rule, because a status has a size limit.
std::optional<std::string> describe_unauthorized_change(const state::ArmingStore& arming,
                                                        const program::Catalog& catalog) {
  for (const std::uint32_t rule : arming.get_suspect_rules()) {
    const program::CheckedChange& checked = arming.get_history(rule).back().checked;
    const program::ArmingChange& change = checked.change;
    if (catalog.rules->find_rule(rule) != nullptr &&
        arming.get_revocations().list.is_unauthorized(checked, &catalog)) {
      return fmt::format(
          "role {} {} rule {} after it had lost that right, or at an unknown time, so other sites "
          "have not adopted the "
          "change: arm or disarm the rule again",
          change.role, change.is_armed ? "armed" : "disarmed", change.rule_name);
    }
  }
  return std::nullopt;
}

NodeStatus::Membership describe_membership(const replication::ReplicaStatus& replica) {
  constexpr std::array kPhaseNames{"stable", "learning", "joint", "retiring"};
  const auto& [old_voters, new_voters, phase] = replica.configuration;
  return {old_voters.to_vector(), new_voters.to_vector(),
          kPhaseNames.at(static_cast<std::size_t>(phase)), replica.is_configuration_committed,
          replica.awaited_replicas.to_vector()};
}

/// Adds why the shard does not serve, if its log says so.
void describe_exclusion(const state::ShardState& state, protocol::StatusReply& status) {
  if (const std::optional<state::RollbackRecord>& rollback = state.history.rollback) {
    status.role = "rolled_back";
    status.warnings.push_back(fmt::format(
        "site {} has stopped serving: it was started from older copies of its files, which lack "
        "commits that {} has seen, or `firmdb site recover` has replaced it",
        state.shard,
        rollback->reporter == state.shard ? "a client"
                                          : fmt::format("site {}", rollback->reporter)));
  }
  if (state.recovery.is_loading) {
    status.warnings.push_back(fmt::format(
        "site {} is being recovered, and does not serve until `firmdb site recover` has finished",
        state.shard));
  }
}

}  // namespace

void ReplicatedShard::Takeover::append_warnings(ShardId shard,
                                                std::vector<std::string>& warnings) const {
  if (echo_deadline == MonotonicTime::max()) {
    warnings.push_back(fmt::format(
        "most replicas of site {} have new or copied files, so it does not serve until these sites "
        "confirm that no commit is missing: {}; see \"A site on older copies\" in "
        "docs/operations.md",
        shard, fmt::join(awaited_shards, ", ")));
  }
  if (awaits_first_shard) {
    warnings.push_back(
        fmt::format("shard {} is new, and does not serve until the first shard of its site runs "
                    "with the same shard count; a started site cannot gain shards",
                    shard));
  }
}

protocol::StatusReply ReplicatedShard::get_status() const {
  replication::ReplicaStatus replica = replica_.get_status();
  // An elected replica may replay its log for seconds before it serves.
  const bool is_only_elected = replica.role == "leader" && !leader_;
  protocol::StatusReply status{.role = std::string(is_only_elected ? "candidate" : replica.role),
                               .applied_index = static_cast<std::uint64_t>(replica.applied_index),
                               .catalog_version = state_->catalog.get_version(),
                               .warnings = std::move(replica.warnings),
                               .membership = describe_membership(replica),
                               .layout_digest = configured_layout_.digest,
                               .catalog_site = state_->catalog.get_head().writer.site};
  if (find_outage()) {
    status.role = "awaiting_recovery";
  }
  describe_exclusion(*state_, status);
  describe_predecessor_call(status.warnings);
  if (const auto& refusal = predecessor_check_.get_refusal(); refusal && (leader_ || takeover_)) {
    status.warnings.push_back(refusal->message);
  }
  if (takeover_) {
    takeover_->append_warnings(node_.id.get_shard(), status.warnings);
  }
  if (const std::vector<ShardId> shards = link_checker_.list_silent_neighbors();
      !leader_ && !shards.empty()) {
    status.warnings.push_back(
        fmt::format("this replica hears nothing from site {}, and could not reach it as the leader",
                    fmt::join(shards, ", ")));
  }
  if (configured_site_count_ < node_.topology.size()) {
    status.warnings.push_back(fmt::format(
        "the cluster file has {} sites, but the cluster has {}: the others are unreachable until "
        "the file is updated",
        configured_site_count_, node_.topology.size()));
  }
  if (const std::optional<Error>& error = programs_.get_catalog_error()) {
    status.warnings.push_back("the catalog does not compile: " + error->message);
  }
  if (programs_.get_compilation_time() > kLongCompilationTime) {
    status.warnings.emplace_back("the catalog is still being compiled");
  }
  const auto add_sample = [&](std::string name, auto value) {
    status.metrics.push_back({std::move(name), {}, static_cast<double>(value)});
  };
  node_.metrics.append_samples(status.metrics);
  for (const auto& [name, value] : replica.counters) {
    add_sample(fmt::format("firmdb_replication_{}_total", name), value);
  }
  add_sample("firmdb_replication_checkpoint_index", replica.checkpoint_index);
  add_sample("firmdb_replication_commit_index", replica.commit_index);
  add_sample("firmdb_replication_last_index", replica.last_index);
  add_sample("firmdb_replication_election_timeout_seconds",
             std::chrono::duration<double>(replica.election_timeout).count());
  add_sample("firmdb_rows",
             state_->rows.get_map().size() + state_->rows.sensors.get_sensor_count());
  add_sample("firmdb_episodes", state_->episodes.size());
  add_sample("firmdb_voted_blocks", state_->votes.get_map().size());
  add_sample("firmdb_home_blocks", state_->home_blocks.size());
  add_sample("firmdb_witnessed_blocks", state_->witnessed_blocks.size());
  add_sample("firmdb_pending_firings", state_->firings.size());
  versions_.describe_versions(state_->version, status);
  describe_digests(state_->digests, status);
  describe_event_logs(state_->events, status);
  (leader_ ? leader_->get_memory_limit()
           : site::MemoryLimit(node_.options, node_.id.site, state_->rows))
      .describe_usage(status);
  if (leader_) {
    leader_->describe_load(status);
  }
  if (const txn::CatalogCache& catalogs = programs_.get_catalogs();
      leader_ && catalogs.has_reached(0)) {
    status.rule_warnings = list_rule_warnings(node_, *catalogs.get_latest());
    if (auto warning = describe_unauthorized_change(state_->arming, *catalogs.get_latest())) {
      status.warnings.push_back(std::move(*warning));
    }
  }
  status.latest_actions = node_.metrics.list_latest_actions();
  return status;
}

std::vector<HeldLock> ReplicatedShard::list_locks() const {
  std::vector<HeldLock> locks;
  if (!leader_) {
    return locks;
  }
  leader_->get_intents().get_blocks().visit_all([&](const participant::IntentIndex::Block& block) {
    participant::IntentIndex::visit_undecided(
        block, [&](const participant::PreparedAttempt& attempt) {
          const state::ShardList& witnesses = attempt.vote->logged.header.witnesses;
          locks.push_back({attempt.header.transaction,
                           attempt.header.deadline,
                           {witnesses.begin(), witnesses.end()}});
        });
  });
  for (const auto& [attempt, holder] : leader_->get_locks().get_holders()) {
    locks.push_back({holder.header.transaction, holder.header.deadline});
  }
  return locks;
}

}  // namespace firmdb::shard
