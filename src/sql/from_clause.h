// Resolves the tables of a FROM clause and binds its conditions. Throws CompileError.
#pragma once

#include "sql/scan_planner.h"

namespace firmdb::sql {

/// The row of its expressions has the columns of all tables, in the order of the text.
struct FromClause {
  /// WHERE, and the conditions of the inner joins.
  Conditions conditions;
  /// For each table, the condition of the LEFT JOIN whose right side it is.
  std::vector<std::optional<Conditions>> left_join_conditions;
};

/// Binds the FROM clause of `statement`, and leaves its tables in Scope::row_sources. The caller
/// adds the conditions of WHERE.
FromClause bind_from_clause(Scope& scope, const Node& statement);

}  // namespace firmdb::sql
