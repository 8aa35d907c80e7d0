#include "program/triggers.h"

#include <algorithm>

#include "program/constraints.h"
#include "program/evaluator.h"
#include "program/interpreter.h"
#include "program/row_store.h"
#include "program/rule_arming.h"
#include "program/rule_index.h"

namespace firmdb::program {
namespace {

/// Reserved at the second trigger, because a Trigger is costly to move.
constexpr std::size_t kTriggerCapacity = 16;
constexpr std::size_t kMaxHoldOffGroupBytes = 256;

void evaluate_invocation(Execution& execution, const Call& call, const Datum* row,
                         Invocation& invocation) {
  const std::span arguments(evaluate_list(execution, call.arguments, row), call.arguments.size());
  std::size_t byte_count = 0;
  for (Datum& argument : arguments) {
    argument = resolve_datum(execution, argument);
    byte_count += sizeof(std::int64_t) + argument.text_bytes;
    execution.is_suspended |= execution.is_predicting && argument.is_unknown();
  }
  execution.trigger_bytes += byte_count;
  if (execution.trigger_bytes > kMaxTriggerBytes) {
    execution.set_error(Reason::kLimitExceeded,
                        "arguments of triggered transactions exceed {} bytes", kMaxTriggerBytes);
    return;
  }
  invocation.procedure = call.procedure_name;
  invocation.arguments = to_row(arguments);
}

std::optional<Duration> evaluate_duration(Execution& execution, const Expression* expression,
                                          const Datum* row, std::string_view name) {
  const Datum value = evaluate_optional(execution, expression, row);
  if (value.kind != DatumKind::kInterval) {
    return std::nullopt;
  }
  if (value.integer < 0) {
    execution.set_error(Reason::kDataError, "trigger_transaction: {} is negative", name);
  }
  return std::min(Duration(value.integer), kMaxTimeout);
}

std::optional<Criticality> evaluate_criticality(Execution& execution, const TriggerCall& call,
                                                const Datum* row) {
  const Datum value = evaluate_optional(execution, call.criticality, row);
  if (value.kind != DatumKind::kInteger) {
    return std::nullopt;
  }
  const auto criticality = std::clamp<std::int64_t>(value.integer, 0, kMaxCriticality);
  const Role* const role = call.is_restricted ? execution.context->role : nullptr;
  if (role != nullptr && criticality > role->max_criticality) {
    execution.set_error(Reason::kPermissionDenied,
                        "criticality {} exceeds max_criticality {} of role {}", criticality,
                        role->max_criticality, role->name);
  }
  return static_cast<Criticality>(criticality);
}

/// An unknown argument leaves `trigger` incomplete; the effects of such a run are discarded.
void evaluate_trigger(Execution& execution, const TriggerCall& call, const Datum* row,
                      SiteId site_count, Trigger& trigger) {
  evaluate_invocation(execution, call.action, row, trigger.invocation);
  trigger.coupling = call.coupling;
  trigger.criticality = evaluate_criticality(execution, call, row);
  trigger.deadline = evaluate_duration(execution, call.deadline, row, "deadline");
  trigger.extension =
      evaluate_duration(execution, call.extension, row, "extension").value_or(Duration{});
  const Datum site = evaluate_optional(execution, call.site, row);
  if (site.kind == DatumKind::kInteger && check_site(execution, site.integer, site_count)) {
    trigger.site = static_cast<SiteId>(site.integer);
  }
  if (call.contingency) {
    evaluate_invocation(execution, *call.contingency, row, trigger.contingency.emplace());
    trigger.contingency_reserve =
        evaluate_duration(execution, call.contingency_reserve, row, "contingency_reserve");
  }
}

Trigger make_rule_trigger(const Rule& rule) {
  return {.invocation = {rule.procedure}, .is_shadow = rule.is_shadow, .rule = rule.name};
}

/// Returns the parts of a rule's action that its contingency needs and that can be evaluated.
Trigger evaluate_failed_trigger(const Rule& rule, const Datum* row) {
  const TriggerCall& call = rule.code->action;
  Trigger trigger = make_rule_trigger(rule);
  Execution execution;
  if (call.contingency) {
    evaluate_invocation(execution, *call.contingency, row, trigger.contingency.emplace());
  }
  if (std::exchange(execution.error, std::nullopt)) {
    trigger.contingency.reset();
  }
  trigger.criticality = evaluate_criticality(execution, call, row);
  execution.error.reset();
  if (const auto deadline = evaluate_duration(execution, call.deadline, row, "deadline");
      !execution.error) {
    trigger.deadline = deadline;
  }
  return trigger;
}

void run_inline_child(Execution& execution, const TriggerCall& call, const Datum* row) {
  Effects& effects = *execution.effects;
  if (std::max(execution.inline_child_count++, effects.deferred.size()) >= kMaxInlineChildren) {
    execution.set_error(Reason::kLimitExceeded,
                        "transaction has more than {} immediate and deferred children",
                        kMaxInlineChildren);
    return;
  }
  effects.inline_criticality =
      std::max(effects.inline_criticality, evaluate_criticality(execution, call, row));
  if (const auto deadline = evaluate_duration(execution, call.deadline, row, "deadline")) {
    effects.inline_deadline = std::min(effects.inline_deadline.value_or(*deadline), *deadline);
  }
  if (call.coupling == Coupling::kDeferred) {
    evaluate_invocation(execution, call.action, row, effects.deferred.emplace_back());
  } else {
    const bool was_in_child = std::exchange(execution.is_in_inline_child, true);
    call_procedure(execution, call.action, row);
    execution.is_in_inline_child = was_in_child;
  }
}

/// Requests the rows that evaluate_trigger() would.
void request_trigger_reads(Execution& execution, const TriggerCall& call, const Datum* row) {
  const auto resolve_list = [&](const auto& expressions) {
    for (const Expression* expression : expressions) {
      evaluate_optional(execution, expression, row);
    }
  };
  resolve_list(call.action.arguments);
  resolve_list(std::array{call.criticality, call.deadline, call.extension, call.site});
  if (call.contingency) {
    resolve_list(call.contingency->arguments);
    evaluate_optional(execution, call.contingency_reserve, row);
  }
}

const Datum* to_cells(Execution& execution, const Row& row) {
  auto* const cells = execution.arena.allocate_array<Datum>(row.size());
  std::ranges::transform(row, cells, to_datum);
  return cells;
}

/// A condition that cannot be evaluated matches, so that its error is recorded.
bool is_match(const Rule& rule, const Datum* cells) {
  Execution execution;
  return evaluate_filter(execution, rule.code->condition, cells).is_boolean(true) ||
         execution.error;
}

bool is_reset_due(const Rule& rule, const Datum* cells) {
  Execution execution;
  return evaluate_filter(execution, rule.code->reset_condition, cells).is_boolean(true);
}

template <typename Predicate>
void find_rules(const Table& table, RuleEvent event, const Datum* cells,
                std::vector<const Rule*>& rules, Predicate is_included) {
  if (table.rule_index == nullptr) {
    return;
  }
  const std::size_t first_index = rules.size();
  table.rule_index->find_candidates(event, cells, rules);
  rules.erase(std::remove_if(rules.begin() + first_index, rules.end(), std::not_fn(is_included)),
              rules.end());
}

}  // namespace

void run_trigger_call(Execution& execution, const TriggerCall& call, const Datum* row,
                      const Rule* rule) {
  if (call.is_inline()) {
    run_inline_child(execution, call, row);
  } else if (execution.store->has_pending_reads() && !execution.is_predicting) {
    // The effects of this run are discarded.
    if (execution.has_symbols) {
      request_trigger_reads(execution, call, row);
    }
  } else if (execution.effects->triggers.size() >= kMaxTriggers) {
    execution.set_error(Reason::kLimitExceeded, "transaction triggers more than {} children",
                        kMaxTriggers);
  } else {
    std::vector<Trigger>& triggers = execution.effects->triggers;
    if (triggers.size() == 1) {
      triggers.reserve(kTriggerCapacity);
    }
    Trigger& trigger = triggers.emplace_back();
    if (rule != nullptr) {
      trigger.rule = rule->name;
      trigger.is_shadow = rule->is_shadow;
    }
    evaluate_trigger(execution, call, row, execution.context->site_count, trigger);
  }
}

void fire_row_rules(Execution& execution, const Table& table, RuleEvent event, const Datum* row) {
  if (execution.error) {
    return;
  }
  std::vector<const Rule*> rules;
  table.rule_index->find_candidates(event, row, rules);
  if (const RuleIdSet* disarmed_rules = execution.context->disarmed_rules) [[unlikely]] {
    remove_rules(*disarmed_rules, rules);
  }
  for (const Rule* rule : rules) {
    if (execution.charge_steps(1) &&
        evaluate_filter(execution, rule->code->condition, row).is_boolean(true)) {
      run_trigger_call(execution, rule->code->action, row, rule);
    }
  }
}

void find_matching_rules(const Table& table, RuleEvent event, const Row& row,
                         std::vector<const Rule*>& rules) {
  Execution execution;
  const Datum* const cells = to_cells(execution, row);
  find_rules(table, event, cells, rules, [&](const Rule* rule) { return is_match(*rule, cells); });
}

void find_affected_rules(const Table& table, const Datum* cells, std::vector<const Rule*>& rules) {
  find_rules(table, RuleEvent::kReading, cells, rules, [&](const Rule* rule) {
    return rule->uses_previous_sample || is_match(*rule, cells) ||
           (rule->needs_every_sample && !is_reset_due(*rule, cells));
  });
}

bool is_reset_due(const Rule& rule, const Row& row) {
  Execution execution;
  return is_reset_due(rule, to_cells(execution, row));
}

std::optional<Error> evaluate_hold_off(const Rule& rule, const Row& row, SiteId site_count,
                                       HoldOff& hold_off) {
  Execution execution;
  const Datum* const cells = to_cells(execution, row);
  const auto evaluate_option = [&](const Expression* expression, std::string_view name) {
    const Datum value = evaluate_optional(execution, expression, cells);
    if (expression != nullptr && value.is_null()) {
      execution.set_error(Reason::kDataError, "trigger_transaction: {} is NULL", name);
    }
    return value;
  };
  if (const Datum site = evaluate_option(rule.code->hold_off_site, "hold_off_site");
      site.kind == DatumKind::kInteger && check_site(execution, site.integer, site_count)) {
    hold_off.site = static_cast<SiteId>(site.integer);
  }
  if (const Datum group = evaluate_option(rule.code->hold_off_group, "hold_off_group");
      group.text_bytes > kMaxHoldOffGroupBytes) {
    execution.set_error(Reason::kLimitExceeded,
                        "trigger_transaction: hold_off_group exceeds {} bytes",
                        kMaxHoldOffGroupBytes);
  } else if (group.kind == DatumKind::kText) {
    hold_off.name = group.get_text();
  }
  return std::move(execution.error);
}

std::optional<Error> evaluate_rule_action(const Rule& rule, const Row& row, SiteId site_count,
                                          Trigger& trigger) {
  Execution execution;
  const Datum* const cells = to_cells(execution, row);
  trigger = make_rule_trigger(rule);
  // Reports the error of a condition that find_matching_rules() could not evaluate.
  evaluate_filter(execution, rule.code->condition, cells);
  if (execution.error) {
    trigger.criticality = evaluate_failed_trigger(rule, cells).criticality;
    return std::move(execution.error);
  }
  evaluate_trigger(execution, rule.code->action, cells, site_count, trigger);
  if (execution.error) {
    trigger = evaluate_failed_trigger(rule, cells);
  }
  return std::move(execution.error);
}

}  // namespace firmdb::program
