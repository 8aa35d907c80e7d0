// Turns the conditions on one table into key patterns and filters. The functions throw
// CompileError.
#pragma once

#include "sql/binder.h"

namespace firmdb::sql {

/// The operands of the outermost ANDs of WHERE and ON clauses.
struct Conditions {
  ExpressionList conjuncts;
  /// The arguments of is_fresh().
  ExpressionList fresh_columns;
  /// The arguments of is_reachable().
  ExpressionList reachable_columns;
  /// The arguments of last_known().
  ExpressionList last_known_columns;
};

/// Adds `clause`, which may be absent, to `conditions`.
void bind_conditions(Scope& scope, const Node& clause, Conditions& conditions);

/// Returns a scan of `source` without conditions. `last_known_column` may be null.
program::Scan make_scan(const RowSource& source, bool has_is_fresh,
                        const Expression* last_known_column);

/// Sets the key patterns and filters of `scan`. The row of `conjuncts` is one of its table.
void plan_scan(Scope& scope, ExpressionList conjuncts, program::Scan& scan);

}  // namespace firmdb::sql
