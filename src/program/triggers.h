// Runs calls of trigger_transaction() and the rules on durable tables.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Runs an immediate child, or adds any other to the effects. `rule` is empty outside a rule.
void run_trigger_call(Execution& execution, const TriggerCall& call, const Datum* row,
                      std::string_view rule);

/// Fires the rules of `table` for one written row; RuleCode describes `row`.
void fire_row_rules(Execution& execution, const Table& table, RuleEvent event, const Datum* row);

/// Like the overload for a Row.
void find_matching_rules(const Table& table, RuleEvent event, const Datum* cells,
                         std::vector<const Rule*>& rules);

}  // namespace firmdb::program
