// Finds the values that a condition names for a column in other forms than `=`, AND and OR.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

/// Returns the integer column that `expression` converts to a wider type, or else `expression`.
const Expression* strip_widening_cast(const Expression* expression);

/// Returns a condition that is true for the same rows as `condition`, in which NOT, CASE, IS TRUE,
/// IS NOT DISTINCT FROM and the like do not hide an equality. It may be `condition` itself.
const Expression* expose_equalities(Scope& scope, const Table& table, const Expression* condition);

struct SubqueryColumns {
  /// The columns of the current row that IN compares, with the subquery's column for each.
  std::vector<std::pair<std::uint32_t, program::ListedValue>> listed;
  /// The columns of the current row that get their values from a correlated subquery.
  std::vector<std::uint32_t> correlated;
};

/// `condition` is an EXISTS or an IN with a subquery.
SubqueryColumns list_subquery_columns(Scope& scope, const Expression& condition);

/// Rejects a correlated subquery or a join that would omit a missing `item`, except in a stored
/// definition.
void reject_omission(const Scope& scope, Position position, std::string_view item,
                     const Table& table);

}  // namespace firmdb::sql
