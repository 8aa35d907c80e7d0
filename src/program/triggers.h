// Runs calls of trigger_transaction() and the rules on durable tables.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Runs an immediate child, or adds any other to the effects.
void run_trigger_call(Execution& execution, const TriggerCall& call, const Datum* row);

/// Fires the rules of `table` for one written row; RuleCode describes `row`.
void fire_row_rules(Execution& execution, const Table& table, RuleEvent event, const Datum* row);

/// Appends the kReading rules that the sample `cells` may fire, or whose episode it may keep open.
/// Without its predecessor, that includes every candidate with OLD. A rule whose condition fails
/// is appended twice, so that the list differs from that of a sample which satisfies it.
void find_affected_rules(const Table& table, const Datum* cells, std::vector<const Rule*>& rules);

/// Whether the condition of `rule` cannot be evaluated for `row`.
bool has_condition_error(const Rule& rule, const Row& row);

}  // namespace firmdb::program
