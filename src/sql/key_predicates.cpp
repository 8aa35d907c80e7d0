#include "sql/key_predicates.h"

#include <absl/algorithm/container.h>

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

/// Returns the integer column that `expression` converts to a wider type, or else `expression`.
const Expression* strip_widening_cast(const Expression* expression) {
  if (expression->operation != Operation::kCast) {
    return expression;
  }
  const Expression* const operand = expression->operands[0];
  const bool is_widening = program::is_integer_type(operand->type) &&
                           program::is_number_type(expression->type) &&
                           expression->type >= operand->type;
  return is_widening ? strip_widening_cast(operand) : expression;
}

bool has_equality(const KeyAlternative& alternative) {
  return std::ranges::count(alternative, PredicateKind::kEqual, &KeyPredicate::kind) > 0;
}

/// Whether an operand of the ANDs and ORs of `condition` is the same for all rows.
bool has_constant_operand(const Expression* condition) {
  const bool is_logical =
      condition->operation == Operation::kAnd || condition->operation == Operation::kOr;
  return condition->columns == 0 ||
         (is_logical && absl::c_any_of(condition->operands, has_constant_operand));
}

/// Invariant: only the last of a list of alternatives can be empty.
class Extractor {
 public:
  Extractor(const Table& table, KeyUse use, KeyPredicates& result)
      : table_(table), use_(use), result_(result) {}

  void extract_conjuncts() {
    result_.is_implied.assign(result_.conjuncts.size(), true);
    for (; conjunct_ < result_.conjuncts.size(); ++conjunct_) {
      multiply_alternatives(result_.alternatives,
                            normalize_condition(*result_.conjuncts[conjunct_]));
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
        const bool is_exact = comparison.operation == Operation::kEqual &&
                              (column.type != Type::kBigint || operand.type != Type::kDouble);
        if (&column != &operand && !is_exact) {
          result_.is_implied[conjunct_] = false;
        }
        return {KeyAlternative{predicate}};
      }
    }
    return approximate_as_true();
  }

  Alternatives normalize_disjunction(const Expression& disjunction) {
    Alternatives alternatives;
    bool has_unrestricted_operand = false;
    for (const Expression* operand : disjunction.operands) {
      absl::c_move(normalize_condition(*operand), std::back_inserter(alternatives));
      if (alternatives.back().empty()) {
        has_unrestricted_operand = true;
        alternatives.pop_back();
      }
    }
    if (has_unrestricted_operand) {
      // In an optional filter, such as $1 = 0 OR id = $1, the value may not be meant as a key.
      const bool names_rows =
          use_ == KeyUse::kRequiredReadings && !has_constant_operand(&disjunction);
      std::erase_if(alternatives, [&](const KeyAlternative& alternative) {
        return !names_rows || !has_equality(alternative);
      });
      alternatives.push_back(approximate_as_true().front());
    }
    return alternatives;
  }

  Alternatives normalize_condition(const Expression& condition) {
    Alternatives alternatives;
    switch (condition.operation) {
      case Operation::kEqual:
      case Operation::kLess:
      case Operation::kLessOrEqual:
        return normalize_comparison(condition);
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

  const Table& table_;
  KeyUse use_;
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

KeyPredicates extract_key_predicates(const Table& table, const Expression* condition, KeyUse use) {
  KeyPredicates result{.alternatives = Alternatives(1)};
  collect_conjuncts(condition, result.conjuncts);
  Extractor(table, use, result).extract_conjuncts();
  return result;
}

}  // namespace firmdb::sql
