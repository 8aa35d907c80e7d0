#include "program/triggers.h"

#include <algorithm>

#include "program/constraints.h"
#include "program/evaluator.h"
#include "program/interpreter.h"
#include "program/row_store.h"
#include "program/rule_arming.h"
#include "program/rule_index.h"
#include "program/rule_inputs.h"

namespace firmdb::program {
namespace {

/// Reserved at the second trigger, because a Trigger is costly to move.
constexpr std::size_t kTriggerCapacity = 16;
constexpr std::size_t kMaxHoldOffGroupBytes = 256;
/// Beyond this, the shadow rules of a transaction do not fire.
constexpr std::size_t kMaxShadowTriggerBytes = std::size_t{128} << 10U;

bool charge_trigger_bytes(Execution& execution, std::size_t byte_count) {
  execution.trigger_bytes += byte_count;
  if (execution.trigger_bytes > kMaxTriggerBytes) {
    execution.set_error(Reason::kLimitExceeded,
                        "arguments of triggered transactions exceed {} bytes", kMaxTriggerBytes);
  }
  return execution.trigger_bytes <= kMaxTriggerBytes;
}

void evaluate_invocation(Execution& execution, const Call& call, const Datum* row,
                         Invocation& invocation) {
  const std::span arguments(evaluate_list(execution, call.arguments, row), call.arguments.size());
  std::size_t byte_count = 0;
  for (Datum& argument : arguments) {
    argument = resolve_datum(execution, argument);
    byte_count += sizeof(std::int64_t) + argument.text_bytes;
    execution.is_suspended |= execution.is_predicting && argument.is_unknown();
  }
  if (!charge_trigger_bytes(execution, byte_count)) {
    return;
  }
  invocation.procedure = call.procedure_name;
  invocation.arguments = to_row(arguments);
  invocation.inline_rules.assign(execution.inline_rules.begin(), execution.inline_rules.end());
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

std::optional<Duration> evaluate_delay(Execution& execution, const TriggerCall& call,
                                       const Datum* row) {
  if (call.delay == nullptr) [[likely]] {
    return std::nullopt;
  }
  const Datum value = evaluate_exactly(execution, *call.delay, row);
  if (value.kind == DatumKind::kInterval && value.integer >= 0 &&
      Duration(value.integer) <= kMaxStepDelay) {
    return Duration(value.integer);
  }
  // In a transaction, an unknown value awaits a row.
  if (!value.is_unknown() || execution.context == nullptr) {
    execution.set_error(Reason::kDataError, "trigger_transaction: delay must be from 0 to 1 hour");
  }
  return Duration();
}

/// An unknown argument leaves `trigger` incomplete; the effects of such a run are discarded.
void evaluate_trigger(Execution& execution, const TriggerCall& call, const Datum* row,
                      SiteId site_count, Trigger& trigger) {
  evaluate_invocation(execution, call.action, row, trigger.invocation);
  trigger.coupling = call.coupling;
  trigger.criticality = evaluate_criticality(execution, call, row);
  trigger.deadline = evaluate_duration(execution, call.deadline, row, "deadline");
  trigger.delay = evaluate_delay(execution, call, row);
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

/// Requires that `trigger` is the last of the run's triggers, and is evaluated.
void evaluate_idempotency_key(Execution& execution, const TriggerCall& call, Trigger& trigger) {
  const Datum key = evaluate_optional(execution, call.idempotency_key, nullptr);
  if (key.is_unknown() || execution.store->has_pending_reads()) {
    execution.is_suspended |= execution.is_predicting && key.is_unknown();
    return;
  }
  if (key.is_null() || key.text_bytes == 0 || key.text_bytes > kMaxIdempotencyKeyBytes) {
    execution.set_error(
        Reason::kDataError,
        "trigger_transaction: idempotency_key of {} must have 1 to {} bytes, but {}",
        call.action.procedure_name, kMaxIdempotencyKeyBytes,
        key.is_null() ? "is NULL" : fmt::format("has {}", key.text_bytes));
    return;
  }
  const ExecutionContext& context = *execution.context;
  const SiteId own_site = context.requested_site.value_or(
      context.transaction != nullptr ? context.transaction->id.get_home() : 0);
  if (std::ranges::any_of(execution.effects->triggers, [&](const Trigger& other) {
        return other.idempotency_key == key.get_text() &&
               other.invocation.procedure == trigger.invocation.procedure &&
               other.site.value_or(own_site) == trigger.site.value_or(own_site);
      })) {
    execution.set_error(Reason::kDataError,
                        "trigger_transaction: two calls of {} have the idempotency_key '{}'",
                        call.action.procedure_name, key.get_text());
  }
  trigger.idempotency_key = key.get_text();
}

/// The row of a rule for its action's arguments and options, in which an unknown window is NULL.
class ActionRow {
 public:
  ActionRow(const Rule& rule, const Datum* cells) : cells_(cells) {
    const RuleInputs* const inputs = rule.code->inputs.get();
    if (inputs == nullptr) [[likely]] {
      return;
    }
    for (const WindowInput& window : inputs->windows) {
      if (cells[window.cell_index].is_unknown()) {
        if (copy_.empty()) {
          copy_.assign(cells, cells + inputs->cell_count);
        }
        copy_[window.cell_index] = Datum();
      }
    }
  }

  [[nodiscard]] const Datum* get_cells() const { return copy_.empty() ? cells_ : copy_.data(); }

 private:
  const Datum* cells_;
  std::vector<Datum> copy_;
};

Trigger make_rule_trigger(const Rule& rule) {
  return {.invocation = {rule.procedure}, .is_shadow = rule.is_shadow, .rule = rule.name};
}

/// Returns the parts of a rule's action that its contingency needs and that can be evaluated.
/// Requires that `execution` has no error, and leaves it without one.
Trigger evaluate_failed_trigger(Execution& execution, const Rule& rule, const Datum* row,
                                SiteId site_count) {
  const TriggerCall& call = rule.code->action;
  Trigger trigger = make_rule_trigger(rule);
  trigger.coupling = call.coupling;
  if (call.contingency) {
    evaluate_invocation(execution, *call.contingency, row, trigger.contingency.emplace());
  }
  // The contingency of a step must not run early.
  trigger.delay = evaluate_delay(execution, call, row);
  if (std::exchange(execution.error, std::nullopt)) {
    trigger.delay.reset();
    trigger.contingency.reset();
  }
  trigger.criticality = evaluate_criticality(execution, call, row);
  trigger.has_criticality_error = std::exchange(execution.error, std::nullopt).has_value();
  if (const auto deadline = evaluate_duration(execution, call.deadline, row, "deadline");
      !execution.error) {
    trigger.deadline = deadline;
  }
  execution.error.reset();
  if (const Datum site = evaluate_optional(execution, call.site, row);
      site.kind == DatumKind::kInteger && check_site(execution, site.integer, site_count)) {
    trigger.site = static_cast<SiteId>(site.integer);
  }
  execution.error.reset();
  return trigger;
}

/// The children of shadow rules have their own limit.
bool has_trigger_capacity(const Effects& effects, bool is_shadow) {
  return effects.triggers.size() < kMaxTriggers ||
         std::cmp_less(std::ranges::count(effects.triggers, is_shadow, &Trigger::is_shadow),
                       kMaxTriggers);
}

/// Returns nullptr, and fails the run, if it has too many.
Trigger* add_trigger(Execution& execution, bool is_shadow) {
  std::vector<Trigger>& triggers = execution.effects->triggers;
  if (!has_trigger_capacity(*execution.effects, is_shadow)) {
    execution.set_error(Reason::kLimitExceeded, "transaction triggers more than {} children",
                        kMaxTriggers);
    return nullptr;
  }
  if (triggers.size() == 1) {
    triggers.reserve(kTriggerCapacity);
  }
  return &triggers.emplace_back();
}

/// Evaluates the action of `rule` after its condition. After an error in either, `trigger` has what
/// remains of it.
std::optional<Error> evaluate_action(Execution& execution, const Rule& rule, const Datum* row,
                                     SiteId site_count, Trigger& trigger) {
  trigger = make_rule_trigger(rule);
  if (std::optional<Error> error = std::exchange(execution.error, std::nullopt)) {
    const Trigger failed = evaluate_failed_trigger(execution, rule, row, site_count);
    trigger.criticality = failed.criticality;
    trigger.has_criticality_error = failed.has_criticality_error;
    return error;
  }
  evaluate_trigger(execution, rule.code->action, row, site_count, trigger);
  std::optional<Error> error = std::exchange(execution.error, std::nullopt);
  if (error) {
    trigger = evaluate_failed_trigger(execution, rule, row, site_count);
  }
  return error;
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
  resolve_list(std::array{call.criticality, call.deadline, call.extension, call.site,
                          call.idempotency_key, call.delay});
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

/// Evaluates what decides whether a sample fires `rule`, and sets the error of any part.
Datum evaluate_firing_condition(Execution& execution, const Rule& rule, const Datum* cells) {
  const RuleCode& code = *rule.code;
  Datum value = code.inputs ? evaluate_with_windows(execution, code.condition, cells)
                            : evaluate_filter(execution, code.condition, cells);
  if (code.pickup_delay != nullptr && value.is_boolean(true)) {
    const Datum delay = evaluate_exactly(execution, *code.pickup_delay, cells);
    if (delay.is_unknown()) {
      value = delay;
    } else if (delay.is_null() || delay.integer < 0) {
      execution.set_error(Reason::kDataError, "trigger_transaction: pickup_delay is {}",
                          delay.is_null() ? "NULL" : "negative");
    }
  }
  if (!code.inputs || execution.error) {
    return value;
  }
  // Neither a missing setting nor an unknown window may keep an episode open without a report.
  if (value.is_unknown() ||
      (!value.is_boolean(true) &&
       evaluate_with_windows(execution, code.reset_condition, cells).is_unknown())) {
    report_window_fault(execution, *code.inputs, cells);
  }
  return value;
}

}  // namespace

void run_trigger_call(Execution& execution, const TriggerCall& call, const Datum* row) {
  if (call.is_inline()) {
    run_inline_child(execution, call, row);
  } else if (execution.store->has_pending_reads() && !execution.is_predicting) {
    // The effects of this run are discarded.
    if (execution.has_symbols) {
      request_trigger_reads(execution, call, row);
    }
  } else if (Trigger* trigger = add_trigger(execution, false)) {
    evaluate_trigger(execution, call, row, execution.context->site_count, *trigger);
    if (call.idempotency_key != nullptr) {
      evaluate_idempotency_key(execution, call, *trigger);
    }
  }
}

void run_inline_rule(Execution& execution, const Rule& rule, const Datum* row) {
  const std::span<const RuleId> outer_rules = execution.inline_rules;
  absl::InlinedVector<RuleId, 4> rules(outer_rules.begin(), outer_rules.end());
  if (std::ranges::count(rules, rule.id) == 0) {
    rules.push_back(rule.id);
  }
  execution.inline_rules = rules;
  run_inline_child(execution, rule.code->action, row);
  execution.inline_rules = outer_rules;
}

// A rule on a durable table has no subquery, so it needs only `row`.
void fire_separate_rule(Execution& writer, const Rule& rule, const Expression* condition,
                        const Datum* row) {
  if (writer.store->has_pending_reads() ||
      (rule.is_shadow && !has_trigger_capacity(*writer.effects, true))) {
    return;
  }
  Execution execution;
  execution.context = writer.context;
  execution.inline_rules = writer.inline_rules;
  const bool is_due =
      evaluate_filter(execution, condition, row).is_boolean(true) || execution.error;
  // A failed condition is recorded once in a transaction, if there is room.
  const auto has_failed = [&](const Trigger& other) {
    return other.error && other.rule == rule.name;
  };
  if (execution.error && (!has_trigger_capacity(*writer.effects, rule.is_shadow) ||
                          std::ranges::any_of(writer.effects->triggers, has_failed))) {
    writer.charge_steps(execution.step_count);
    return;
  }
  Trigger* const trigger = is_due ? add_trigger(writer, rule.is_shadow) : nullptr;
  if (trigger != nullptr) {
    trigger->error = evaluate_action(execution, rule, row, writer.context->site_count, *trigger);
  }
  if (!rule.is_shadow) {
    charge_trigger_bytes(writer, execution.trigger_bytes);
  } else if (trigger != nullptr &&
             writer.shadow_trigger_bytes + execution.trigger_bytes > kMaxShadowTriggerBytes) {
    writer.effects->triggers.pop_back();
  } else {
    writer.shadow_trigger_bytes += execution.trigger_bytes;
  }
  writer.charge_steps(execution.step_count);
}

std::vector<const Rule*> find_armed_rules(const Execution& execution, const Table& table,
                                          RuleEvent event, const Datum* row) {
  std::vector<const Rule*> rules;
  table.rule_index->find_candidates(event, row, rules);
  if (const RuleIdSet* disarmed_rules = execution.context->disarmed_rules) [[unlikely]] {
    remove_rules(*disarmed_rules, rules);
  }
  return rules;
}

void fire_row_rules(Execution& execution, const Table& table, RuleEvent event, const Datum* row) {
  if (execution.error) {
    return;
  }
  for (const Rule* rule : find_armed_rules(execution, table, event, row)) {
    if (!execution.charge_steps(1)) {
      return;
    }
    if (!rule->code->action.is_inline()) {
      fire_separate_rule(execution, *rule, rule->code->condition, row);
    } else if (evaluate_filter(execution, rule->code->condition, row).is_boolean(true)) {
      run_inline_rule(execution, *rule, row);
    }
  }
}

void find_matching_rules(const Table& table, RuleEvent event, const Row& row,
                         std::vector<const Rule*>& rules) {
  Execution execution;
  std::vector<const Rule*> failed_rules;
  evaluate_conditions(table, event, to_cells(execution, row), rules, failed_rules);
  rules.insert(rules.end(), failed_rules.begin(), failed_rules.end());
}

Match evaluate_condition(const Rule& rule, const Datum* cells) {
  Execution execution;
  const Datum value = evaluate_firing_condition(execution, rule, cells);
  if (execution.error || value.is_unknown()) {
    return execution.error ? Match::kError : Match::kUnknown;
  }
  return value.is_boolean(true) ? Match::kTrue : Match::kFalse;
}

void append_if_affected(const Rule& rule, const Datum* cells, std::vector<const Rule*>& rules) {
  const Match match = rule.uses_previous_sample || rule.has_windows
                          ? Match::kTrue
                          : evaluate_condition(rule, cells);
  if (match != Match::kFalse || (rule.needs_every_sample && !is_reset_due(rule, cells))) {
    rules.insert(rules.end(), match == Match::kError ? 2 : 1, &rule);
  }
}

void find_affected_rules(const Table& table, const Datum* cells, std::vector<const Rule*>& rules) {
  const std::size_t first_index = rules.size();
  table.rule_index->find_candidates(RuleEvent::kReading, cells, rules);
  const std::size_t end_index = rules.size();
  for (std::size_t index = first_index; index < end_index; ++index) {
    append_if_affected(*rules[index], cells, rules);
  }
  rules.erase(rules.begin() + first_index, rules.begin() + end_index);
}

void evaluate_conditions(const Table& table, RuleEvent event, const Datum* cells,
                         std::vector<const Rule*>& rules, std::vector<const Rule*>& failed_rules) {
  if (table.rule_index == nullptr) {
    return;
  }
  const std::size_t first_index = rules.size();
  table.rule_index->find_candidates(event, cells, rules, true);
  const auto is_unmatched = [&](const Rule* rule) {
    const Match match = evaluate_condition(*rule, cells);
    if (match == Match::kError) {
      failed_rules.push_back(rule);
    }
    return match != Match::kTrue;
  };
  rules.erase(std::remove_if(rules.begin() + first_index, rules.end(), is_unmatched), rules.end());
}

std::optional<Criticality> evaluate_rule_criticality(const Rule& rule, const Datum* cells) {
  Execution execution;
  return evaluate_criticality(execution, rule.code->action, ActionRow(rule, cells).get_cells());
}

bool has_remote_action(const Rule& rule, const Datum* cells, SiteId own_site) {
  if (rule.code->action.site == nullptr) {
    return false;
  }
  Execution execution;
  const Datum site =
      evaluate_optional(execution, rule.code->action.site, ActionRow(rule, cells).get_cells());
  return site.kind == DatumKind::kInteger && site.integer != own_site;
}

bool is_reset_due(const Rule& rule, const Datum* cells) {
  Execution execution;
  return evaluate_with_windows(execution, rule.code->reset_condition, cells).is_boolean(true);
}

Duration evaluate_pickup_delay(const Rule& rule, const Datum* cells) {
  Execution execution;
  return Duration(evaluate_optional(execution, rule.code->pickup_delay, cells).integer);
}

std::optional<Error> evaluate_hold_off(const Rule& rule, const Datum* cells, SiteId site_count,
                                       HoldOff& hold_off) {
  Execution execution;
  const ActionRow row(rule, cells);
  const auto evaluate_option = [&](const Expression* expression, std::string_view name) {
    const Datum value = evaluate_optional(execution, expression, row.get_cells());
    if (expression != nullptr && (value.is_null() || value.is_unknown())) {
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

std::optional<Error> evaluate_rule_action(const Rule& rule, const Datum* cells, SiteId site_count,
                                          Trigger& trigger) {
  Execution execution;
  // Sets the error of Match::kError.
  evaluate_firing_condition(execution, rule, cells);
  return evaluate_action(execution, rule, ActionRow(rule, cells).get_cells(), site_count, trigger);
}

}  // namespace firmdb::program
