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
  /// Only with KeyUse::kRequiredReadings: the subquery that gives the values, as in
  /// program::ListedValue. Another alternative is the same without this predicate.
  const program::Subquery* list = nullptr;
  std::size_t list_column = 0;
  /// `list` refers to the row, so its values cannot be listed.
  bool is_correlated = false;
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

enum class KeyUse : std::uint8_t {
  /// Each value has the kind of its column.
  kRuleIndex,
  /// A value for an integer column may have any number type.
  kScan,
  /// As kScan, and a key that the condition names is listed even if another alternative includes
  /// it.
  kRequiredReadings,
};

/// A null `condition` is true. With `is_version_7`, it finds only those that the compiler of
/// cluster version 7 does.
KeyPredicates extract_key_predicates(Scope& scope, const Table& table, const Expression* condition,
                                     KeyUse use, bool is_version_7 = false);

}  // namespace firmdb::sql
