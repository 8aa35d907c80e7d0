// Compiles procedure calls and trigger_transaction(). The functions throw CompileError.
#pragma once

#include "sql/rule_options.h"

namespace firmdb::sql {

/// Compiles a FuncCall node. Leaves Call::outputs empty.
program::Call compile_call(Scope& scope, const Node& call);

/// Returns an error message if a FuncCall node has no schema, and names both a built-in procedure
/// and one of the catalog.
std::optional<std::string> describe_ambiguous_call(const Scope& scope, const Node& call);

/// Compiles a FuncCall node of arm_rule() or disarm_rule(). Returns nullopt for another name, or if
/// the catalog has a procedure with that name.
std::optional<program::ArmingCall> try_compile_arming_call(Scope& scope, const Node& call);

/// Returns the call if `statement` is SELECT trigger_transaction(...), or an absent node.
Node find_trigger_call(const Node& statement);

/// Stores the options of a rule in `rule`, which is nullptr outside a rule.
program::TriggerCall compile_trigger_call(Scope& scope, const Node& call, const RuleDraft* rule);

}  // namespace firmdb::sql
