#include "rules/firing_order.h"
#include "state/firing_id.h"

#include <fmt/format.h>

#include <ranges>

namespace firmdb::rules {
namespace {

/// Percentages of the time that a firing has left when it starts to wait.
constexpr int kProbePercent = 10;
constexpr int kSupersedePercent = 33;
constexpr int kTimeoutPercent = 60;
/// Bounds the delay of a trip by a replacement that hangs.
constexpr Duration kMaxProtectionTime = std::chrono::seconds(1);
/// After this many supersessions in succession, a rule counts as starved.
constexpr int kMaxSupersededCount = 2;
constexpr std::ptrdiff_t kMaxFamiliesPerSensor = 256;
/// Bounds the time of a poll. The remaining sensors wait for the next one.
constexpr std::size_t kMaxFamiliesPerPoll = 2048;

/// Returns the demand with which `root` aborts an earlier family, or nullopt if it may abort none
/// of it. `is_own_predecessor`: that family is of the same rule, and started before `root` waited.
/// `may_write`: `root` is a repeat whose write the family could overwrite.
///
/// While its condition holds, no later sample contradicts a family. Without this, a rule that fires
/// on every sample would abort each slower firing, including its own.
std::optional<state::Demand> make_root_demand(const SensorFiring& root, bool is_episode_open,
                                              bool is_own_predecessor, bool may_write) {
  state::Demand demand{.is_superseded = true};
  // A repeat says nothing new about the sensor.
  if (!is_episode_open && (!root.is_repeat || (root.replaces_first_firing && is_own_predecessor))) {
    return demand;
  }
  demand.max_superseded_criticality = root.criticality;
  if (root.is_repeat && !is_own_predecessor && !may_write) {
    if (root.criticality == 0) {
      return std::nullopt;
    }
    --demand.max_superseded_criticality;
  }
  return demand;
}

}  // namespace

FiringOrder::FiringOrder(site::LeaderContext& context, txn::Coordinator& coordinator,
                         HandoffService& handoffs, participant::FenceEnforcer& fences,
                         txn::FiringFactory& firings)
    : context_(context),
      coordinator_(coordinator),
      handoffs_(handoffs),
      fences_(fences),
      firings_(firings) {
  inherit_firings();
}

FiringOrder::Family* FiringOrder::find_family(Families& families, const state::Firing& firing) {
  Family* found = nullptr;
  for (Family& family : families) {
    if (std::ranges::count(family.members, firing.id) > 0) {
      return &family;
    }
    if (found == nullptr && family.rule == firing.lineage.root_rule &&
        family.link_time == firing.episode->started_at) {
      found = &family;
    }
  }
  return found;
}

// A family with a descendant has started, so it precedes every root. Roots have ids in the order of
// their samples.
void FiringOrder::inherit_firings() {
  std::vector<const state::Firing*> firings;
  context_.state.firings.visit_all([&](const state::Firing& firing) {
    if (!firing.episode || firing.episode->is_handed_over()) {
      return;
    }
    if (firing.is_result_unknown()) {
      add_overdue_member(firing, is_episode_open(firing), {});
    } else {
      firings.push_back(&firing);
    }
  });
  std::ranges::sort(firings, {}, [](const state::Firing* firing) {
    return std::tuple(firing->is_sensor_root(), state::get_firing_term(firing->id),
                      state::get_firing_source(firing->id), firing->id.sequence);
  });
  for (const state::Firing* firing : firings) {
    const state::EpisodeLink& link = *firing->episode;
    Families& families = sensors_[link.key];
    if (Family* family = firing->is_sensor_root() ? nullptr : find_family(families, *firing)) {
      family->members.push_back(firing->id);
      continue;
    }
    const TransactionInfo info = firing->decode_info();
    const WallTime event_time = info.event_time + firing->lineage.step_offset;
    state::RowEpisodes* row = context_.state.episodes.find(link.key);
    const state::Episode* episode =
        row != nullptr ? row->find_episode(firing->lineage.root_rule) : nullptr;
    Family& family = families.emplace_back(Family{.rule = firing->lineage.root_rule,
                                                  .link_time = link.started_at,
                                                  .event_time = event_time,
                                                  .is_episode_open = is_episode_open(*firing),
                                                  .is_shadow = firing->lineage.is_shadow(),
                                                  .root_criticality = info.criticality,
                                                  .members = {firing->id}});
    SensorFiring root{*firing,
                      event_time,
                      context_.node.steps.rebase_time(info.deadline, firing->lineage.step_offset),
                      info.criticality,
                      family.is_episode_open && episode->started_at != event_time,
                      true};
    root.is_due = root.is_repeat && (link.is_counted() || !episode->progress.may_have_written());
    const bool is_unordered = context_.state.unordered_firings.contains(firing->id);
    if (is_unordered) {
      // The demands of the former leader are lost.
      const std::span earlier = std::span<Family>(families).first(families.size() - 1);
      std::ranges::for_each(earlier, [&](Family& other) { refresh_family(other); });
      family.waiter = std::make_unique<Waiter>(Waiter{root, context_.node.now.monotonic});
      family.waiter->effect = root.is_due ? Effect::kWrite : Effect::kNotProbed;
      supersede_families(earlier, family);
      family.waiter = nullptr;
      mark_unordered(earlier, family);
    }
    if (!firing->is_sensor_root() || coordinator_.find_transaction(firing->id) != nullptr) {
      family.started_at = context_.node.now.monotonic;
      if (is_unordered) {
        coordinator_.impose_demand(firing->id, family.demand);
      }
    } else if (is_unordered) {
      start_root(family, std::move(root));
    } else {
      queue_root(families, std::move(root), std::nullopt);
    }
  }
}

bool FiringOrder::is_episode_open(const state::Firing& firing) const {
  state::RowEpisodes* row = context_.state.episodes.find(firing.episode->key);
  const state::Episode* episode =
      row != nullptr ? row->find_episode(firing.lineage.root_rule) : nullptr;
  return episode != nullptr && episode->started_at <= firing.episode->started_at;
}

void FiringOrder::add_overdue_member(const state::Firing& firing, bool is_open,
                                     state::Demand demand) {
  const state::FamilyId family = firing.compute_family_id(context_.get_shard());
  if (demand.is_superseded) {
    fences_.raise_fences(std::array{state::Fence{family, demand.max_superseded_criticality}});
  }
  if (const std::optional<state::Fence> fence = fences_.get_fences().find_fence(family)) {
    demand.merge({.is_superseded = true, .max_superseded_criticality = fence->max_criticality});
  }
  overdue_.add_member(firing.episode->key,
                      {firing.id, family, firing.lineage.root_rule,
                       firing.decode_info().event_time + firing.lineage.step_offset, is_open,
                       handoffs_.get_criticality(firing), std::move(demand)});
}

std::vector<state::Fence> FiringOrder::list_overdue_fences(const Family& family,
                                                           const SensorFiring& root) {
  const state::EpisodeLink& link = *root.firing.episode;
  return overdue_.list_fences(
      link.key, family.event_time, [&](const OverdueFamilies::Member& member) {
        const bool has_same_rule = member.rule == family.rule;
        // A retry under until_committed does not replace the overdue children of its episode.
        return has_same_rule && member.is_episode_open && link.rule != 0
                   ? std::nullopt
                   : make_root_demand(root, member.is_episode_open, has_same_rule, root.is_due);
      });
}

void FiringOrder::submit_firing(SensorFiring root, std::optional<Error> error) {
  const state::Firing& firing = root.firing;
  if (!superseding_rules_.empty() && !root.replaces_superseded_firing) [[unlikely]] {
    superseding_rules_.erase(EpisodeId(firing.episode->key, firing.lineage.root_rule));
  }
  Families& families = sensors_[firing.episode->key];
  families.push_back({.rule = firing.lineage.root_rule,
                      .link_time = firing.episode->started_at,
                      .event_time = root.event_time,
                      .is_shadow = firing.lineage.is_shadow(),
                      .is_once = root.is_once,
                      .is_confirmed = root.has_condition && (!root.is_repeat || root.is_due),
                      .protected_until = root.replaces_superseded_firing
                                             ? context_.node.now.monotonic + kMaxProtectionTime
                                             : MonotonicTime(),
                      .root_criticality = root.criticality,
                      .members = {firing.id}});
  queue_root(families, std::move(root), std::move(error));
}

void FiringOrder::queue_root(Families& families, SensorFiring root, std::optional<Error> error) {
  Family& family = families.back();
  const auto is_earlier = [&](const Family& other) { return other.precedes(family); };
  // A firing that is past its deadline can have no effect.
  if (std::ranges::none_of(families, is_earlier) || root.deadline <= context_.node.now.wall) {
    if (error) {
      if (root.firing.contingency) {
        attach_fences(family, root);
      }
      coordinator_.end_firing(root.firing, Status::kAborted, std::move(*error));
    } else {
      start_root(family, std::move(root));
    }
    return;
  }
  context_.node.metrics.increment(site::Counter::kOrderWaits);
  mark_changed(root.firing.episode->key);
  family.waiter = std::make_unique<Waiter>(Waiter{std::move(root), context_.node.now.monotonic});
  for (Family& other : families) {
    if (other.rule == family.rule && is_earlier(other)) {
      family.waiter->follows_own_rule = true;
      if (other.waiter) {
        other.waiter->has_successor = true;
      }
    }
  }
  set_timeouts(*family.waiter);
  if (error) {
    end_waiter(family, Status::kAborted, std::move(*error));
  }
  if (family.waiter && std::ssize(families) > kMaxFamiliesPerSensor &&
      std::ranges::count(families, family.is_shadow, &Family::is_shadow) > kMaxFamiliesPerSensor) {
    shed_waiter(families, family.is_shadow);
  }
  // A waiter that is as critical has raised its own predecessors already.
  const Family* raiser = nullptr;
  for (Family& other : families | std::views::reverse) {
    if (!family.waiter || (raiser != nullptr && other.precedes(*raiser))) {
      return;
    }
    if (is_earlier(other)) {
      impose_demand(other, {family.root_criticality});
      raiser = other.waiter && other.root_criticality >= family.root_criticality ? &other : raiser;
    }
  }
}

void FiringOrder::shed_waiter(Families& families, bool is_shadow) {
  absl::flat_hash_map<program::RuleId, int> waiter_counts;
  for (const Family& other : families) {
    waiter_counts[other.rule] += other.waiter ? 1 : 0;
  }
  const auto get_rank = [&](const Family& family) {
    return std::pair(family.root_criticality, -waiter_counts.at(family.rule));
  };
  Family* victim = &families.back();
  for (Family& other : families | std::views::reverse) {
    if (other.waiter && other.is_shadow == is_shadow && get_rank(other) < get_rank(*victim)) {
      victim = &other;
    }
  }
  while (victim->waiter) {
    end_waiter(
        *victim, Status::kRefused,
        {Reason::kOverload, fmt::format("its sensor has {} open firings", kMaxFamiliesPerSensor)});
  }
}

void FiringOrder::mark_changed(const program::Key& key) {
  if (changed_keys_.insert(key).second) {
    changed_sensors_.push_back(key);
  }
}

void FiringOrder::set_timeouts(Waiter& waiter) {
  const Instant now = context_.node.now;
  const state::Firing& firing = waiter.root.firing;
  Duration time_left = waiter.root.deadline - now.wall;
  if (time_left > firing.get_contingency_reserve()) {
    time_left -= firing.get_contingency_reserve();
  }
  waiter.supersede_at = now.monotonic + (time_left * kSupersedePercent / 100);
  waiter.timeout_at = now.monotonic + (time_left * kTimeoutPercent / 100);
  waiter.probe_at = now.monotonic + (time_left * kProbePercent / 100);
  if (waiter.root.is_due) {
    timers_.add_timer(waiter.probe_at, firing.episode->key);
  }
  timers_.add_timer(waiter.supersede_at, firing.episode->key);
  timers_.add_timer(waiter.timeout_at, firing.episode->key);
}

void FiringOrder::attach_fences(Family& family, SensorFiring& root) {
  if (!family.is_shadow) {
    state::merge_fences(family.demand.fences, list_overdue_fences(family, root));
    fences_.raise_fences(family.demand.fences);
    root.firing.episode->extension.fences = family.demand.fences;
  }
}

void FiringOrder::start_root(Family& family, SensorFiring root) {
  family.started_at = context_.node.now.monotonic;
  attach_fences(family, root);
  if (get_home_shard(root.firing.id) != context_.get_shard()) {
    // Otherwise on_firing_logged() hands it over.
    if (const state::Firing* logged = context_.state.firings.find(root.firing.id)) {
      handoffs_.dispatch_firing(*logged, family.demand);
    }
  } else if (root.is_admitted) {
    coordinator_.start_firing(root.firing, family.demand);
  } else {
    coordinator_.get_admission().admit_firing(std::move(root.firing),
                                              std::max(root.criticality, family.demand.criticality),
                                              root.deadline);
  }
}

void FiringOrder::start_waiter(Family& family) {
  start_root(family, std::move(std::exchange(family.waiter, nullptr)->root));
}

void FiringOrder::end_waiter(Family& family, Status status, Error error) {
  SensorFiring& root = family.waiter->root;
  if (get_home_shard(root.firing.id) != context_.get_shard()) {
    // Only its home can record its outcome.
    family.demand.merge({.is_superseded = true});
    start_waiter(family);
  } else if (root.firing.contingency) {
    state::Firing contingency = root.firing.take_contingency();
    coordinator_.end_firing(root.firing, status, std::move(error));
    root.firing = std::move(contingency);
    root.is_admitted = true;
    set_timeouts(*family.waiter);
  } else {
    coordinator_.end_firing(root.firing, status, std::move(error));
    family.waiter = nullptr;
  }
}

void FiringOrder::impose_demand(Family& family, const state::Demand& demand) {
  if (!family.demand.merge(demand)) {
    return;
  }
  if (family.waiter) {
    while (family.waiter && demand.is_superseded) {
      end_waiter(family, Status::kAborted, {Reason::kSuperseded});
    }
    return;
  }
  for (const TransactionId& id : family.members) {
    handoffs_.impose_demand(id, family.demand);
  }
}

bool FiringOrder::has_family(ByteView key, program::RuleId rule, WallTime min_link_time) const {
  const auto sensor = sensors_.find(absl::string_view(key.data(), key.size()));
  return sensor != sensors_.end() && std::ranges::any_of(sensor->second, [&](const Family& family) {
           return family.rule == rule && family.link_time >= min_link_time;
         });
}

void FiringOrder::raise_families(ByteView key, program::RuleId rule, Criticality criticality) {
  const std::span<Family> families = sensors_.at(absl::string_view(key.data(), key.size()));
  for (std::size_t index = 0; index < families.size(); ++index) {
    Family& family = families[index];
    if (family.rule != rule ||
        criticality <= std::max(family.root_criticality, family.demand.criticality)) {
      continue;
    }
    impose_demand(family, {criticality});
    for (Family& earlier : families.first(family.waiter ? index : 0)) {
      if (earlier.precedes(family)) {
        impose_demand(earlier, {criticality});
      }
    }
  }
}

std::vector<TransactionInfo> FiringOrder::list_children(ByteView key, program::RuleId rule) const {
  std::vector<TransactionInfo> children;
  const auto sensor = sensors_.find(absl::string_view(key.data(), key.size()));
  for (const Family& family : sensor != sensors_.end() ? std::span<const Family>(sensor->second)
                                                       : std::span<const Family>()) {
    for (const TransactionId& id : family.members) {
      const state::Firing* firing = family.rule == rule ? context_.state.firings.find(id) : nullptr;
      if (firing != nullptr && !firing->is_sensor_root()) {
        children.push_back(firing->decode_info());
        children.back().criticality =
            std::max(children.back().criticality, family.demand.criticality);
      }
    }
  }
  return children;
}

bool FiringOrder::has_waiter(ByteView key, program::RuleId rule) const {
  const auto sensor = sensors_.find(absl::string_view(key.data(), key.size()));
  return sensor != sensors_.end() && std::ranges::any_of(sensor->second, [&](const Family& family) {
           return family.rule == rule && family.waiter;
         });
}

void FiringOrder::on_episode_ended(ByteView key, program::RuleId rule) {
  overdue_.end_episode(key, rule);
  if (!preempted_episodes_.empty() || !superseding_rules_.empty()) [[unlikely]] {
    superseding_rules_.erase(EpisodeId(key, rule));
    preempted_episodes_.erase(EpisodeId(key, rule));
  }
  const auto sensor = sensors_.find(absl::string_view(key.data(), key.size()));
  if (sensor == sensors_.end()) {
    return;
  }
  for (Family& family : sensor->second) {
    family.is_episode_open = family.is_episode_open && family.rule != rule;
  }
  if (sensor->second.size() > 1) {
    mark_changed(sensor->first);
  }
}

void FiringOrder::on_condition_unmatched(ByteView key, program::RuleId rule) {
  if (const auto sensor = sensors_.find(absl::string_view(key.data(), key.size()));
      sensor != sensors_.end()) {
    for (Family& family : sensor->second) {
      family.is_confirmed = family.is_confirmed && family.rule != rule;
    }
  }
}

void FiringOrder::on_firing_logged(const state::Firing& firing) {
  Family& family = *find_family(sensors_.at(firing.episode->key), firing);
  if (std::ranges::count(family.members, firing.id) == 0) {
    family.members.push_back(firing.id);
  }
  if (!family.waiter) {
    handoffs_.dispatch_firing(firing, family.demand);
  }
}

void FiringOrder::on_firing_ended(const state::Firing& firing) {
  if (firing.is_result_unknown()) {
    overdue_.remove_member(firing.episode->key, firing.id);
    return;
  }
  const auto sensor = sensors_.find(firing.episode->key);
  Families& families = sensor->second;
  Family* family = find_family(families, firing);
  family->members.erase(std::ranges::find(family->members, firing.id));
  if (get_home_shard(firing.id) != context_.get_shard() && handoffs_.is_awaited(firing.id)) {
    add_overdue_member(firing, family->is_episode_open, family->demand);
  }
  if (!family->members.empty()) {
    state::RowEpisodes* row =
        firing.episode->rule != 0 ? context_.state.episodes.find(sensor->first) : nullptr;
    const state::Episode* episode =
        row != nullptr ? row->find_episode(firing.episode->rule) : nullptr;
    if (episode != nullptr && episode->progress.has_failure(firing.episode->action_key)) {
      family->retry_criticality =
          std::max(family->retry_criticality, firing.decode_info().criticality);
      mark_changed(sensor->first);
    }
    return;
  }
  if (families.size() == 1) {
    sensors_.erase(sensor);
  } else {
    // A probe that has found nothing to write may precede a write of this family.
    for (Family& other : families) {
      if (other.waiter && other.rule == family->rule &&
          family->started_at != MonotonicTime::max() &&
          (other.waiter->effect == Effect::kNone || other.waiter->effect == Effect::kProbing)) {
        other.waiter->effect = Effect::kNotProbed;
      }
    }
    families.erase(family);
    mark_changed(sensor->first);
  }
}

bool FiringOrder::is_unreachable(const Family& family) const {
  return !family.waiter && std::ranges::all_of(family.members, [&](const TransactionId& id) {
    if (get_home_shard(id) != context_.get_shard()) {
      return !context_.router.is_reachable(get_home_shard(id));
    }
    // It has proposed commit, so its timestamp precedes that of any later firing.
    const txn::Transaction* member = coordinator_.find_transaction(id);
    return member != nullptr && member->stage == txn::Stage::kDeciding &&
           member->info.deadline + kAnswerGrace < context_.node.now.wall;
  });
}

std::optional<state::Demand> FiringOrder::make_supersession(const Family& family,
                                                            const Family& later) {
  const Waiter& waiter = *later.waiter;
  const bool is_other_rule = family.rule != later.rule;
  if (waiter.effect == Effect::kNone && is_other_rule && family.is_episode_open) {
    return std::nullopt;
  }
  // Invariant: nothing that a write may contradict is overtaken without a fence, unless it is more
  // critical.
  const bool may_write =
      waiter.effect == Effect::kWrite || waiter.root.replaces_first_firing ||
      (waiter.root.is_due && waiter.effect != Effect::kNone && family.is_unreachable);
  std::optional<state::Demand> demand = make_root_demand(
      waiter.root, family.is_episode_open, !is_other_rule && family.started_at <= waiter.queued_at,
      is_other_rule && may_write);
  if (demand && is_other_rule && !family.is_episode_open) {
    // A check can be less critical than the child that it would trigger.
    demand->max_superseded_criticality =
        std::max(demand->max_superseded_criticality, waiter.write_criticality);
  }
  return demand;
}

bool FiringOrder::is_compatible(const Family& family, const Family& later) {
  const SensorFiring& root = later.waiter->root;
  if (family.rule == later.rule || !family.is_confirmed || !family.is_episode_open ||
      family.demand.is_superseded || family.criticality > root.criticality) {
    return false;
  }
  const bool is_equal = family.criticality == root.criticality;
  if (family.is_once && !is_equal) {
    // It would not fire again after a supersession, so it must not follow the more critical one.
    return false;
  }
  // A fence costs an unreachable one little, but a repeat that is no more critical raises none.
  return family.is_unreachable ? root.is_due && is_equal
                               : !root.is_repeat || root.is_due || !is_equal;
}

bool FiringOrder::depends_on_effect(const Family& family, const Family& later) {
  const Criticality criticality = later.waiter->root.criticality;
  return family.precedes(later) && family.rule != later.rule &&
         !family.demand.supersedes(family.criticality) && !is_compatible(family, later) &&
         (family.criticality == criticality ||
          (family.criticality < criticality
               ? family.is_episode_open
               : !family.is_episode_open &&
                     family.criticality <= later.waiter->root.max_child_criticality));
}

bool FiringOrder::is_starved_by(const Family& family, const Family& later) const {
  const auto rules =
      superseding_rules_.find(EpisodeId(later.waiter->root.firing.episode->key, family.rule));
  return rules != superseding_rules_.end() &&
         std::ranges::count(rules->second, later.rule) >= kMaxSupersededCount;
}

bool FiringOrder::is_protected(const Family& family, const Family& later) const {
  const Criticality criticality = family.criticality;
  if (family.demand.supersedes(criticality)) {
    return false;
  }
  // Invariant: no equally critical rule, not even its own, aborts every attempt of a rule.
  const MonotonicTime now = context_.node.now.monotonic;
  // A rule's newest firing may be its last one, which determines the final state.
  const bool is_replaceable =
      later.waiter->has_successor ||
      (family.superseded_count >= kMaxSupersededCount && !later.waiter->root.fires_on_change);
  // Before version 8, a refused `once` firing is not repeated.
  const bool may_refuse =
      !later.waiter->root.is_once || context_.state.version.active >= kClusterVersion8;
  if (may_refuse && !family.is_unreachable && criticality >= later.waiter->root.criticality &&
      (family.rule == later.rule ? now < family.self_protected_until && is_replaceable
                                 : now < family.protected_until && family.is_episode_open &&
                                       is_starved_by(family, later))) {
    return true;
  }
  const std::optional<state::Demand> demand = make_supersession(family, later);
  return !(demand && demand->supersedes(criticality));
}

void FiringOrder::supersede_families(std::span<Family> earlier, Family& family) {
  for (Family& other : earlier) {
    if (other.precedes(family) && !is_compatible(other, family) && !is_protected(other, family)) {
      const bool was_superseded = other.demand.is_superseded;
      impose_demand(other, make_supersession(other, family).value_or(state::Demand()));
      if (other.rule == family.rule && other.started_at != MonotonicTime::max()) {
        family.superseded_count = std::max(family.superseded_count, other.superseded_count + 1);
      }
      const SensorFiring& root = family.waiter->root;
      if (other.rule == family.rule || !other.is_episode_open || !other.demand.is_superseded) {
        continue;
      }
      const EpisodeId id(root.firing.episode->key, other.rule);
      if (other.criticality < root.criticality) {
        preempted_episodes_.insert(id);
      }
      if (!was_superseded && !is_starved_by(other, family)) {
        superseding_rules_[id].push_back(family.rule);
      }
    }
  }
}

void FiringOrder::start_probe(Family& family) {
  family.waiter->effect = Effect::kProbing;
  state::Firing probe = family.waiter->root.firing;
  auto description = *decode_bytes<state::Description>(probe.description);
  probe.id = description.info.id = firings_.allocate_id(get_home_shard(probe.id));
  probe.description = encode_bytes(description);
  probe.contingency.reset();
  prober_.start_probe({probe.episode->key, family.rule, family.link_time, family.event_time},
                      probe);
}

void FiringOrder::apply_probe(const ProbedSample& sample) {
  const auto sensor = sensors_.find(sample.key);
  for (Family& family :
       sensor != sensors_.end() ? std::span<Family>(sensor->second) : std::span<Family>()) {
    if (!family.waiter || family.rule != sample.rule || family.event_time != sample.sampled_at) {
      continue;
    }
    const bool needs_contingency =
        family.waiter->root.firing.contingency &&
        std::ranges::any_of(sample.failures, [](const ProbeFailure& failure) {
          return failure.key.empty() && failure.reason != Reason::kHeldOff;
        });
    Effect& effect = family.waiter->effect;
    effect = sample.failures.empty() ? Effect::kNone : Effect::kUnknown;
    effect = sample.has_write || needs_contingency ? Effect::kWrite : effect;
    family.waiter->write_criticality = sample.write_criticality;
    mark_changed(sample.key);
  }
}

bool FiringOrder::advance_probe(std::span<const Family> earlier, Family& family, bool can_wait) {
  const MonotonicTime now = context_.node.now.monotonic;
  const Waiter& waiter = *family.waiter;
  // The search is linear for each waiter, so it is skipped while it can change nothing.
  const bool is_early = waiter.effect == Effect::kNotProbed && can_wait && now < waiter.probe_at;
  if (!waiter.root.is_due || waiter.root.replaces_first_firing || is_early ||
      std::ranges::none_of(earlier, [&](const Family& other) {
        return other.rule != family.rule && depends_on_effect(other, family);
      })) {
    return true;
  }
  if (waiter.effect == Effect::kNotProbed && (!can_wait || now >= waiter.probe_at)) {
    start_probe(family);
  }
  if (waiter.effect != Effect::kNone) {
    return waiter.effect != Effect::kProbing || can_wait || now >= waiter.timeout_at;
  }
  // It may have an effect after the earlier ones, but it delays its rule's next sample.
  const bool yields = std::ranges::any_of(earlier, [&](const Family& other) {
    return other.precedes(family) && other.criticality >= waiter.root.criticality;
  });
  if (!can_wait || now >= (yields ? waiter.timeout_at : waiter.supersede_at)) {
    while (family.waiter) {
      end_waiter(
          family, Status::kAborted,
          {Reason::kNotNeeded,
           "it would write nothing, and an earlier firing of its sensor has no outcome yet"});
    }
  }
  return false;
}

void FiringOrder::mark_unordered(std::span<const Family> earlier, Family& family) const {
  family.demand.is_unordered = true;
  for (const Family& other : earlier) {
    for (const TransactionId& id : other.members) {
      const state::Firing* member = context_.state.firings.find(id);
      if (member == nullptr || !other.precedes(family)) {
        continue;
      }
      const state::FamilyId other_id = member->compute_family_id(context_.get_shard());
      if (other.demand.is_superseded) {
        fences_.raise_fences(
            std::array{state::Fence{other_id, other.demand.max_superseded_criticality}});
      }
      if (const std::optional<state::Fence> fence = fences_.get_fences().find_fence(other_id)) {
        state::merge_fences(family.demand.fences, {*fence});
      }
    }
  }
}

void FiringOrder::advance_waiter(std::span<Family> earlier, Family& family) {
  const auto has_predecessor = [&](auto predicate) {
    return std::ranges::any_of(
        earlier, [&](const Family& other) { return other.precedes(family) && predicate(other); });
  };
  if (!has_predecessor([](const Family&) { return true; })) {
    start_waiter(family);
    return;
  }
  const MonotonicTime now = context_.node.now.monotonic;
  const bool can_wait = has_predecessor([&](const Family& other) { return !other.is_unreachable; });
  if (family.waiter->effect == Effect::kNone && (!can_wait || now >= family.waiter->supersede_at)) {
    // It may be idle only because an earlier firing of its rule has not written yet.
    for (Family& other : earlier) {
      if (other.rule == family.rule) {
        supersede_families({&other, 1}, family);
      }
    }
  }
  if (!advance_probe(earlier, family, can_wait) ||
      (can_wait && now < family.waiter->supersede_at)) {
    return;
  }
  const bool is_timed_out = !can_wait || now >= family.waiter->timeout_at;
  if (has_predecessor([&](const Family& other) {
        return !other.is_unreachable && !is_compatible(other, family) &&
               is_protected(other, family);
      })) {
    if (is_timed_out) {
      end_waiter(family, Status::kRefused,
                 {Reason::kDeadlineMissed, "an earlier firing of its sensor has no outcome yet"});
    }
    return;
  }
  supersede_families(earlier, family);
  if (is_timed_out || !has_predecessor([&](const Family& other) {
        return !other.is_unreachable && !is_compatible(other, family);
      })) {
    context_.node.metrics.increment(site::Counter::kUnorderedFirings);
    context_.log.append_record(state::UnorderedRecord{family.waiter->root.firing.id});
    mark_unordered(earlier, family);
    start_waiter(family);
  }
}

void FiringOrder::refresh_family(Family& family) const {
  const bool has_started = family.started_at != MonotonicTime::max();
  family.criticality = 0;
  for (const TransactionId& id : family.members) {
    const state::Firing* firing = has_started ? context_.state.firings.find(id) : nullptr;
    family.criticality =
        std::max(family.criticality,
                 firing != nullptr ? handoffs_.get_criticality(*firing) : family.root_criticality);
  }
  family.is_unreachable = is_unreachable(family);
}

// Otherwise each firing of a rule that is slower than its samples would start too late, or be
// aborted by the next one.
void FiringOrder::select_newest_waiter(std::span<Family> families) {
  const MonotonicTime now = context_.node.now.monotonic;
  const Family& oldest = families.front();
  const auto is_candidate = [&](const Family& family) {
    return family.waiter && family.rule == oldest.rule && family.is_shadow == oldest.is_shadow;
  };
  Family* selected = &families.front();
  for (Family& family : families) {
    if (is_candidate(family) && family.root_criticality >= selected->root_criticality &&
        now < family.waiter->supersede_at) {
      selected = &family;
    }
  }
  selected->self_protected_until = now + kMaxProtectionTime;
  for (Family& family : std::span(families.data(), selected)) {
    if (is_candidate(family) && family.root_criticality <= selected->root_criticality) {
      impose_demand(family, {.is_superseded = true});
    }
  }
}

void FiringOrder::advance_sensor(std::span<Family> families) {
  std::size_t refreshed_count = 0;
  for (std::size_t index = 0; index < families.size(); ++index) {
    Family& family = families[index];
    if (family.waiter && family.waiter->follows_own_rule &&
        context_.node.now.monotonic >= family.waiter->supersede_at &&
        family.self_protected_until == MonotonicTime() &&
        std::ranges::none_of(families.first(index),
                             [&](const Family& other) { return other.precedes(family); })) {
      select_newest_waiter(families.subspan(index));
    }
    if (family.waiter) {
      while (refreshed_count < index) {
        refresh_family(families[refreshed_count++]);
      }
      advance_waiter(families.first(index), family);
    } else if (family.retry_criticality > 0) {
      impose_demand(family, {family.retry_criticality});
    }
  }
}

void FiringOrder::poll() {
  for (const ProbedSample& sample : prober_.poll()) {
    apply_probe(sample);
  }
  timers_.run_due_timers(context_.node.now.monotonic,
                         [&](const program::Key& key) { mark_changed(key); });
  for (std::size_t family_count = 0;
       family_count < kMaxFamiliesPerPoll && !changed_sensors_.empty();) {
    const auto sensor = sensors_.find(changed_sensors_.front());
    changed_keys_.erase(changed_sensors_.front());
    changed_sensors_.pop_front();
    const std::span families =
        sensor != sensors_.end() ? std::span<Family>(sensor->second) : std::span<Family>();
    advance_sensor(families);
    family_count += 1 + families.size();
  }
}

}  // namespace firmdb::rules
