#include "sql/sample_times.h"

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

}  // namespace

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

void check_range_start(const program::Scan& scan, const Expression& condition,
                       std::size_t time_cell) {
  if (!scan.history->has_start() && uses_cell(condition, time_cell)) {
    const Table& table = *scan.table;
    throw_error(condition.position,
                "this condition on {0}{1} could select discarded samples; add the start of its "
                "range with AND, as in {2} >= now() - interval '1s'",
                table.name, program::kHistorySuffix, table.columns[table.time_column].name);
  }
}

}  // namespace firmdb::sql
