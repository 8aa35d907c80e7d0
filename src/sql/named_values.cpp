#include "sql/named_values.h"

#include "sql/binder.h"

namespace firmdb::sql {
namespace {

using enum Operation;

/// With these, a rewritten condition is below kMaxExpressionNodes.
constexpr std::size_t kMaxRewrittenNodes = 8000;
constexpr std::size_t kMaxRewrittenCaseOperands = 33;

/// The disjunction of `branches` and of false. With an operand that gives no key, it restricts no
/// read, and the key of a branch is evaluated only if the branch's constant conditions hold.
const Expression* make_filter(Scope& scope, ExpressionList branches) {
  branches.push_back(make_constant(scope, Type::kBoolean, program::make_boolean(false), 0));
  return make_operation(scope, kOr, Type::kBoolean, std::move(branches));
}

class EqualityExposer {
 public:
  EqualityExposer(Scope& scope, const Table& table, const Expression& root)
      : scope_(scope), can_grow_(root.node_count <= kMaxRewrittenNodes) {
    for (const program::ColumnIndex column : table.primary_key) {
      key_columns_ |= column < program::kLastMaskBit ? program::get_column_bit(column) : 0;
    }
  }

  /// Returns a condition that is true if and only if `condition` is `expected`.
  const Expression* rewrite_condition(const Expression* condition, bool expected) {
    const Expression* const rewritten = try_rewrite(*condition, expected);
    if (rewritten != nullptr) {
      const bool is_new_conjunction = rewritten->operation == kAnd && condition->operation != kAnd;
      return is_new_conjunction && can_grow_ ? make_filter(scope_, {rewritten}) : rewritten;
    }
    return expected ? condition : make_negation(scope_, condition);
  }

 private:
  static bool is_constant(const Expression* expression, bool value) {
    return expression->operation == kConstant && expression->constant.is_boolean(value);
  }

  /// False if the row chooses among conditions, as in `CASE line WHEN 7 THEN mw > 900 ELSE ...
  /// END`. Such a test selects no row, and a branch's key may fail although no row takes the
  /// branch.
  static bool can_name_keys(const ExpressionList& case_operands) {
    bool has_row_test = false;
    bool has_computed_result = false;
    for (std::size_t index = 0; index < case_operands.size(); ++index) {
      if (index % 2 == 0 && index + 1 < case_operands.size()) {
        has_row_test = has_row_test || case_operands[index]->columns != 0;
      } else {
        has_computed_result = has_computed_result || case_operands[index]->operation != kConstant;
      }
    }
    return !has_row_test || !has_computed_result;
  }

  /// Whether `expression` has a subquery or a computed value, which could fail as a key.
  static bool has_computed_value(const Expression* expression) {
    return expression->operation == kSubquery ||
           (expression->columns == 0
                ? !strip_widening_cast(expression)->operands.empty()
                : std::ranges::any_of(expression->operands, has_computed_value));
  }

  static bool is_value_list(const Expression* test) {
    return test->operation == kOr ? std::ranges::all_of(test->operands, is_value_list)
                                  : test->operation == kEqual || test->operation == kArrayContains;
  }

  /// Whether a CASE selects rows by their keys: its tests list values of the same key columns, and
  /// its ELSE rejects all other rows, or each of its results uses only key columns.
  [[nodiscard]] bool is_key_selection(const ExpressionList& operands, bool expected) const {
    const auto uses_only_key = [&](const Expression* operand) {
      return (operand->columns & ~key_columns_) == 0;
    };
    if (is_constant(operands.back(), expected) ||
        std::ranges::any_of(operands, has_computed_value)) {
      return false;
    }
    if (operands.back()->operation != kConstant) {
      return is_value_list(operands.back()) && std::ranges::all_of(operands, uses_only_key);
    }
    for (std::size_t index = 0; index + 1 < operands.size(); index += 2) {
      if (!is_value_list(operands[index]) || !uses_only_key(operands[index]) ||
          operands[index]->columns != operands[0]->columns) {
        return false;
      }
    }
    return true;
  }

  const Expression* make_condition(Operation operation, ExpressionList operands) {
    return make_operation(scope_, operation, Type::kBoolean, std::move(operands));
  }

  /// Returns nullptr if that would expose nothing.
  const Expression* try_rewrite(const Expression& condition, bool expected) {
    const ExpressionList& operands = condition.operands;
    switch (condition.operation) {
      case kNot:
        return rewrite_condition(operands[0], !expected);
      case kAnd:
      case kOr:
        return can_grow_ ? try_rewrite_junction(condition, expected) : nullptr;
      case kCase:
        return can_grow_ && operands.size() <= kMaxRewrittenCaseOperands &&
                       (can_name_keys(operands) || is_key_selection(operands, expected))
                   ? rewrite_case(operands, expected)
                   : nullptr;
      case kCoalesce:
        return operands.size() == 2 && is_constant(operands[1], !expected)
                   ? rewrite_condition(operands[0], expected)
                   : nullptr;
      case kEqual:
      case kNotEqual:
      case kIsDistinct:
        return expected == (condition.operation == kEqual) ? try_rewrite_equality(condition)
                                                           : nullptr;
      default:
        return nullptr;
    }
  }

  const Expression* try_rewrite_junction(const Expression& junction, bool expected) {
    ExpressionList operands;
    for (const Expression* operand : junction.operands) {
      operands.push_back(rewrite_condition(operand, expected));
    }
    return operands == junction.operands
               ? nullptr
               : make_condition(expected == (junction.operation == kAnd) ? kAnd : kOr, operands);
  }

  /// For the case that the operands of `comparison` are equal.
  const Expression* try_rewrite_equality(const Expression& comparison) {
    const ExpressionList& operands = comparison.operands;
    for (const std::size_t side : {0, 1}) {
      for (const bool value : {false, true}) {
        if (is_constant(operands[side], value) && operands[1 - side]->operation != kColumn) {
          return rewrite_condition(operands[1 - side], value);
        }
      }
    }
    if (comparison.operation == kIsDistinct && can_grow_) {
      return make_condition(kOr, {make_condition(kEqual, operands),
                                  make_condition(kAnd, {make_null_test(scope_, operands[0]),
                                                        make_null_test(scope_, operands[1])})});
    }
    return comparison.operation == kNotEqual ? make_condition(kEqual, operands) : nullptr;
  }

  const Expression* rewrite_case(const ExpressionList& operands, bool expected) {
    const Expression* const true_value =
        make_constant(scope_, Type::kBoolean, program::make_boolean(true), 0);
    ExpressionList branches;
    // No earlier branch is taken.
    ExpressionList path;
    for (std::size_t index = 0; index < operands.size(); index += 2) {
      ExpressionList conjuncts = path;
      if (index + 1 < operands.size()) {
        conjuncts.push_back(operands[index]);
        path.push_back(make_condition(kIsDistinct, {operands[index], true_value}));
      }
      const Expression* const result = operands[std::min(index + 1, operands.size() - 1)];
      if (result->operation != kConstant || is_constant(result, expected)) {
        conjuncts.push_back(rewrite_condition(result, expected));
        branches.push_back(make_conjunction(scope_, std::move(conjuncts)));
      }
    }
    return make_filter(scope_, std::move(branches));
  }

  Scope& scope_;
  bool can_grow_;
  program::ColumnMask key_columns_ = 0;
};

/// Appends the indexes of the outer values that the subquery's own rows give their values.
class EquatedValueFinder {
 public:
  explicit EquatedValueFinder(std::vector<std::uint32_t>& indexes) : indexes_(indexes) {}

  void visit_scan(const program::Scan& scan) {
    // There, the enclosing row names the reading.
    if (scan.table == nullptr || scan.table->kind == program::TableKind::kReading) {
      return;
    }
    for (const program::KeyPattern& pattern : scan.patterns) {
      visit_value(pattern.site);
      std::ranges::for_each(pattern.prefix, [&](const Expression* value) { visit_value(value); });
    }
    visit_condition(scan.filter);
  }

 private:
  void visit_value(const Expression* value) {
    if (value != nullptr && strip_widening_cast(value)->operation == kOuterValue) {
      indexes_.push_back(strip_widening_cast(value)->index);
    }
  }

  void visit_condition(const Expression* condition) {
    if (condition == nullptr || condition->columns == 0) {
      return;
    }
    for (const Expression* operand : condition->operands) {
      if (condition->operation == kAnd || condition->operation == kOr) {
        visit_condition(operand);
      } else if (condition->operation == kEqual) {
        visit_value(operand);
      }
    }
  }

  std::vector<std::uint32_t>& indexes_;
};

}  // namespace

const Expression* strip_widening_cast(const Expression* expression) {
  if (expression->operation != kCast) {
    return expression;
  }
  const Expression* const operand = expression->operands[0];
  const bool is_widening = program::is_integer_type(operand->type) &&
                           program::is_number_type(expression->type) &&
                           expression->type >= operand->type;
  return is_widening ? strip_widening_cast(operand) : expression;
}

const Expression* expose_equalities(Scope& scope, const Table& table, const Expression* condition) {
  return EqualityExposer(scope, table, *condition).rewrite_condition(condition, true);
}

SubqueryColumns list_subquery_columns(Scope& scope, const Expression& condition) {
  const auto& subquery = static_cast<const program::Subquery&>(condition);
  const Query& query = *subquery.query;
  const std::span operands(subquery.operands);
  const bool is_correlated =
      std::ranges::any_of(operands.first(query.outer_value_count), &Expression::columns);
  std::vector<std::uint32_t> operand_indexes;
  if (is_correlated && subquery.kind != program::SubqueryKind::kScalar) {
    EquatedValueFinder finder(operand_indexes);
    finder.visit_scan(query.scan);
    for (const program::Join& join : query.joins) {
      finder.visit_scan(join.scan);
    }
  }
  for (std::size_t index = query.outer_value_count; index < operands.size(); ++index) {
    operand_indexes.push_back(index);
  }
  SubqueryColumns columns;
  for (const std::uint32_t index : operand_indexes) {
    const Expression& column = *strip_widening_cast(operands[index]);
    if (column.operation == kColumn && is_correlated) {
      columns.correlated.push_back(column.index);
    } else if (column.operation == kColumn) {
      columns.listed.emplace_back(
          column.index,
          program::ListedValue{make_constant(scope, Type::kBoolean, program::make_boolean(true), 0),
                               &subquery, index - query.outer_value_count});
    }
  }
  return columns;
}

void reject_omission(const Scope& scope, Position position, std::string_view item,
                     const Table& table) {
  if (!scope.catalog.is_compiling_stored_definition) {
    throw_error(position,
                "this condition would omit a missing {} of {}; take its key from a join with an "
                "earlier table or from an uncorrelated IN, or add is_fresh({})",
                item, table.name, table.columns[table.time_column].name);
  }
}

}  // namespace firmdb::sql
