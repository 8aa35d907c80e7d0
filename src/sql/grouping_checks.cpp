#include "sql/grouping_checks.h"

#include "program/row_order.h"
#include "sql/expression_builder.h"

namespace firmdb::sql {
namespace {

struct GroupingChecker {
  std::span<const RowSource> sources;
  ExpressionList keys;
  std::size_t cell_count = 0;

  [[nodiscard]] bool is_aggregate(const Expression& expression) const {
    return expression.operation == Operation::kColumn && expression.index >= cell_count;
  }

  /// Whether `keys` include the primary key of the table that has the cell `cell_index`.
  [[nodiscard]] bool is_row_grouped(std::size_t cell_index) const {
    const RowSource& source = sources[get_source_index(sources, cell_index)];
    const auto is_key = [&](program::ColumnIndex column) {
      return std::ranges::any_of(keys, [&](const Expression* key) {
        return key->operation == Operation::kColumn && key->index == source.first_cell + column;
      });
    };
    return !source.table->primary_key.empty() &&
           std::ranges::all_of(source.table->primary_key, is_key) &&
           (!source.is_history || is_key(source.table->time_column));
  }

  void check_no_aggregate(const Expression& expression) const {
    if (is_aggregate(expression)) {
      throw_error(expression.position, "aggregate functions are not allowed in GROUP BY");
    }
    for (const Expression* operand : expression.operands) {
      check_no_aggregate(*operand);
    }
  }

  void check_grouped(const Expression& expression) const {
    if (find_equivalent(keys, &expression) < keys.size()) {
      return;
    }
    if (expression.operation == Operation::kColumn && !is_aggregate(expression) &&
        !is_row_grouped(expression.index)) {
      throw_error(expression.position,
                  "column \"{}\" must appear in GROUP BY or be used in an aggregate function",
                  get_cell_column(sources, expression.index).name);
    }
    for (const Expression* operand : expression.operands) {
      check_grouped(*operand);
    }
  }
};

}  // namespace

void check_grouping(std::span<const RowSource> sources, const Query& query,
                    const ExpressionList& results) {
  if (!query.is_grouped) {
    return;
  }
  const GroupingChecker checker{sources, program::list_key_values(query.group_keys),
                                query.cell_count};
  for (const Expression* key : checker.keys) {
    checker.check_no_aggregate(*key);
  }
  for (const Expression* result : results) {
    checker.check_grouped(*result);
  }
}

}  // namespace firmdb::sql
