#include "rules/sample_hold.h"

#include "program/rule_set.h"
#include "rules/episode_tracker.h"
#include "txn/procedure_summary.h"

namespace firmdb::rules {
namespace {

constexpr Duration kMaxSampleAge = std::chrono::milliseconds(50);
constexpr int kValidityDivisor = 8;
constexpr int kDeadlineDivisor = 4;
/// Bounds the time of one call.
constexpr std::size_t kRulesPerStep = 256;

}  // namespace

void SampleHold::reset_limits(const program::Catalog& catalog) {
  limits_ = {.version = catalog.source.version, .max_age = kMaxSampleAge};
  for (const auto& table : catalog.tables) {
    if (table->kind == program::TableKind::kReading) {
      limits_.max_age = std::min(limits_.max_age, table->valid_for / kValidityDivisor);
    }
  }
}

void SampleHold::add_rule(const program::Catalog& catalog, const program::Rule& rule) {
  if (!rule.is_enabled || rule.is_shadow || rule.event == program::RuleEvent::kTimer) {
    return;
  }
  const auto [children, is_new] = limits_.child_criticalities.try_emplace(rule.procedure);
  if (is_new) {
    children->second = txn::ProcedureSummary(catalog, rule.procedure).get_max_criticality();
  }
  const program::TriggerCall& action = rule.code->action;
  const bool is_on_reading = rule.event <= program::RuleEvent::kExpiry;
  limits_.min_criticality = std::max(
      {limits_.min_criticality, children->second, txn::find_max_criticality(action.criticality),
       is_on_reading && action.criticality == nullptr ? kDefaultRuleCriticality : Criticality{0}});
  if (action.deadline != nullptr) {
    limits_.max_age =
        std::min(limits_.max_age, rule.constant_deadline.value_or(Duration()) / kDeadlineDivisor);
  }
}

bool SampleHold::check_holder(const program::Catalog& catalog, ByteView key, Duration sample_age) {
  const std::optional<Criticality> criticality = locks_.find_sample_holder(key);
  if (!criticality) {
    return false;
  }
  if (limits_.version != catalog.source.version) {
    reset_limits(catalog);
  }
  if (limits_.next_rule) {
    const std::vector<const program::Rule*> rules =
        catalog.rules->list_rules(*limits_.next_rule, kRulesPerStep);
    for (const program::Rule* rule : rules) {
      add_rule(catalog, *rule);
    }
    limits_.next_rule =
        rules.size() == kRulesPerStep ? std::optional(rules.back()->id + 1) : std::nullopt;
  }
  return !limits_.next_rule && *criticality >= limits_.min_criticality &&
         sample_age < limits_.max_age;
}

}  // namespace firmdb::rules
