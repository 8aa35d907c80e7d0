// Binds the windows and the subqueries of a rule: program/rule_inputs.h. The functions throw
// CompileError.
#pragma once

#include "program/rule_inputs.h"
#include "sql/scope.h"

namespace firmdb::sql {

/// The inputs of the rule on a reading table that is being compiled.
struct RuleInputScope {
  const program::Rule& rule;
  const Table& table;
  program::RuleInputs inputs{.cell_count = 2 * static_cast<std::uint32_t>(table.columns.size())};

  /// Whether `expression` can differ between the samples of one sensor, while no setting changes.
  [[nodiscard]] bool depends_on_sample(const Expression& expression) const;
};

/// Binds a FuncCall node if it calls a window function, and otherwise returns nullptr.
const Expression* try_bind_window(Scope& scope, const Node& node);

/// Binds a SubLink node. Requires Scope::rule_inputs.
const Expression* bind_setting_lookup(Scope& scope, const Node& node);

}  // namespace firmdb::sql
