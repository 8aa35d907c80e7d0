#include "sql/key_predicates.h"

#include <absl/algorithm/container.h>

#include "sql/expression_builder.h"
#include "sql/named_values.h"

namespace firmdb::sql {
namespace {

using Alternatives = std::vector<KeyAlternative>;

/// Bounds the disjunctive normal form. A factor that would exceed it remains a filter.
constexpr std::size_t kMaxPredicates = 200'000;

std::size_t count_predicates(const Alternatives& alternatives) {
  std::size_t count = 0;
  for (const KeyAlternative& alternative : alternatives) {
    count += alternative.size();
  }
  return count;
}

/// Whether different values of the integer `column` differ as `converted` too.
bool is_exact_cast(const Expression& column, const Expression& converted) {
  return column.type != Type::kBigint || converted.type != Type::kDouble;
}

bool has_equality(const KeyAlternative& alternative) {
  return std::ranges::count(alternative, PredicateKind::kEqual, &KeyPredicate::kind) > 0;
}

/// Joins those of `conditions` that have no columns by `operation`. Returns nullptr if there is
/// none.
const Expression* join_constant_conditions(Scope& scope, Operation operation,
                                           ExpressionList conditions) {
  conditions.erase(std::ranges::remove_if(conditions, &Expression::columns).begin(),
                   conditions.end());
  return conditions.empty()
             ? nullptr
             : make_operation(scope, operation, Type::kBoolean, std::move(conditions));
}

/// Makes the values of `alternative` NULL if `wildcard` is true or `required` is not, as for
/// `$1 = 0 OR id = $1`. Either condition may be null.
void add_preconditions(Scope& scope, const Expression* wildcard, const Expression* required,
                       KeyAlternative& alternative) {
  for (KeyPredicate& predicate : alternative) {
    const Expression*& value = predicate.bound.value;
    const auto make_null = [&] { return make_constant(scope, value->type, {}, value->position); };
    if (required != nullptr) {
      value = make_operation(scope, Operation::kCase, value->type, {required, value, make_null()});
    }
    if (wildcard != nullptr) {
      value = make_operation(scope, Operation::kCase, value->type, {wildcard, make_null(), value});
    }
  }
}

/// Invariant: only the last of a list of alternatives can be empty.
class Extractor {
 public:
  Extractor(Scope& scope, const Table& table, KeyUse use, bool is_version_7, KeyPredicates& result)
      : scope_(scope), table_(table), use_(use), is_version_7_(is_version_7), result_(result) {}

  void extract_conjuncts() {
    result_.is_implied.assign(result_.conjuncts.size(), true);
    for (; conjunct_ < result_.conjuncts.size(); ++conjunct_) {
      const Expression* condition = result_.conjuncts[conjunct_];
      if (use_ == KeyUse::kRequiredReadings && !is_version_7_) {
        condition = expose_equalities(scope_, table_, condition);
      }
      multiply_alternatives(result_.alternatives, normalize_condition(*condition));
    }
  }

 private:
  Alternatives approximate_as_true() {
    result_.is_implied[conjunct_] = false;
    return Alternatives(1);
  }

  Alternatives normalize_comparison(const Expression& comparison) {
    for (const std::size_t side : {0, 1}) {
      const Expression& operand = *comparison.operands[side];
      const Expression& column =
          use_ == KeyUse::kRuleIndex ? operand : *strip_widening_cast(&operand);
      const Expression* const value = comparison.operands[1 - side];
      if (column.operation == Operation::kColumn && value->columns == 0 &&
          absl::c_linear_search(table_.primary_key, column.index)) {
        const auto bound = side == 0 ? PredicateKind::kUpperBound : PredicateKind::kLowerBound;
        const KeyPredicate predicate{
            static_cast<program::ColumnIndex>(column.index),
            comparison.operation == Operation::kEqual ? PredicateKind::kEqual : bound,
            {value, comparison.operation != Operation::kLess},
            conjunct_};
        const bool is_exact =
            comparison.operation == Operation::kEqual && is_exact_cast(column, operand);
        if (&column != &operand && !is_exact) {
          result_.is_implied[conjunct_] = false;
        }
        return {KeyAlternative{predicate}};
      }
    }
    return approximate_as_true();
  }

  /// The value of the predicate is the array.
  Alternatives normalize_containment(const Expression& test) {
    const Expression* const array = test.operands[0];
    const Expression& column =
        is_version_7_ ? *test.operands[1] : *strip_widening_cast(test.operands[1]);
    if (use_ == KeyUse::kRuleIndex || column.operation != Operation::kColumn ||
        array->columns != 0 || !absl::c_linear_search(table_.primary_key, column.index)) {
      return approximate_as_true();
    }
    if (!is_exact_cast(column, *test.operands[1])) {
      result_.is_implied[conjunct_] = false;
    }
    return {KeyAlternative{{static_cast<program::ColumnIndex>(column.index),
                            PredicateKind::kEqual,
                            {array, true},
                            conjunct_}}};
  }

  /// The subquery filters the rows that the other conditions select, and names readings among them.
  Alternatives normalize_subquery(const Expression& subquery) {
    Alternatives alternatives = approximate_as_true();
    if (use_ != KeyUse::kRequiredReadings || is_version_7_) {
      return alternatives;
    }
    KeyAlternative named;
    const auto add_predicate = [&](std::uint32_t column, const program::ListedValue& listed,
                                   bool is_correlated) {
      if (absl::c_linear_search(table_.primary_key, column)) {
        named.push_back({static_cast<program::ColumnIndex>(column),
                         PredicateKind::kEqual,
                         {listed.value, true},
                         conjunct_,
                         listed.list,
                         listed.list_column,
                         is_correlated});
      }
    };
    const SubqueryColumns columns = list_subquery_columns(scope_, subquery);
    for (const auto& [column, listed] : columns.listed) {
      add_predicate(column, listed, false);
    }
    for (const std::uint32_t column : columns.correlated) {
      add_predicate(column, {&subquery, static_cast<const program::Subquery*>(&subquery)}, true);
    }
    if (!named.empty()) {
      alternatives.insert(alternatives.begin(), std::move(named));
    }
    return alternatives;
  }

  Alternatives normalize_disjunction(const Expression& disjunction) {
    Alternatives alternatives;
    // The operand that each of `alternatives` is from.
    ExpressionList sources;
    bool has_unrestricted_operand = false;
    for (const Expression* operand : disjunction.operands) {
      absl::c_move(normalize_condition(*operand), std::back_inserter(alternatives));
      if (alternatives.back().empty()) {
        has_unrestricted_operand = true;
        alternatives.pop_back();
      }
      sources.resize(alternatives.size(), operand);
    }
    if (!has_unrestricted_operand) {
      return alternatives;
    }
    // The empty alternative selects all rows, so the others only name readings.
    Alternatives named;
    if (use_ == KeyUse::kRequiredReadings) {
      const Expression* const wildcard =
          join_constant_conditions(scope_, Operation::kOr, disjunction.operands);
      for (std::size_t index = 0; index < alternatives.size(); ++index) {
        if (has_equality(alternatives[index])) {
          ExpressionList conjuncts;
          collect_conjuncts(sources[index], conjuncts);
          add_preconditions(scope_, wildcard,
                            join_constant_conditions(scope_, Operation::kAnd, conjuncts),
                            named.emplace_back(std::move(alternatives[index])));
        }
      }
    }
    named.push_back(approximate_as_true().front());
    return named;
  }

  Alternatives normalize_condition(const Expression& condition) {
    Alternatives alternatives;
    switch (condition.operation) {
      case Operation::kEqual:
      case Operation::kLess:
      case Operation::kLessOrEqual:
        return normalize_comparison(condition);
      case Operation::kArrayContains:
        return normalize_containment(condition);
      case Operation::kSubquery:
        return normalize_subquery(condition);
      case Operation::kAnd:
        alternatives.emplace_back();
        for (const Expression* operand : condition.operands) {
          multiply_alternatives(alternatives, normalize_condition(*operand));
        }
        return alternatives;
      case Operation::kOr:
        return normalize_disjunction(condition);
      default:
        return approximate_as_true();
    }
  }

  void multiply_alternatives(Alternatives& product, const Alternatives& factor) {
    if (factor.front().empty()) {
      return;
    }
    if (predicate_count_ <= kMaxPredicates) {
      predicate_count_ += product.size() * count_predicates(factor) +
                          (factor.size() > 1 ? (factor.size() - 1) * count_predicates(product) : 0);
    }
    if (predicate_count_ > kMaxPredicates) {
      approximate_as_true();
      return;
    }
    const std::size_t left_count = product.size();
    product.resize(left_count * factor.size());
    for (std::size_t index = product.size(); index-- > 0;) {
      if (index >= left_count) {
        product[index] = product[index % left_count];
      }
      absl::c_copy(factor[index / left_count], std::back_inserter(product[index]));
    }
  }

  Scope& scope_;
  const Table& table_;
  KeyUse use_;
  bool is_version_7_;
  KeyPredicates& result_;
  std::size_t conjunct_ = 0;
  std::size_t predicate_count_ = 0;
};

}  // namespace

void collect_conjuncts(const Expression* condition, ExpressionList& conjuncts) {
  if (condition != nullptr && condition->operation == Operation::kAnd) {
    for (const Expression* operand : condition->operands) {
      collect_conjuncts(operand, conjuncts);
    }
  } else if (condition != nullptr) {
    conjuncts.push_back(condition);
  }
}

KeyPredicates extract_key_predicates(Scope& scope, const Table& table, const Expression* condition,
                                     KeyUse use, bool is_version_7) {
  KeyPredicates result{.alternatives = Alternatives(1)};
  collect_conjuncts(condition, result.conjuncts);
  Extractor(scope, table, use, is_version_7, result).extract_conjuncts();
  return result;
}

}  // namespace firmdb::sql
