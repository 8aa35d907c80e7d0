// Runs calls of trigger_transaction() and the rules on durable tables.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Runs an immediate child, or adds any other to the effects.
void run_trigger_call(Execution& execution, const TriggerCall& call, const Datum* row);

/// Returns the rules of `table` that `row` may fire. Only its key columns must be known.
std::vector<const Rule*> find_armed_rules(const Execution& execution, const Table& table,
                                          RuleEvent event, const Datum* row);

/// Adds the child of a `rule` that is not inline if `condition`, which may be null, holds. An error
/// in that or in the arguments aborts the child, and not the `writer`.
void fire_separate_rule(Execution& writer, const Rule& rule, const Expression* condition,
                        const Datum* row);

/// Fires the rules of `table` for one written row; RuleCode describes `row`.
void fire_row_rules(Execution& execution, const Table& table, RuleEvent event, const Datum* row);

/// Appends the kReading rules that the sample `cells` may fire, or whose episode it may keep open.
/// Without its predecessor, that includes every candidate with OLD. A rule whose condition fails
/// is appended twice, so that the list differs from that of a sample which satisfies it.
void find_affected_rules(const Table& table, const Datum* cells, std::vector<const Rule*>& rules);

/// Appends the rules whose condition holds for `cells` to `rules`, and those whose condition cannot
/// be evaluated to `failed_rules`.
void evaluate_conditions(const Table& table, RuleEvent event, const Datum* cells,
                         std::vector<const Rule*>& rules, std::vector<const Rule*>& failed_rules);

/// The Trigger::criticality of the action of `rule` for the sample `cells`.
std::optional<Criticality> evaluate_rule_criticality(const Rule& rule, const Datum* cells);

/// Whether the action of `rule` for the sample `cells` names another site than `own_site`.
bool has_remote_action(const Rule& rule, const Datum* cells, SiteId own_site);

}  // namespace firmdb::program
