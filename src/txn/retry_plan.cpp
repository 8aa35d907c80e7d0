#include "txn/retry_plan.h"

#include "program/rule_set.h"
#include "txn/child_matching.h"
#include "txn/retried_call.h"
#include "txn/undo_writes.h"

namespace firmdb::txn {
namespace {

/// Each retry logs the plan, so this bounds the rows and the calls in it.
constexpr std::size_t kMaxPlanBytes = std::size_t{256} << 10U;

/// Fires only the children that have failed.
void select_failed_children(const state::EpisodeLink& link, Matches& positions) {
  for (std::optional<std::int32_t>& position : positions) {
    if (position && !needs_retry(link, *position)) {
      position.reset();
    }
  }
}

/// Returns the data deadline of the children at `positions`.
WallTime select_calls(Transaction& recheck, const RetryPlan& plan, Matches& positions) {
  const CommittedRoot& root = *plan.committed_root;
  std::vector<program::Trigger>& triggers = recheck.attempt.run->effects.triggers;
  WallTime data_deadline = WallTime::max();
  if (!root.undo_writes) {
    return data_deadline;
  }
  const DataFlow flow = trace_episode_root(recheck, root.is_contingency, triggers);
  CallSelector selector(recheck, root, flow);
  for (std::size_t index = 0; index < positions.size(); ++index) {
    const ChildSignature* child = positions[index] ? &plan.children[*positions[index]] : nullptr;
    if (child == nullptr || !child->call) {
      continue;
    }
    if (is_resumed(recheck, root) && hash_target(flow, triggers[index]) != child->target_hash) {
      // A later root may have acted on that target.
      positions[index].reset();
    } else if (selector.select_call(triggers[index], *child->call,
                                    std::ranges::count(plan.children, child->action_hash,
                                                       &ChildSignature::action_hash) > 1)) {
      data_deadline = root.data_deadline;
    }
  }
  return data_deadline;
}

/// A child whose earlier result is unknown fails without running. It so brings the episode its
/// plan, and needs a retry if that result turns out to be no write.
void withhold_unknown_children(Transaction& root, ChildSelection& selection) {
  for (std::size_t index = 0; index < selection.positions.size(); ++index) {
    program::Trigger& trigger = root.attempt.run->effects.triggers[index];
    if (const std::optional<std::int32_t> position = selection.positions[index];
        position && is_counted_child(root, trigger) && may_have_written(*root.episode, *position)) {
      trigger.contingency.reset();
      trigger.error = {Reason::kSiteUnreachable,
                       "its earlier firing in this episode has no result yet"};
      selection.withheld_positions.push_back(*position);
    }
  }
}

/// Only the episode of a rule with a hold-off and without a condition is renewed.
bool is_renewable(const Transaction& root) {
  const program::Rule* rule = root.catalog->rules->find_rule(root.lineage.root_rule);
  return rule != nullptr && rule->hold_off != Duration() && !rule->depends_on_sample;
}

void hash_targets(const Transaction& root, std::vector<ChildSignature>& signatures) {
  const std::vector<program::Trigger>& triggers = root.attempt.run->effects.triggers;
  const DataFlow flow =
      trace_episode_root(root, root.episode->extension.contingency_id == root.info.id, triggers);
  for (std::size_t index = 0; index < triggers.size(); ++index) {
    signatures[index].target_hash = hash_target(flow, triggers[index]);
  }
}

/// Fires every child that is not known to have written, and enters it in `plan`.
void select_unwritten_children(const state::EpisodeLink& link,
                               std::vector<ChildSignature> signatures, RetryPlan& plan,
                               Matches& positions) {
  plan.children.resize(std::max(plan.children.size(), signatures.size()));
  for (std::size_t index = 0; index < signatures.size(); ++index) {
    std::optional<std::int32_t>& position = positions[index];
    if (signatures[index].action_hash == 0) {
      position = static_cast<std::int32_t>(index);
      continue;
    }
    // In data of format 2 or 3, a child has no signature, and its index is its position.
    if (!position && plan.children[index].action_hash == 0) {
      position = static_cast<std::int32_t>(index);
    }
    while (!position) {
      plan.children.emplace_back();
      if (const auto last = static_cast<std::int32_t>(plan.children.size() - 1);
          !may_have_written(link, last)) {
        position = last;
      }
    }
    if (link.has_committed(*position) ||
        (plan.children[*position].action_hash == 0 && may_have_written(link, *position))) {
      position.reset();
    } else {
      plan.children[*position] = std::move(signatures[index]);
    }
  }
}

Bytes encode_plan(RetryPlan& plan) {
  plan.targets.clear();
  std::ranges::transform(plan.children, std::back_inserter(plan.targets),
                         &ChildSignature::target_hash);
  Bytes encoded = encode_bytes(plan);
  if (encoded.size() <= kMaxPlanBytes || !plan.committed_root) {
    return encoded;
  }
  plan.committed_root->undo_writes.reset();
  plan.committed_root->writes.clear();
  for (ChildSignature& child : plan.children) {
    child.call.reset();
  }
  return encode_bytes(plan);
}

}  // namespace

RetryPlan decode_retry_plan(const state::RetryState& retry) {
  return decode_bytes<RetryPlan>(retry.plan).value_or(RetryPlan());
}

std::optional<CommittedRoot> find_committed_root(const Transaction& transaction) {
  if (!transaction.is_recheck()) {
    return std::nullopt;
  }
  std::optional<CommittedRoot> root =
      decode_retry_plan(transaction.episode->extension.retry).committed_root;
  if (root && root->undo_writes && transaction.catalog) {
    // A table may have been dropped since the root committed.
    std::erase_if(*root->undo_writes, [&](const program::Write& write) {
      return transaction.catalog->find_table(program::get_table_id(write.key)) == nullptr;
    });
  }
  return root;
}

bool needs_retry(const state::EpisodeLink& link, std::int32_t position) {
  return state::has_position(link.extension.retry.failed_positions, position) &&
         !may_have_written(link, position);
}

bool is_counted_child(const Transaction& parent, const program::Trigger& trigger) {
  return (!trigger.is_shadow || parent.lineage.is_shadow()) &&
         (!trigger.error || trigger.contingency);
}

bool has_probe_written(const Transaction& probe) {
  const Run& run = *probe.attempt.run;
  return encode_bytes(run.effects.writes) != encode_bytes(run.former_rows);
}

std::vector<ChildResult> list_child_results(const Transaction& probe) {
  const RetryPlan plan = decode_retry_plan(probe.episode->extension.retry);
  const state::EpisodeLink& link = *probe.episode;
  const state::Positions& unknown = link.extension.retry.unknown_positions;
  // A sole child has no plan, and a root with another home may not have reported its children.
  const bool is_known = plan.children.empty() ? link.is_first_run()
                                              : !state::has_position(unknown, state::kRootPosition);
  std::vector<ChildResult> results;
  for (const std::optional<std::int32_t>& position :
       match_children(probe, make_signatures(probe), plan)) {
    if (!is_known || (position && link.has_committed(*position))) {
      results.push_back(ChildResult::kWritten);
    } else {
      const bool is_unknown = position && state::has_position(unknown, *position);
      results.push_back(is_unknown ? ChildResult::kUnknown : ChildResult::kUnwritten);
    }
  }
  return results;
}

void drop_recheck_writes(Transaction& recheck) {
  program::Effects& effects = recheck.attempt.run->effects;
  recheck.attempt.run->dropped_writes = std::exchange(effects.writes, {});
  effects.guards.clear();
  effects.arming_changes.clear();
}

ChildSelection select_children(Transaction& root, WallTime data_deadline, SiteId default_site) {
  const state::EpisodeLink& link = *root.episode;
  Run& run = *root.attempt.run;
  std::vector<program::Trigger>& triggers = run.effects.triggers;
  const bool has_writes = !run.effects.writes.empty() || !run.completion.shadow_writes.empty();
  // The hold-off covers a sole action, so its episode is renewed whatever that action's result.
  if (link.is_first_run() && link.extension.retry.plan.empty() && !has_writes &&
      triggers.size() == 1 && is_renewable(root)) {
    return {{0}};
  }
  std::vector<ChildSignature> signatures = make_signatures(root);
  // A recheck may have another site than the commit.
  for (program::Trigger& trigger : triggers) {
    trigger.site = trigger.site.value_or(default_site);
  }
  RetryPlan plan = decode_retry_plan(link.extension.retry);
  if (!root.is_recheck()) {
    plan.committed_root.reset();  // From before an EpisodeKind::kReset.
  }
  ChildSelection selection{match_children(root, signatures, plan)};
  if (plan.committed_root) {
    select_failed_children(link, selection.positions);
    selection.data_deadline = select_calls(root, plan, selection.positions);
    selection.parent_id = plan.committed_root->id;
    return selection;
  }
  for (const std::optional<std::int32_t>& position : selection.positions) {
    if (position) {
      selection.repeated_positions.push_back(*position);
    }
  }
  for (std::size_t index = 0; has_writes && index < triggers.size(); ++index) {
    signatures[index].call = make_committed_call(*root.catalog, triggers[index]);
  }
  if (is_renewable(root)) {
    hash_targets(root, signatures);
  }
  select_unwritten_children(link, std::move(signatures), plan, selection.positions);
  withhold_unknown_children(root, selection);
  if (has_writes) {
    plan.committed_root = {root.info.id,
                           link.extension.contingency_id == root.info.id,
                           make_undo_writes(*root.catalog, run.reads, run.effects.writes),
                           run.effects.writes,
                           data_deadline,
                           root.lineage.step_offset,
                           link.started_at};
  }
  selection.plan = encode_plan(plan);
  return selection;
}

}  // namespace firmdb::txn
