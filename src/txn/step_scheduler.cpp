#include "txn/step_scheduler.h"

#include <fmt/format.h>

#include "program/rule_set.h"
#include "state/firing_id.h"
#include "txn/child_home.h"
#include "txn/coordinator.h"
#include "txn/firing_factory.h"
#include "txn/step_arguments.h"

namespace firmdb::txn {
namespace {

/// Criticality 0 may fill half of it, and each criticality a thirtieth more.
constexpr std::size_t kMaxStepBytes = std::size_t{64} << 20U;
constexpr int kMaxStepsPerPoll = 64;
constexpr int kCanceledQueueIndex = kMaxCriticality + 1;
/// A step that is due checks at this interval whether its catalog has been compiled.
constexpr Duration kCatalogPollInterval = std::chrono::milliseconds(2);
constexpr Duration kMoveInterval = std::chrono::milliseconds(50);
/// A step that is due sooner than this and a round trip stays, because its handoff could delay it.
constexpr Duration kMinMoveLead = std::chrono::milliseconds(100);

/// Includes the copy in the replicated state.
std::size_t estimate_step_bytes(const state::Firing& firing) {
  return 2 * (sizeof firing + firing.description.size() + firing.sample.size() +
              (firing.contingency ? firing.contingency->description.size() : 0));
}

std::vector<program::AncestorRule> list_rules(const state::Firing& firing,
                                              const program::FiringOptions& options) {
  std::vector<program::AncestorRule> rules = options.extension.rules;
  if (!options.extension.is_step()) {
    rules = {{firing.lineage.root_rule}, {options.step->rule}};
    std::erase_if(rules, [](const program::AncestorRule& rule) { return rule.id == 0; });
  }
  return rules;
}

}  // namespace

StepScheduler::RuleStatus StepScheduler::get_rule_status(program::RuleId rule) const {
  RuleStatus status{context_.state.arming.find_disarmed_period(rule)};
  for (const CatalogPointer& catalog : catalogs_.get_versions()) {
    // A catalog can be older than the rule.
    if (const program::Rule* compiled = catalog->rules->find_rule(rule);
        compiled != nullptr ? !compiled->is_enabled : rule < catalog->source.next_id) {
      status.inactive_version = catalog->source.version;
      status.inactivity = compiled != nullptr ? fmt::format("rule {} is disabled", compiled->name)
                                              : "its rule is dropped";
      break;
    }
  }
  return status;
}

std::string StepScheduler::describe_cancellation(const Step& step,
                                                 const program::AncestorRule& rule,
                                                 const RuleStatus& status) const {
  // A disarming that has been undone counts if the step's source had not heard of its end, unless
  // it had certainly ended before the step was scheduled.
  if (const std::optional<state::DisarmedPeriod>& period = status.disarmed_period;
      period && (period->armed_at == WallTime::max() ||
                 (period->disarmed_at >= rule.armed_at &&
                  period->armed_at > step.scheduled_at - program::kMaxStartLead))) {
    return fmt::format("rule {} is disarmed", context_.state.arming.get_change(rule.id).rule_name);
  }
  // An older catalog says nothing about the rule that has fired.
  return status.inactive_version >= step.firing.lineage.catalog_version ? status.inactivity : "";
}

void StepScheduler::add_step(StepKey key, Step step) {
  for (const program::AncestorRule& rule : step.rules) {
    const auto known = steps_by_rule_.find(rule.id);
    const RuleStatus& status = known != steps_by_rule_.end()
                                   ? known->second.status
                                   : (steps_by_rule_[rule.id] = {get_rule_status(rule.id)}).status;
    if (step.cancellation.empty()) {
      step.cancellation = describe_cancellation(step, rule, status);
    }
  }
  if (!step.cancellation.empty()) {
    key = {kCanceledQueueIndex, WallTime::min(), key.id};
    step.rules.clear();
    step.requested_site.reset();
  }
  for (const program::AncestorRule& rule : step.rules) {
    steps_by_rule_[rule.id].keys.insert(key);
  }
  if (step.requested_site) {
    keys_by_site_[*step.requested_site].insert(key);
  }
  byte_count_ += estimate_step_bytes(step.firing);
  FIRMDB_ASSERT(steps_.emplace(key, std::move(step)).second);
}

StepScheduler::Step StepScheduler::take_step(StepKey key) {
  Step step = std::move(steps_.extract(key).mapped());
  byte_count_ -= estimate_step_bytes(step.firing);
  for (const program::AncestorRule& rule : step.rules) {
    steps_by_rule_[rule.id].keys.erase(key);
  }
  if (const auto keys =
          step.requested_site ? keys_by_site_.find(*step.requested_site) : keys_by_site_.end();
      keys != keys_by_site_.end()) {
    keys->second.erase(key);
  }
  return step;
}

void StepScheduler::schedule_step(const state::Firing& firing) {
  const TransactionInfo info = firing.decode_info();
  const program::FiringOptions options = firing.lineage.decode_options();
  const Criticality criticality =
      options.is_shadow ? 0 : std::min(info.criticality, kMaxCriticality);
  const std::size_t max_bytes =
      kMaxStepBytes / (std::size_t{2} * kMaxCriticality) * (kMaxCriticality + criticality);
  if (checked_versions_ && byte_count_ + estimate_step_bytes(firing) > max_bytes) {
    coordinator_.get_admission().record_refusal(
        firing.id, info.criticality,
        {Reason::kLimitExceeded, "the site has no memory for further delayed steps"});
    return;
  }
  const bool is_extended = options.extension.is_step();
  Step step{firing, list_rules(firing, options),
            is_extended ? options.extension.scheduled_at : WallTime::max(),
            is_extended ? options.extension.forward_offset : context_.log.get_forward_offset()};
  // Only the log counts it in its family, so that it is not ordered with its sensor's firings.
  step.firing.episode.reset();
  if (is_extended && options.requested_site != context_.get_site() && !options.is_shadow &&
      !options.error && state::get_firing_source(firing.id) == context_.get_shard()) {
    step.requested_site = options.requested_site;
  }
  const WallTime due_at = info.event_time + firing.lineage.step_offset - step.forward_offset;
  add_step({kMaxCriticality - criticality, due_at, firing.id}, std::move(step));
}

void StepScheduler::cancel_inactive_steps() {
  absl::erase_if(steps_by_rule_, [](const auto& entry) { return entry.second.keys.empty(); });
  std::vector<StepKey> keys;
  for (auto& [rule, steps] : steps_by_rule_) {
    if (RuleStatus status = get_rule_status(rule); status != steps.status) {
      steps.status = std::move(status);
      keys.insert(keys.end(), steps.keys.begin(), steps.keys.end());
    }
  }
  for (const StepKey& key : keys) {
    if (steps_.contains(key)) {
      add_step(key, take_step(key));
    }
  }
}

void StepScheduler::move_steps() {
  next_move_at_ = context_.node.now.monotonic + kMoveInterval;
  for (auto& [site, keys] : keys_by_site_) {
    const ShardId home = select_child_shard(context_.node, site, {});
    context_.router.prepare_contact(home);
    if (!context_.router.is_reachable(home) || !context_.router.has_heard_recently(home)) {
      continue;
    }
    const WallTime min_due_at =
        context_.log.get_step_free_time() + kMinMoveLead + context_.router.get_round_trip(home);
    const int max_queue_index = kMaxCriticality - context_.router.get_link_level(home);
    for (int count = 0;
         count < kMaxStepsPerPoll && !keys.empty() && keys.begin()->queue_index <= max_queue_index;
         ++count) {
      if (const StepKey key = keys.extract(keys.begin()).value(); key.due_at > min_due_at) {
        take_step(key);
        context_.log.append_record(
            state::StepMoveRecord{key.id, firings_.allocate_id(home), firings_.allocate_id(home)});
      }
    }
  }
  absl::erase_if(keys_by_site_, [](const auto& entry) { return entry.second.empty(); });
}

void StepScheduler::finish_step(StepKey key) {
  Step step = take_step(key);
  state::Firing& firing = step.firing;
  if (!step.cancellation.empty()) {
    coordinator_.end_firing(firing, Status::kAborted,
                            {Reason::kCanceled, std::move(step.cancellation)});
    return;
  }
  if (const Duration shift = context_.log.get_forward_offset() - step.forward_offset;
      shift > Duration()) [[unlikely]] {
    const state::StepDelayRecord record{
        firing.id, shift,
        std::clamp(context_.node.steps.get_offset() - firing.lineage.step_offset, Duration(),
                   shift)};
    record.apply_to(firing);
    if (context_.state.version.active >= kClusterVersion8) {
      context_.log.append_record(record);
    }
    step.forward_offset += shift;
  }
  const TransactionInfo info = firing.decode_info();
  const WallTime deadline =
      context_.node.steps.rebase_time(info.deadline, firing.lineage.step_offset);
  if (!catalogs_.has_reached(std::max(firing.lineage.catalog_version, min_catalog_version_))) {
    if (context_.node.now.wall < deadline) {
      key.due_at = context_.log.get_step_free_time() + kCatalogPollInterval;
      add_step(key, std::move(step));
    } else {
      coordinator_.end_firing(firing, Status::kAborted,
                              {Reason::kDeadlineMissed, "the site is still compiling its catalog"});
    }
    return;
  }
  // A step can outlast the version that scheduled it.
  const program::Catalog& catalog = *catalogs_.get_latest();
  if (firing.lineage.catalog_version != catalog.source.version &&
      try_rebind_arguments(catalog, firing)) {
    firing.lineage.catalog_version = catalog.source.version;
  }
  if (catalog.find_procedure(info.procedure) == nullptr) {
    coordinator_.end_firing(
        firing, Status::kAborted,
        {Reason::kCatalogChanged, fmt::format("procedure {} is dropped", info.procedure)});
    return;
  }
  coordinator_.get_admission().admit_firing(std::move(firing), info.criticality, deadline);
}

MonotonicTime StepScheduler::poll() {
  const std::pair versions(context_.state.arming.get_last_sequence(),
                           catalogs_.has_reached(0) ? catalogs_.get_latest()->source.version : 0);
  if (std::exchange(checked_versions_, versions) != versions) {
    cancel_inactive_steps();
  }
  const MonotonicTime poll_time = context_.node.now.monotonic;
  if (!keys_by_site_.empty() && poll_time >= next_move_at_) [[unlikely]] {
    move_steps();
  }
  const WallTime now = context_.log.get_step_free_time();
  MonotonicTime next_time = keys_by_site_.empty() ? MonotonicTime::max() : next_move_at_;
  int count = 0;
  for (auto entry = steps_.begin(); entry != steps_.end();) {
    const StepKey key = entry->first;
    if (key.due_at > now) {
      next_time = std::min(next_time, poll_time + (key.due_at - now));
      entry = steps_.lower_bound({key.queue_index + 1, WallTime::min(), {}});
    } else if (count++ == kMaxStepsPerPoll) {
      return poll_time;
    } else {
      finish_step(key);
      entry = steps_.lower_bound({key.queue_index, WallTime::min(), {}});
    }
  }
  return next_time;
}

}  // namespace firmdb::txn
