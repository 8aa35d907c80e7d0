#include "program/speculation.h"

#include "program/cell_predictions.h"
#include "program/double_guards.h"
#include "program/double_rank.h"
#include "program/evaluator.h"
#include "program/guards.h"
#include "program/linear_form.h"
#include "program/operators.h"
#include "program/template_recorder.h"

namespace firmdb::program {
namespace {

/// Further conditions of a run read their rows.
constexpr std::size_t kMaxSpeculativeGuards = 256;
/// Stands for the range of a bigint, so that a site's sums of shares stay within 64 bits.
constexpr std::int64_t kMaxGuardedBigint = std::int64_t{1} << 62U;

/// sum(cells) + sum(addends), or the condition that this is at least 0.
struct LinearForm {
  struct Cell {
    RowHandle* row = nullptr;
    /// May be kExistenceColumn.
    ColumnIndex column = 0;
    /// 0: the cell has cancelled out, but can still make the value NULL.
    std::int32_t coefficient = 0;
  };
  struct Addend {
    Datum value;
    std::int32_t scale = 0;
  };

  absl::InlinedVector<Cell, 2> cells;
  absl::InlinedVector<Addend, 3> addends;

  bool add_addend(Datum value, std::int32_t scale) {
    addends.push_back({value, scale});
    return true;
  }
  bool add_cell(const Symbol& cell, std::int32_t scale) {
    return add_term(*cell.row, cell.column, scale);
  }
  bool require_row(RowHandle& row) { return add_term(row, kExistenceColumn, 0); }

  bool add_term(RowHandle& row, ColumnIndex column, std::int32_t scale) {
    for (Cell& cell : cells) {
      if (cell.row == &row && cell.column == column) {
        return !__builtin_add_overflow(cell.coefficient, scale, &cell.coefficient);
      }
    }
    cells.push_back({&row, column, scale});
    return true;
  }
};

/// Whether `value` has a sum(), which is not NULL although one of its cells is.
bool has_aggregate(Datum value) {
  return value.is_symbolic() &&
         (value.symbol->operation == Operation::kAccumulate || has_aggregate(value.symbol->left) ||
          has_aggregate(value.symbol->right));
}

/// Applies `operation` to numbers and registers through the evaluator, which records a step.
Datum record_operator(Execution& execution, Operation operation, Type type, Datum left,
                      Datum right) {
  const Expression left_operand{Operation::kColumn, Type::kBigint, 0};
  const Expression right_operand{Operation::kColumn, Type::kBigint, 1};
  const std::array operands{left, right};
  return evaluate_lazily(
      execution,
      {.operation = operation, .type = type, .operands = {&left_operand, &right_operand}},
      operands.data());
}

/// Returns nullopt on overflow, and in a trace also if an addend is a register.
std::optional<std::int64_t> sum_known_addends(const LinearForm& form) {
  std::int64_t sum = 0;
  for (const LinearForm::Addend& addend : form.addends) {
    if (!addend.value.is_known() || !add_product(sum, addend.value.integer, addend.scale)) {
      return std::nullopt;
    }
  }
  return sum;
}

bool has_register(const LinearForm& form) {
  return std::ranges::any_of(form.addends, is_register, &LinearForm::Addend::value);
}

/// Returns an integer or a register, or nullopt on overflow.
std::optional<Datum> sum_addends(Execution& execution, const LinearForm& form) {
  if (!has_register(form)) {
    const std::optional<std::int64_t> sum = sum_known_addends(form);
    return sum ? std::optional(make_integer(*sum)) : std::nullopt;
  }
  std::optional<Datum> sum;
  for (const auto& [value, scale] : form.addends) {
    const Datum product = scale == 1 ? value
                                     : record_operator(execution, Operation::kMultiply,
                                                       Type::kBigint, value, make_integer(scale));
    sum = sum ? record_operator(execution, Operation::kAdd, Type::kBigint, *sum, product) : product;
  }
  return execution.error ? std::nullopt : sum;
}

/// Returns NULL unless `cell` has a prediction that identifies its value, as a rank of 0 does not.
Datum predict_cell(const Execution& execution, const Symbol& cell) {
  const CellPredictions* const predictions = execution.context->predictions;
  const auto* const number =
      predictions != nullptr ? predictions->find_cell(cell.row->site, cell.row->key, cell.column)
                             : nullptr;
  if (number == nullptr || !*number) {
    return {};
  }
  if (cell.type != Type::kDouble) {
    return is_integer_type(cell.type) ? make_integer(**number) : Datum{};
  }
  return **number != 0 && **number != kNanRank ? make_double(from_rank(**number)) : Datum{};
}

bool are_identical(Datum left, Datum right) {
  return left.kind == right.kind &&
         (left.is_symbolic() ? left.symbol == right.symbol : left.integer == right.integer);
}

/// Whether `second` is the negation of `first`, as in the condition for a transition of a column
/// that the update does not assign.
bool is_negation(const Symbol& first, const Symbol& second) {
  if (second.operation == Operation::kNot) {
    return second.left.symbol == &first;
  }
  if (first.operation == Operation::kEqual && second.operation == Operation::kNotEqual) {
    return are_identical(first.left, second.left) && are_identical(first.right, second.right);
  }
  return first.operation == Operation::kLess && second.operation == Operation::kLessOrEqual &&
         are_identical(first.left, second.right) && are_identical(first.right, second.left);
}

/// What a condition is assumed to be. `allows_null`: it suffices that it is not the opposite.
struct Assumption {
  bool value = false;
  bool allows_null = false;
};

/// Collects inequalities that together imply an assumption, and that no prediction contradicts.
/// After a function has returned false, the caller discards what it has added.
class Speculation {
 public:
  explicit Speculation(Execution& execution) : execution_(execution) {}

  bool assume_condition(const Symbol& symbol, Assumption assumption) {
    if (symbol.kind == SymbolKind::kExists) {
      return assumption.value && add_guard({{{symbol.row, kExistenceColumn, 0}}});
    }
    const Datum left = symbol.left;
    const Datum right = symbol.right;
    const bool is_less = symbol.operation == Operation::kLess;
    switch (symbol.operation) {
      case Operation::kNot:
        return assume_condition(*left.symbol, {!assumption.value, assumption.allows_null});
      case Operation::kAnd:
      case Operation::kOr:
        if (assumption.value == (symbol.operation == Operation::kAnd)) {
          return assume_condition(*left.symbol, assumption) &&
                 assume_condition(*right.symbol, assumption);
        }
        if (assumption.allows_null && (is_negation(*left.symbol, *right.symbol) ||
                                       is_negation(*right.symbol, *left.symbol))) {
          return true;
        }
        return assume_either([&] { return assume_condition(*left.symbol, assumption); },
                             [&] { return assume_condition(*right.symbol, assumption); });
      case Operation::kIsDistinct:
        return assume_equality(left, right, !assumption.value, false);
      case Operation::kEqual:
      case Operation::kNotEqual:
        return assume_equality(left, right,
                               assumption.value == (symbol.operation == Operation::kEqual),
                               assumption.allows_null);
      case Operation::kLess:
      case Operation::kLessOrEqual:
        return assumption.value ? assume_order(left, right, is_less, assumption.allows_null)
                                : assume_order(right, left, !is_less, assumption.allows_null);
      default:
        return false;
    }
  }

  /// Assumes `smaller` <= `larger`, or < if `is_strict`.
  bool assume_order(Datum smaller, Datum larger, bool is_strict, bool allows_null) {
    Inequality inequality{smaller, larger, is_strict};
    LinearForm form;
    if ((!are_identical(smaller, larger) && !convert_to_ranks(execution_, inequality)) ||
        !visit_linear_form(form, inequality.larger, 1) ||
        !visit_linear_form(form, inequality.smaller, -1)) {
      return false;
    }
    if (inequality.is_strict) {
      form.add_addend(make_integer(-1), 1);
    }
    const bool needs_values = !allows_null || has_aggregate(smaller) || has_aggregate(larger);
    for (const LinearForm::Cell& cell : std::exchange(form.cells, {})) {
      if (cell.coefficient != 0) {
        form.cells.push_back(cell);
      } else if (needs_values && !assume_not_null(cell)) {
        return false;
      }
    }
    if (!form.cells.empty()) {
      return add_guard(std::move(form));
    }
    const std::optional<Datum> sum = sum_addends(execution_, form);
    return sum && (sum->is_known() ? sum->integer >= 0
                                   : record_operator(execution_, Operation::kLessOrEqual,
                                                     Type::kBoolean, make_integer(0), *sum)
                                         .is_boolean(true));
  }

  bool assume_equality(Datum left, Datum right, bool is_equal, bool allows_null) {
    if (is_equal) {
      return assume_order(left, right, false, allows_null) &&
             assume_order(right, left, false, allows_null);
    }
    return assume_either([&] { return assume_order(left, right, true, allows_null); },
                         [&] { return assume_order(right, left, true, allows_null); });
  }

  /// Moves the inequalities to the effects. Returns false, having moved none, if they are too many.
  bool try_commit() {
    std::vector<GuardedError>& guards = execution_.effects->guards;
    std::size_t byte_count = execution_.guard_bytes;
    for (const LinearForm& form : guards_) {
      byte_count += kGuardFieldBytes;
      for (const LinearForm::Cell& cell : form.cells) {
        byte_count += kGuardFieldBytes + cell.row->key.size();
      }
    }
    if (byte_count > kMaxGuardBytes ||
        execution_.speculative_guard_count + guards_.size() > kMaxSpeculativeGuards) {
      return false;
    }
    execution_.guard_bytes = byte_count;
    execution_.speculative_guard_count += guards_.size();
    for (const LinearForm& form : guards_) {
      Guard& guard = guards.emplace_back(GuardedError{.reason = Reason::kNone}).guard;
      for (const auto& [row, column, coefficient] : form.cells) {
        guard.terms.push_back(
            {row->site, Key(row->key), coefficient == 0 ? ColumnIndex{0} : column, coefficient});
      }
      if (!has_register(form)) {
        guard.constant = *sum_known_addends(form);
        continue;
      }
      for (const auto& [value, scale] : form.addends) {
        execution_.recorder->record_addend(value, scale);
      }
    }
    return true;
  }

 private:
  /// Guards one side of a disjunction: the second only if it needs no guard or the first fails.
  template <typename First, typename Second>
  bool assume_either(First assume_first, Second assume_second) {
    const std::size_t begin = guards_.size();
    if (!assume_first()) {
      guards_.resize(begin);
      return assume_second();
    }
    const std::size_t end = guards_.size();
    const bool is_second_certain = end > begin && assume_second() && guards_.size() == end;
    guards_.resize(is_second_certain ? begin : end);
    return true;
  }

  bool assume_not_null(const LinearForm::Cell& cell) {
    if (cell.column == kExistenceColumn || cell.row->table->columns[cell.column].is_not_null) {
      return add_guard({{{cell.row, kExistenceColumn, 0}}});
    }
    return is_integer_type(cell.row->table->columns[cell.column].type) &&
           add_guard({{{cell.row, cell.column, 1}}, {{make_integer(kMaxGuardedBigint), 1}}});
  }

  bool add_guard(LinearForm form) {
    if (!has_register(form)) {
      const std::optional<std::int64_t> constant = sum_known_addends(form);
      if (!constant || !may_hold(form, *constant)) {
        return false;
      }
    }
    guards_.push_back(std::move(form));
    return true;
  }

  [[nodiscard]] bool may_hold(const LinearForm& form, std::int64_t constant) const {
    const CellPredictions* const predictions = execution_.context->predictions;
    if (predictions == nullptr || predictions->empty()) {
      return true;
    }
    GuardPrediction prediction(*predictions);
    for (const auto& [row, column, coefficient] : form.cells) {
      prediction.add_term(row->site, row->key, column, coefficient);
    }
    return prediction.may_hold(constant);
  }

  Execution& execution_;
  absl::InlinedVector<LinearForm, 4> guards_;
};

}  // namespace

Datum make_speculative(Execution& execution, RowHandle& row, Datum value) {
  if (!value.is_symbolic() || is_register(value)) {
    return value;
  }
  row.is_speculated = true;
  if (!execution.context->use_speculation || row.is_read) {
    return resolve_datum(execution, value);
  }
  Symbol symbol = *value.symbol;
  symbol.is_speculative = true;
  return make_symbolic(execution, symbol);
}

Datum decide_condition(Execution& execution, Datum condition, bool is_likely, bool has_else) {
  const std::size_t guard_count = execution.speculative_guard_count;
  if (is_speculative(condition) && execution.charge_steps(4 * condition.symbol->node_count)) {
    for (const bool value : {is_likely, !is_likely}) {
      if (Speculation speculation(execution);
          speculation.assume_condition(*condition.symbol, {value, !value}) &&
          speculation.try_commit()) {
        execution.effects->has_predicted_branch |=
            (value || has_else) && execution.speculative_guard_count > guard_count;
        return make_boolean(value);
      }
    }
  }
  return resolve_datum(execution, condition);
}

Datum decide_value(Execution& execution, Datum value) {
  if (!value.is_symbolic() || !execution.charge_steps(4)) {
    return resolve_datum(execution, value);
  }
  const Symbol& symbol = *value.symbol;
  if (symbol.kind == SymbolKind::kOperator && symbol.type != Type::kBoolean) {
    const Datum left = decide_value(execution, symbol.left);
    return apply_operator(execution, symbol.operation, symbol.type, left,
                          decide_value(execution, symbol.right));
  }
  if (symbol.kind == SymbolKind::kCell && execution.context->use_speculation) {
    const Datum predicted = predict_cell(execution, symbol);
    if (Speculation speculation(execution);
        !predicted.is_null() && speculation.assume_equality(value, predicted, true, false) &&
        speculation.try_commit()) {
      // The value can name a row or a site.
      execution.effects->has_predicted_branch = true;
      return predicted;
    }
  }
  return resolve_datum(execution, value);
}

bool try_guard_range(Execution& execution, const Symbol& symbol) {
  std::int64_t max = kMaxGuardedBigint;
  if (symbol.type != Type::kBigint) {
    max = symbol.type == Type::kSmallint ? INT16_MAX : INT32_MAX;
  }
  Datum value{DatumKind::kSymbolic};
  value.symbol = &symbol;
  Speculation speculation(execution);
  return execution.charge_steps(2 * symbol.node_count) &&
         speculation.assume_order(value, make_integer(max), false, true) &&
         speculation.assume_order(make_integer(-max - 1), value, false, true) &&
         speculation.try_commit();
}

std::optional<Datum> extract_increment(Execution& execution, Datum value, const RowHandle& row,
                                       ColumnIndex column) {
  if (const Symbol& sum = *value.symbol; sum.type == Type::kDouble) {
    // Two roundings differ from one, so only a single addition is an intent.
    const bool is_commuted = sum.right.is_symbolic() && !is_register(sum.right);
    const Datum base = is_commuted ? sum.right : sum.left;
    const Datum amount = is_commuted ? sum.left : sum.right;
    if (sum.kind != SymbolKind::kOperator || base.symbol->kind != SymbolKind::kCell ||
        base.symbol->row != &row || base.symbol->column != column) {
      return std::nullopt;
    }
    return sum.operation == Operation::kAdd
               ? amount
               : record_operator(execution, Operation::kMultiply, Type::kDouble, amount,
                                 make_double(-1));
  }
  LinearForm form;
  if (has_aggregate(value) || !visit_linear_form(form, value, 1)) {
    return std::nullopt;
  }
  // An update has no effect on a missing row.
  const auto is_own_existence = [&](const LinearForm::Cell& cell) {
    return cell.row == &row && cell.column == kExistenceColumn;
  };
  form.cells.erase(std::ranges::remove_if(form.cells, is_own_existence).begin(), form.cells.end());
  if (form.cells.size() != 1 || form.cells[0].row != &row || form.cells[0].column != column ||
      form.cells[0].coefficient != 1) {
    return std::nullopt;
  }
  return sum_addends(execution, form);
}

void record_read_cell(Execution& execution, const RowHandle& row, ColumnIndex column, Datum value) {
  CellPredictions* const predictions = execution.context->predictions;
  if (!row.is_speculated || predictions == nullptr) {
    return;
  }
  if (value.kind == DatumKind::kDouble) {
    predictions->record_cell(row.site, row.key, column, to_rank(value.real));
  } else if (value.kind == DatumKind::kInteger || value.is_null()) {
    predictions->record_cell(row.site, row.key, column,
                             value.is_null() ? std::nullopt : std::optional(value.integer));
  }
}

}  // namespace firmdb::program
