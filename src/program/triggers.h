// Runs calls of trigger_transaction() and the rules on durable tables.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Runs an immediate child, or adds any other to the effects.
void run_trigger_call(Execution& execution, const TriggerCall& call, const Datum* row);
/// Runs or defers the immediate or deferred action of `rule`.
void run_inline_rule(Execution& execution, const Rule& rule, const Datum* row);

/// Returns the rules of `table` that `row` may fire. Only its key columns must be known.
std::vector<const Rule*> find_armed_rules(const Execution& execution, const Table& table,
                                          RuleEvent event, const Datum* row);

/// Adds the child of a `rule` that is not inline if `condition`, which may be null, holds. An error
/// in that or in the arguments aborts the child, and not the `writer`.
void fire_separate_rule(Execution& writer, const Rule& rule, const Expression* condition,
                        const Datum* row);

/// Fires the rules of `table` for one written row; RuleCode describes `row`.
void fire_row_rules(Execution& execution, const Table& table, RuleEvent event, const Datum* row);

/// kUnknown: it depends on a window that is not full yet.
enum class Match : std::uint8_t { kFalse, kUnknown, kTrue, kError };

/// In the following functions, `cells` is the row of `rule`. The result is also kError if the
/// condition holds and the `pickup_delay` cannot be evaluated, or if a window has a fault.
Match evaluate_condition(const Rule& rule, const Datum* cells);

/// Whether the `reset_when` of `rule` holds. One that cannot be evaluated does not.
bool is_reset_due(const Rule& rule, const Datum* cells);

/// Requires Match::kTrue. Returns 0 if `rule` lacks the option.
Duration evaluate_pickup_delay(const Rule& rule, const Datum* cells);

/// Replaces the fields of `hold_off` by the `hold_off_group` and `hold_off_site` that `rule` has.
std::optional<Error> evaluate_hold_off(const Rule& rule, const Datum* cells, SiteId site_count,
                                       HoldOff& hold_off);

/// Requires Match::kTrue or Match::kError. After an error, `trigger` describes the firing to record
/// as aborted, and its contingency.
std::optional<Error> evaluate_rule_action(const Rule& rule, const Datum* cells, SiteId site_count,
                                          Trigger& trigger);

/// Appends the kReading `rule` if a sample may fire it, or keep its episode open. Without the
/// sample's predecessors, that holds for every rule with OLD or a window. A rule whose condition
/// fails is appended twice, so that the list differs from that of a sample which satisfies it.
void append_if_affected(const Rule& rule, const Datum* cells, std::vector<const Rule*>& rules);

/// append_if_affected() for the rules of `table` that have no inputs.
void find_affected_rules(const Table& table, const Datum* cells, std::vector<const Rule*>& rules);

/// Of the rules without inputs, appends those whose condition holds for `cells` to `rules`, and
/// those whose condition cannot be evaluated to `failed_rules`.
void evaluate_conditions(const Table& table, RuleEvent event, const Datum* cells,
                         std::vector<const Rule*>& rules, std::vector<const Rule*>& failed_rules);

/// The Trigger::criticality of the action of `rule` for the sample `cells`.
std::optional<Criticality> evaluate_rule_criticality(const Rule& rule, const Datum* cells);

/// Whether the action of `rule` for the sample `cells` names another site than `own_site`.
bool has_remote_action(const Rule& rule, const Datum* cells, SiteId own_site);

}  // namespace firmdb::program
