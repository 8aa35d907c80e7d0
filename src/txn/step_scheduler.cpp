#include "txn/step_scheduler.h"

#include <fmt/format.h>

#include "program/rule_set.h"
#include "txn/coordinator.h"
#include "txn/firing_factory.h"

namespace firmdb::txn {
namespace {

/// Criticality 0 may fill half of it, and each criticality a thirtieth more.
constexpr std::size_t kMaxStepBytes = std::size_t{64} << 20U;
constexpr int kMaxStepsPerPoll = 64;

/// Includes the copy in the replicated state.
std::size_t estimate_step_bytes(const state::Firing& firing) {
  return 2 * (sizeof firing + firing.description.size() + firing.sample.size() +
              (firing.contingency ? firing.contingency->description.size() : 0));
}

program::StepOptions get_step_options(const state::Firing& firing) {
  return firing.lineage.decode_options().step.value_or(program::StepOptions());
}

/// 0 stands for no rule.
std::array<program::RuleId, 2> list_rules(const state::Firing& firing) {
  return {firing.lineage.root_rule, get_step_options(firing).rule};
}

/// Whether `catalog` has other parameters for the procedure of `firing` or of its contingency than
/// those for which their arguments were evaluated.
bool has_changed_signature(const program::Catalog& catalog, const state::Firing& firing) {
  const program::StepOptions options = get_step_options(firing);
  const auto has_changed = [&](const state::Firing& call) {
    const program::Program* const procedure = catalog.find_procedure(call.decode_info().procedure);
    return procedure != nullptr &&
           std::ranges::count(options.signatures, hash_signature(*procedure)) == 0;
  };
  return has_changed(firing) ||
         (firing.contingency && has_changed(state::Firing(firing).take_contingency()));
}

}  // namespace

std::string StepScheduler::describe_inactive_rule(program::RuleId rule) const {
  const program::Catalog* const catalog =
      catalogs_.has_reached(0) ? catalogs_.get_latest().get() : nullptr;
  const state::ArmingStore& arming = context_.state.arming;
  if (arming.get_disarmed_rules().contains(rule)) {
    return fmt::format("rule {} is disarmed", arming.get_change(rule).rule_name);
  }
  // A new leader's catalog can be older than the rule.
  if (rule == 0 || catalog == nullptr || rule >= catalog->source.next_id) {
    return {};
  }
  const program::Rule* const compiled = catalog->rules->find_rule(rule);
  if (compiled == nullptr) {
    return "its rule is dropped";
  }
  return compiled->is_enabled ? "" : fmt::format("rule {} is disabled", compiled->name);
}

void StepScheduler::add_step(StepKey key, Step step) {
  for (const program::RuleId rule : list_rules(step.firing)) {
    // An older catalog says nothing about the rule that has fired.
    if (step.cancellation.empty() && (catalogs_.has_reached(step.firing.lineage.catalog_version) ||
                                      context_.state.arming.get_disarmed_rules().contains(rule))) {
      step.cancellation = describe_inactive_rule(rule);
    }
  }
  if (!step.cancellation.empty()) {
    key.first = WallTime::min();
  } else {
    for (const program::RuleId rule : list_rules(step.firing)) {
      keys_by_rule_[rule].insert(key);
    }
  }
  byte_count_ += estimate_step_bytes(step.firing);
  FIRMDB_ASSERT(steps_.emplace(key, std::move(step)).second);
}

StepScheduler::Step StepScheduler::take_step(StepKey key) {
  Step step = std::move(steps_.extract(key).mapped());
  byte_count_ -= estimate_step_bytes(step.firing);
  for (const program::RuleId rule : list_rules(step.firing)) {
    if (const auto keys = keys_by_rule_.find(rule);
        keys != keys_by_rule_.end() && keys->second.erase(key) > 0 && keys->second.empty()) {
      keys_by_rule_.erase(keys);
    }
  }
  return step;
}

void StepScheduler::schedule_step(const state::Firing& firing) {
  const TransactionInfo info = firing.decode_info();
  const Criticality criticality = firing.lineage.is_shadow() ? 0 : info.criticality;
  const std::size_t max_bytes =
      kMaxStepBytes / (std::size_t{2} * kMaxCriticality) * (kMaxCriticality + criticality);
  if (checked_versions_ && byte_count_ + estimate_step_bytes(firing) > max_bytes) {
    coordinator_.get_admission().record_refusal(
        firing.id, info.criticality,
        {Reason::kLimitExceeded, "the site has no memory for further delayed steps"});
    return;
  }
  add_step({info.event_time + firing.lineage.step_offset, firing.id}, {firing});
}

void StepScheduler::cancel_inactive_steps() {
  std::vector<StepKey> keys;
  for (const auto& [rule, rule_keys] : keys_by_rule_) {
    if (!describe_inactive_rule(rule).empty()) {
      keys.insert(keys.end(), rule_keys.begin(), rule_keys.end());
    }
  }
  for (const StepKey& key : keys) {
    if (steps_.contains(key)) {
      add_step(key, take_step(key));
    }
  }
}

void StepScheduler::finish_step(Step step) {
  state::Firing& firing = step.firing;
  if (!step.cancellation.empty()) {
    coordinator_.end_firing(firing, Status::kAborted,
                            {Reason::kCanceled, std::move(step.cancellation)});
    return;
  }
  const TransactionInfo info = firing.decode_info();
  // A step can outlast the version that scheduled it.
  if (catalogs_.has_reached(firing.lineage.catalog_version)) {
    const program::Catalog& catalog = *catalogs_.get_latest();
    // Arguments are positional, so other parameters could select another row.
    if (!has_changed_signature(catalog, firing)) {
      firing.lineage.catalog_version = catalog.source.version;
    }
    if (catalog.find_procedure(info.procedure) == nullptr) {
      coordinator_.end_firing(
          firing, Status::kAborted,
          {Reason::kCatalogChanged, fmt::format("procedure {} is dropped", info.procedure)});
      return;
    }
  }
  const WallTime deadline =
      context_.node.steps.rebase_time(info.deadline, firing.lineage.step_offset);
  coordinator_.get_admission().admit_firing(std::move(firing), info.criticality, deadline);
}

MonotonicTime StepScheduler::poll() {
  const std::pair versions(context_.state.arming.get_last_sequence(),
                           catalogs_.has_reached(0) ? catalogs_.get_latest()->source.version : 0);
  if (std::exchange(checked_versions_, versions) != versions) {
    cancel_inactive_steps();
  }
  const WallTime now = context_.node.get_steady_time();
  for (int count = 0; !steps_.empty(); ++count) {
    const StepKey key = steps_.begin()->first;
    if (key.first > now || count == kMaxStepsPerPoll) {
      return context_.node.now.monotonic + (std::max(key.first, now) - now);
    }
    finish_step(take_step(key));
  }
  return MonotonicTime::max();
}

}  // namespace firmdb::txn
