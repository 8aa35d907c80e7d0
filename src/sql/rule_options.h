// Compiles the arguments of trigger_transaction() that only a rule may have. The functions throw
// CompileError.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

/// The rule that is being compiled. Its event and its condition are set.
struct RuleDraft {
  program::Rule& rule;
  program::RuleCode& code;
};

/// Parses the literal `value` of the option `name`, which needs a unit.
Duration parse_delay(const Node& value, std::string_view name);
/// The same for an option that may also be an expression.
const Expression* bind_delay(Scope& scope, const Node& value, std::string_view name);

/// Returns false if the NamedArgExpr `argument` is no such option. `draft` is nullptr outside a
/// rule.
bool try_compile_rule_option(Scope& scope, const Node& argument, const RuleDraft* draft);

/// Rejects the combinations of options that have no meaning.
void check_rule_options(const Node& call, const RuleDraft& draft);

}  // namespace firmdb::sql
