#include "txn/firing_factory.h"

#include "program/code.h"
#include "program/rule_set.h"
#include "state/firing_id.h"
#include "txn/child_hold_off.h"
#include "txn/child_home.h"
#include "txn/child_keys.h"
#include "txn/step_arguments.h"

namespace firmdb::txn {
namespace {

std::optional<TransactionId> find_predicted_id(const Run& run, std::uint32_t position) {
  const auto found =
      std::ranges::lower_bound(run.predicted_children, position, {}, &PredictedChild::position);
  return found != run.predicted_children.end() && found->position == position
             ? std::optional(found->firing.id)
             : std::nullopt;
}

state::EpisodeLink make_child_link(const state::EpisodeLink& parent) {
  return {.key = parent.key,
          .rule = parent.rule,
          .started_at = parent.started_at,
          .role = state::MemberRole::kDescendant,
          .action_key = parent.action_key,
          .extension = {.is_handed_over = parent.extension.is_handed_over,
                        .family = parent.extension.family,
                        .fences = parent.extension.fences}};
}

/// Ignores the id 0.
void add_ancestor(program::OptionsExtension& extension, program::RuleId rule) {
  if (rule != 0 && std::ranges::count(extension.rules, rule, &program::AncestorRule::id) == 0) {
    extension.rules.push_back({rule});
  }
}

void add_ancestors(state::Lineage& lineage, std::span<const program::RuleId> rules) {
  program::FiringOptions options = lineage.decode_options();
  for (const program::RuleId rule : rules) {
    add_ancestor(options.extension, rule);
  }
  lineage.set_options(options);
}

/// The origin of a step. It takes the delay out of `trigger`.
FiringOrigin make_step_origin(const site::LeaderContext& context, FiringOrigin origin,
                              program::Trigger& trigger) {
  const Duration delay = *std::exchange(trigger.delay, std::nullopt);
  origin.event_time += delay;
  trigger.deadline = trigger.deadline.value_or(kDefaultDeadline);
  origin.deadline = origin.event_time + *trigger.deadline;
  origin.lineage.data_deadline = WallTime::max();
  program::FiringOptions options = trigger.is_shadow ? program::FiringOptions{.is_shadow = true}
                                                     : origin.lineage.decode_options();
  if (options.hold_off) {
    delay_hold_off(*options.hold_off, delay);
  }
  options.step = {origin.step_rule};
  program::OptionsExtension& extension = options.extension;
  if (context.state.version.active >= kClusterVersion8) {
    extension.scheduled_at = context.node.now.wall;
    extension.forward_offset = context.log.get_forward_offset();
    add_ancestor(extension, origin.lineage.root_rule);
    add_ancestor(extension, origin.step_rule);
    for (const program::RuleId rule : std::exchange(trigger.invocation.inline_rules, {})) {
      add_ancestor(extension, rule);
    }
    for (program::AncestorRule& rule : extension.rules) {
      rule.armed_at = context.state.arming.find_arming_time(rule.id);
    }
  }
  const auto add_signature = [&](const program::Invocation& invocation) {
    if (const program::Program* procedure = origin.catalog->find_procedure(invocation.procedure)) {
      options.step->signatures.push_back(hash_signature(*procedure));
      if (extension.is_step()) {
        extension.parameters.push_back(list_parameters(*procedure));
      }
    }
  };
  add_signature(trigger.invocation);
  if (trigger.contingency) {
    add_signature(*trigger.contingency);
  }
  origin.lineage.set_options(options);
  return origin;
}

/// The nearest rule that has led to a step of `parent`, as far as that is known.
program::RuleId find_step_rule(const Transaction& parent, const program::Trigger& trigger) {
  const program::Rule* const rule =
      parent.catalog->rules->find_rule(trigger.rule.empty() ? parent.info.rule : trigger.rule);
  if (rule != nullptr) {
    return rule->id;
  }
  return parent.lineage.decode_options().step.value_or(program::StepOptions()).rule;
}

}  // namespace

std::pair<WallTime, DeadlineSource> derive_deadline(const FiringOrigin& origin,
                                                    const program::Trigger& trigger, WallTime now) {
  // A sample can still be fresh when it is older than kMaxTimeout.
  const WallTime start = now - origin.event_time > kMaxTimeout / 2 ? now : origin.event_time;
  return std::min({
      std::pair(trigger.deadline ? origin.event_time + *trigger.deadline : start + kMaxTimeout,
                DeadlineSource::kDeclared),
      std::pair(origin.deadline + trigger.extension, DeadlineSource::kParent),
      std::pair(origin.lineage.data_deadline, DeadlineSource::kData),
  });
}

std::vector<state::ExpectedFiring> list_remote_children(const Run& run, ShardId own_shard) {
  std::vector<state::ExpectedFiring> children;
  const std::vector<state::Firing>& unpacked = run.completion.unpacked_children;
  const std::span infos = std::span(run.child_infos).last(unpacked.size());
  for (std::size_t index = 0; index < unpacked.size(); ++index) {
    const state::Firing& child = unpacked[index];
    if (get_home_shard(child.id) == own_shard) {
      continue;
    }
    children.push_back({child.id, infos[index].deadline, child.description, child.contingency});
  }
  return children;
}

TransactionId FiringFactory::allocate_id(ShardId home) {
  return state::make_firing_id(context_.get_shard(), context_.term, home, ++id_count_);
}

// A child stays here, where it gets its outcome on time, if its site has fallen silent or the link
// has no room for its handoff.
ShardId FiringFactory::select_home(const FiringOrigin& origin, ShardId requested_shard,
                                   WallTime deadline, Criticality criticality) {
  constexpr Duration kFailoverTime = std::chrono::milliseconds(100);
  if (origin.has_failed) {
    return context_.get_shard();
  }
  // A participant logs the child with its vote, and so answers it whatever the state of the link.
  if (std::ranges::count(origin.participants, requested_shard, &program::WriteSet::Part::shard) >
      0) {
    return requested_shard;
  }
  requested_shard = avoid_overloaded_shard(context_, requested_shard, criticality);
  if (requested_shard == context_.get_shard() || !context_.router.is_reachable(requested_shard) ||
      criticality < context_.router.get_link_level(requested_shard)) {
    return context_.get_shard();
  }
  context_.router.prepare_contact(requested_shard);
  const bool is_ready = context_.router.has_heard_recently(requested_shard);
  return is_ready || deadline - context_.node.now.wall > kFailoverTime ? requested_shard
                                                                       : context_.get_shard();
}

TransactionInfo FiringFactory::make_info(const FiringOrigin& origin, program::Trigger& trigger,
                                         std::uint32_t position) {
  const auto [deadline, deadline_source] = derive_deadline(origin, trigger, context_.node.now.wall);
  const SiteId site = trigger.site.value_or(origin.default_site.value_or(context_.get_site()));
  const Criticality criticality = trigger.criticality.value_or(origin.criticality);
  // Another site could not tell that it is in shadow mode if its handoff were lost.
  const ShardId home =
      trigger.is_shadow
          ? context_.get_shard()
          : select_home(origin, select_child_shard(context_.node, site, origin.participants),
                        deadline, criticality);
  return {.id = origin.predicted_id && get_home_shard(*origin.predicted_id) == home
                    ? *origin.predicted_id
                    : allocate_id(home),
          .deadline = deadline,
          .event_time = origin.event_time,
          .criticality = criticality,
          .criticality_source = trigger.criticality             ? CriticalitySource::kDeclared
                                : trigger.has_criticality_error ? CriticalitySource::kFailed
                                                                : CriticalitySource::kInherited,
          .deadline_source = deadline_source,
          .coupling = trigger.coupling,
          .depth = origin.depth,
          .position = position,
          .parent = origin.parent,
          .rule = std::move(trigger.rule),
          .procedure = std::move(trigger.invocation.procedure),
          .arguments = std::move(trigger.invocation.arguments)};
}

state::Firing FiringFactory::make_firing(const FiringOrigin& origin, program::Trigger&& trigger,
                                         std::uint32_t position, TransactionInfo* decoded_info) {
  if (trigger.delay) [[unlikely]] {
    const FiringOrigin step_origin = make_step_origin(context_, origin, trigger);
    return make_firing(step_origin, std::move(trigger), position, decoded_info);
  }
  const std::vector<program::RuleId> inline_rules = std::move(trigger.invocation.inline_rules);
  state::Description description{make_info(origin, trigger, position), origin.reading};
  const SiteId site = trigger.site.value_or(origin.default_site.value_or(context_.get_site()));
  const ShardId home = get_home_shard(description.info.id);
  TransactionInfo& info = description.info;
  state::Firing firing{info.id, Bytes(encode_temporary(description, context_.scratch)),
                       origin.lineage};
  if (trigger.is_shadow && !firing.lineage.is_step()) [[unlikely]] {
    firing.lineage.set_options({.is_shadow = true});
  }
  if (!inline_rules.empty() && context_.state.version.active >= kClusterVersion8) [[unlikely]] {
    add_ancestors(firing.lineage, inline_rules);
  }
  // A firing that its home does not expect names that site too, for rules::OverdueHandoffMonitor.
  const bool is_unexpected =
      home != context_.get_shard() &&
      std::ranges::count(origin.participants, home, &program::WriteSet::Part::shard) == 0;
  if (get_site(home) != site || is_unexpected || trigger.error) [[unlikely]] {
    program::FiringOptions options = firing.lineage.decode_options();
    options.requested_site = site;
    options.error = std::move(trigger.error);
    firing.lineage.set_options(options);
  }
  if (decoded_info != nullptr && trigger.contingency) {
    *decoded_info = info;
  } else if (decoded_info != nullptr) {
    *decoded_info = std::move(info);
    return firing;
  }
  if (trigger.contingency) {
    info.id = allocate_id(home);
    info.procedure = std::move(trigger.contingency->procedure);
    info.arguments = std::move(trigger.contingency->arguments);
    const Duration time_left =
        std::max(info.deadline - std::max(context_.node.now.wall, info.event_time), Duration());
    firing.contingency = {info.id, Bytes(encode_temporary(description, context_.scratch)),
                          trigger.contingency_reserve.value_or(time_left / 2)};
  }
  return firing;
}

FiringOrigin FiringFactory::make_child_origin(const Transaction& parent, WallTime data_deadline) {
  const TransactionInfo& info = parent.info;
  const program::Effects& effects = parent.attempt.run->effects;
  FiringOrigin origin{info.id,
                      info.event_time,
                      info.deadline,
                      info.criticality,
                      static_cast<std::uint8_t>(info.depth + 1),
                      parent.lineage};
  // A probe runs at its sensor's site, whatever its home.
  origin.default_site = parent.probe ? info.id.get_home() : context_.get_site();
  if (!parent.lineage.options.empty()) [[unlikely]] {
    program::FiringOptions options = parent.lineage.decode_options();
    origin.default_site = options.requested_site ? options.requested_site : origin.default_site;
    origin.lineage.set_options(
        {.is_shadow = options.is_shadow,
         .hold_off = effects.owns_hold_off ? std::nullopt : std::move(options.hold_off),
         .extension = {std::move(options.extension.rules)}});
  }
  if (info.depth > 0 && !info.rule.empty() && context_.state.version.active >= kClusterVersion8) {
    if (const program::Rule* rule = parent.catalog->rules->find_rule(info.rule)) {
      add_ancestors(origin.lineage, {&rule->id, 1});
    }
  }
  // The children of shadow rules take nothing from the others.
  const auto child_count =
      std::max<std::int32_t>(1, static_cast<std::int32_t>(std::ranges::count(
                                    effects.triggers, false, &program::Trigger::is_shadow)));
  const std::int32_t budget = parent.lineage.descendant_budget - child_count;
  origin.lineage.data_deadline = data_deadline;
  origin.lineage.descendant_budget = budget < 0 ? -1 : budget / child_count;
  if (effects.owns_hold_off && context_.state.version.active >= kClusterVersion8) [[unlikely]] {
    pass_started_hold_off(parent.lineage, origin.lineage);
  }
  return origin;
}

bool FiringFactory::is_plain_child(const FiringOrigin& origin,
                                   const program::Trigger& trigger) const {
  return !trigger.is_shadow && !trigger.contingency && !trigger.error && !trigger.delay &&
         trigger.invocation.inline_rules.empty() &&
         trigger.site.value_or(*origin.default_site) == context_.get_site();
}

void FiringFactory::pack_child(const FiringOrigin& origin, const TransactionInfo& info,
                               const std::optional<state::EpisodeLink>& link,
                               std::vector<state::FiringBatch>& batches) {
  constexpr std::size_t kTypicalBatchBytes = 1000;
  if (batches.empty() || batches.back().id != state::get_batch_id(info.id)) {
    state::FiringBatch& batch = batches.emplace_back(
        state::FiringBatch{state::get_batch_id(info.id), 0, origin.lineage, link});
    if (link) {
      batch.episode->action_key.clear();
    }
    batch.children.reserve(kTypicalBatchBytes);
  }
  // A state::Description.
  encode_temporary(info, context_.scratch);
  encode_to(context_.scratch, origin.reading);
  batches.back().add_child(info.id, context_.scratch.get_view(),
                           link ? ByteView(link->action_key) : ByteView());
}

std::vector<state::Firing> FiringFactory::make_children(
    Transaction& parent, WallTime data_deadline,
    std::span<const program::WriteSet::Part> participants,
    std::vector<state::FiringBatch>* batches) {
  std::vector<program::Trigger>& triggers = parent.attempt.run->effects.triggers;
  std::vector<state::Firing> children;
  if (triggers.empty()) {
    return children;
  }
  FiringOrigin origin = make_child_origin(parent, data_deadline);
  origin.participants = participants;
  const std::int32_t live_budget = origin.lineage.descendant_budget;
  const std::int32_t shadow_budget =
      std::min(live_budget, kMaxDescendants / static_cast<std::int32_t>(triggers.size()));
  std::optional<ChildKeyBuilder> keys;
  if (parent.is_episode_member() && parent.episode->is_root()) {
    keys.emplace(parent, *origin.default_site, context_.scratch);
  }
  // Invariant: the children of two parents never have the id of one batch.
  id_count_ |= state::kMaxBatchSize - 1;
  std::vector<TransactionInfo>& infos = parent.attempt.run->child_infos;
  infos.clear();
  infos.reserve(triggers.size());
  std::optional<state::EpisodeLink> link;
  for (std::uint32_t index = 0; index < triggers.size(); ++index) {
    program::Trigger& trigger = triggers[index];
    if (!parent.episode || !is_counted_child(parent, trigger)) {
      link.reset();
    } else if (!link) {
      link = make_child_link(*parent.episode);
    }
    if (link && keys && !keys->assign_key(trigger, link)) {
      continue;
    }
    origin.lineage.descendant_budget = trigger.is_shadow ? shadow_budget : live_budget;
    if (trigger.delay) [[unlikely]] {
      origin.step_rule = find_step_rule(parent, trigger);
      origin.catalog = parent.catalog.get();
    }
    origin.predicted_id = find_predicted_id(*parent.attempt.run, index);
    // Packed ids ascend, but a predicted child's is lower than those of the others.
    const bool is_ascending =
        !origin.predicted_id || infos.empty() || infos.back().id < *origin.predicted_id;
    if (batches != nullptr && children.empty() && is_ascending && is_plain_child(origin, trigger)) {
      pack_child(origin, infos.emplace_back(make_info(origin, trigger, index)), link, *batches);
      continue;
    }
    children.reserve(triggers.size());
    children.emplace_back(make_firing(origin, std::move(trigger), index, &infos.emplace_back()))
        .episode = std::exchange(link, std::nullopt);
  }
  return children;
}

}  // namespace firmdb::txn
