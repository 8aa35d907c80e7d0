// Extracts the conditions on primary key columns from a boolean expression.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

enum class PredicateKind : std::uint8_t { kEqual, kLowerBound, kUpperBound };

/// A comparison of a key column with an expression that does not depend on the row.
struct KeyPredicate {
  program::ColumnIndex column = 0;
  PredicateKind kind = PredicateKind::kEqual;
  program::KeyBound bound;
  /// Index of the conjunct that contains the comparison.
  std::size_t conjunct = 0;
};

/// A conjunction. With no predicates, it is true.
using KeyAlternative = std::vector<KeyPredicate>;

struct KeyPredicates {
  /// The operands of the condition's outermost ANDs.
  ExpressionList conjuncts;
  /// A disjunction that holds for every row that satisfies the condition.
  std::vector<KeyAlternative> alternatives;
  /// For each conjunct, whether `alternatives` implies it.
  std::vector<bool> is_implied;
};

/// Appends the operands of the outermost ANDs of `condition`, which may be null.
void collect_conjuncts(const Expression* condition, ExpressionList& conjuncts);

/// A null `condition` is true. With `lists_named_rows`, the alternatives have every key that the
/// condition names: also one that another alternative includes, or that has another number type.
KeyPredicates extract_key_predicates(const Table& table, const Expression* condition,
                                     bool lists_named_rows = false);

}  // namespace firmdb::sql
