#include "program/guards.h"

#include <algorithm>

#include "program/double_guards.h"
#include "program/evaluator.h"
#include "program/linear_form.h"
#include "program/row_store.h"
#include "program/template_recorder.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kInitialGuardCapacity = 4;

bool is_term_of_row(const GuardTerm& term, const RowHandle& row) {
  return term.site == row.site && term.key == row.key;
}

bool has_term_of_row(const Guard& guard, const RowHandle& row) {
  return std::ranges::any_of(guard.terms,
                             [&](const GuardTerm& term) { return is_term_of_row(term, row); });
}

void add_existence_term(Guard& guard, const RowHandle& row) {
  if (!has_term_of_row(guard, row)) {
    guard.terms.push_back({row.site, Key(row.key), 0, 0});
  }
}

/// Fails for a coefficient of 0, with which a site would not verify that the cell is not NULL.
bool add_cell_term(Guard& guard, const Symbol& cell, std::int32_t coefficient) {
  for (GuardTerm& term : guard.terms) {
    if (is_term_of_row(term, *cell.row) && (term.column == cell.column || term.coefficient == 0)) {
      term.column = cell.column;
      return !__builtin_add_overflow(term.coefficient, coefficient, &term.coefficient) &&
             term.coefficient != 0;
    }
  }
  guard.terms.push_back({cell.row->site, Key(cell.row->key), cell.column, coefficient});
  return coefficient != 0;
}

/// Adds a linear form to `guard`.
struct GuardBuilder {
  Execution& execution;
  Guard& guard;

  bool add_addend(Datum value, std::int32_t scale) {
    if (execution.recorder != nullptr) {
      execution.recorder->record_addend(value, scale);
      return true;
    }
    return add_product(guard.constant, value.integer, scale);
  }
  bool add_cell(const Symbol& cell, std::int32_t scale) {
    return add_cell_term(guard, cell, scale);
  }
  bool require_row(const RowHandle& row) {
    add_existence_term(guard, row);
    return true;
  }
};

/// Appends the guard `smaller` <= `larger`, or < if `is_strict`.
bool add_inequality(Execution& execution, Datum smaller, Datum larger, bool is_strict) {
  Inequality inequality{smaller, larger, is_strict};
  if (!convert_to_ranks(execution, inequality)) {
    return false;
  }
  GuardBuilder builder{execution, execution.effects->guards.emplace_back().guard};
  builder.guard.constant = inequality.is_strict ? -1 : 0;
  return visit_linear_form(builder, inequality.larger, 1) &&
         visit_linear_form(builder, inequality.smaller, -1);
}

bool add_condition(Execution& execution, const Symbol& symbol, bool expected) {
  if (symbol.kind == SymbolKind::kExists && expected) {
    std::vector<GuardedError>& guards = execution.effects->guards;
    if (guards.empty() || !has_term_of_row(guards.back().guard, *symbol.row)) {
      add_existence_term(guards.emplace_back().guard, *symbol.row);
    }
    return true;
  }
  const bool is_less = symbol.operation == Operation::kLess;
  switch (symbol.operation) {
    case Operation::kNot:
      return add_condition(execution, *symbol.left.symbol, !expected);
    case Operation::kAnd:
    case Operation::kOr:
      return expected == (symbol.operation == Operation::kAnd) &&
             add_condition(execution, *symbol.left.symbol, expected) &&
             add_condition(execution, *symbol.right.symbol, expected);
    case Operation::kEqual:
    case Operation::kNotEqual:
      return expected == (symbol.operation == Operation::kEqual) &&
             add_inequality(execution, symbol.left, symbol.right, false) &&
             add_inequality(execution, symbol.right, symbol.left, false);
    case Operation::kLess:
    case Operation::kLessOrEqual:
      return expected ? add_inequality(execution, symbol.left, symbol.right, is_less)
                      : add_inequality(execution, symbol.right, symbol.left, !is_less);
    default:
      return false;
  }
}

}  // namespace

bool add_guards(Execution& execution, Datum condition, bool expected, Reason reason,
                std::string_view message) {
  if (!condition.is_symbolic()) {
    return condition.is_boolean(expected);
  }
  std::vector<GuardedError>& guards = execution.effects->guards;
  const std::size_t first_index = guards.size();
  guards.reserve(kInitialGuardCapacity);
  execution.step_count += condition.symbol->node_count;
  const bool is_linear = add_condition(execution, *condition.symbol, expected);
  std::size_t byte_count = execution.guard_bytes;
  for (GuardedError& added : std::span(guards).subspan(first_index)) {
    added.reason = reason;
    added.message = message;
    byte_count += estimate_guard_bytes(added.guard);
  }
  if (!is_linear || byte_count > kMaxGuardBytes) {
    guards.resize(first_index);
    if (execution.recorder != nullptr) {
      execution.recorder->discard_guards(first_index);
    }
    return false;
  }
  execution.guard_bytes = byte_count;
  return true;
}

std::size_t estimate_guard_bytes(const Guard& guard) {
  std::size_t byte_count = kGuardFieldBytes;
  for (const GuardTerm& term : guard.terms) {
    byte_count += kGuardFieldBytes + term.key.size();
  }
  return byte_count;
}

bool add_guards(Execution& execution, Datum condition, bool expected, const Raise& raise) {
  if (raise.arguments.empty() || !condition.is_symbolic() || execution.error) {
    return add_guards(execution, condition, expected, Reason::kRaisedException, raise.fragments[0]);
  }
  std::optional<std::string> text = format_raise_message(execution, raise);
  if (!text) {
    // An argument's error counts only if the RAISE is reached.
    execution.is_error_speculative = execution.error.has_value();
    return false;
  }
  const auto message = std::make_shared<const std::string>(std::move(*text));
  const std::size_t first_index = execution.effects->guards.size();
  const bool is_guarded =
      add_guards(execution, condition, expected, Reason::kRaisedException, *message);
  for (GuardedError& added : std::span(execution.effects->guards).subspan(first_index)) {
    added.formatted_message = message;
  }
  return is_guarded;
}

}  // namespace firmdb::program
