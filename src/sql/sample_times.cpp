#include "sql/sample_times.h"

#include "sql/named_values.h"

namespace firmdb::sql {
namespace {

/// Returns the other operand of `comparison` if operand `side` is the time column, and the other
/// one does not depend on the row.
const Expression* find_compared_time(const Table& table, const Expression& comparison,
                                     std::size_t side) {
  const Expression& column = *comparison.operands[side];
  const Expression* const value = comparison.operands[1 - side];
  return column.operation == Operation::kColumn && column.index == table.time_column &&
                 value->columns == 0
             ? value
             : nullptr;
}

/// Returns false unless `condition` is a disjunction of equalities of the time column.
bool collect_frames(const Table& table, const Expression& condition, ExpressionList& frames) {
  if (condition.operation == Operation::kOr) {
    return std::ranges::all_of(condition.operands, [&](const Expression* operand) {
      return collect_frames(table, *operand, frames);
    });
  }
  return condition.operation == Operation::kEqual &&
         std::ranges::any_of(std::array{0U, 1U}, [&](std::size_t side) {
           const Expression* const value = find_compared_time(table, condition, side);
           return value != nullptr && frames.emplace_back(value) != nullptr;
         });
}

bool try_add_condition(const Table& table, const Expression& condition,
                       program::SampleTimes& times) {
  if (ExpressionList frames; collect_frames(table, condition, frames)) {
    if (times.frames.empty()) {
      times.frames = std::move(frames);
      return true;
    }
    // The frames must satisfy a further equality too.
    if (frames.size() == 1) {
      times.lower_bounds.push_back({frames.front(), true});
      times.upper_bounds.push_back({frames.front(), true});
    }
    return frames.size() == 1;
  }
  if (condition.operation != Operation::kLess && condition.operation != Operation::kLessOrEqual) {
    return false;
  }
  for (const std::size_t side : {0, 1}) {
    if (const Expression* value = find_compared_time(table, condition, side)) {
      (side == 0 ? times.upper_bounds : times.lower_bounds)
          .push_back({value, condition.operation == Operation::kLessOrEqual});
      return true;
    }
  }
  return false;
}

class FrameFinder {
 public:
  FrameFinder(Scope& scope, const program::Scan& scan) : scope_(scope), scan_(scan) {}

  /// `conditions` is NamedFrames::conditions so far. `is_exact`: they imply all of `conjuncts`.
  void visit_conjuncts(const ExpressionList& conjuncts, ExpressionList conditions, bool is_exact) {
    std::ranges::copy_if(conjuncts, std::back_inserter(conditions),
                         [&](const Expression* conjunct) {
                           return conjunct->columns == 0 || (!is_exact && is_on_frame(*conjunct));
                         });
    for (const Expression* conjunct : conjuncts) {
      if (uses_cell(*conjunct, scan_.table->time_column)) {
        visit_condition(*conjunct, conditions, is_exact || is_on_frame(*conjunct));
      }
    }
  }

  std::vector<program::NamedFrames> frames;

 private:
  /// Whether `expression` uses no other columns than the key and the time.
  [[nodiscard]] bool is_on_frame(const Expression& expression) const {
    if (expression.operation == Operation::kColumn) {
      return expression.index == scan_.table->time_column ||
             std::ranges::count(scan_.table->primary_key, expression.index) > 0;
    }
    return std::ranges::all_of(expression.operands,
                               [&](const Expression* operand) { return is_on_frame(*operand); });
  }

  void add_frames(const program::ListedValue& times, const ExpressionList& conditions) {
    charge_compiled_bytes(scope_,
                          sizeof(program::NamedFrames) + (conditions.size() * sizeof(void*)),
                          times.value->position);
    frames.push_back({times, conditions});
  }

  void visit_subquery(const Expression& subquery, const ExpressionList& conditions) {
    const Table& table = *scan_.table;
    const SubqueryColumns columns = list_subquery_columns(scope_, subquery);
    for (const auto& [column, listed] : columns.listed) {
      if (column == table.time_column) {
        add_frames(listed, conditions);
      }
    }
    if (scan_.requires_readings() &&
        std::ranges::count(columns.correlated, table.time_column) > 0) {
      reject_omission(scope_, subquery.position, "frame", table);
    }
  }

  void visit_condition(const Expression& condition, const ExpressionList& conditions,
                       bool is_exact) {
    if (condition.operation == Operation::kAnd) {
      visit_conjuncts(condition.operands, conditions, is_exact);
    } else if (condition.operation == Operation::kOr) {
      for (const Expression* operand : condition.operands) {
        visit_conjuncts({operand}, conditions, is_exact);
      }
    } else if (condition.operation == Operation::kSubquery) {
      visit_subquery(condition, conditions);
    } else if (condition.operation == Operation::kEqual ||
               condition.operation == Operation::kArrayContains) {
      for (const std::size_t side : {0, 1}) {
        if (const Expression* value = find_compared_time(*scan_.table, condition, side)) {
          add_frames({value}, conditions);
        }
      }
    }
  }

  Scope& scope_;
  const program::Scan& scan_;
};

}  // namespace

std::vector<program::NamedFrames> list_named_frames(Scope& scope, const program::Scan& scan,
                                                    const ExpressionList& conjuncts) {
  ExpressionList exposed;
  for (const Expression* conjunct : conjuncts) {
    exposed.push_back(expose_equalities(scope, *scan.table, conjunct));
  }
  FrameFinder finder(scope, scan);
  finder.visit_conjuncts(exposed, {}, false);
  return std::move(finder.frames);
}

program::SampleTimes take_sample_times(const Table& table, ExpressionList& conjuncts) {
  program::SampleTimes times;
  for (const Expression* conjunct : std::exchange(conjuncts, {})) {
    if (!try_add_condition(table, *conjunct, times)) {
      conjuncts.push_back(conjunct);
    }
  }
  return times;
}

bool uses_cell(const Expression& expression, std::size_t cell_index) {
  if (expression.operation == Operation::kColumn) {
    return expression.index == cell_index;
  }
  return (expression.columns & program::get_column_bit(cell_index)) != 0 &&
         std::ranges::any_of(expression.operands, [&](const Expression* operand) {
           return uses_cell(*operand, cell_index);
         });
}

void check_range_start(const Scope& scope, const program::Scan& scan, const Expression& condition,
                       std::size_t time_cell) {
  // A stored definition has passed this check, but perhaps with another order of its join.
  if (!scan.history->has_start() && uses_cell(condition, time_cell) &&
      !scope.catalog.is_compiling_stored_definition) {
    const Table& table = *scan.table;
    throw_error(condition.position,
                "this condition on {0}{1} could select discarded samples; add the start of its "
                "range with AND, as in {2} >= now() - interval '1s'",
                table.name, program::kHistorySuffix, table.columns[table.time_column].name);
  }
}

}  // namespace firmdb::sql
