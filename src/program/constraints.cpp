#include "program/constraints.h"

#include <cmath>

#include "program/added_columns.h"
#include "program/check_evaluator.h"
#include "program/evaluator.h"
#include "program/missing_marker.h"
#include "program/operators.h"

namespace firmdb::program {

namespace {

bool check_nulls_and_size(Execution& execution, const Table& table, const Datum* cells,
                          std::size_t max_bytes = kMaxRowBytes, ColumnMask columns = kAllColumns) {
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    byte_count += kBytesPerColumn + cells[index].text_bytes;
    if (cells[index].is_null() && table.columns[index].is_not_null &&
        (columns & get_column_bit(index)) != 0) {
      execution.set_error(
          Reason::kConstraintViolation,
          R"(null value in column "{}" of relation "{}" violates not-null constraint)",
          table.columns[index].name, table.name);
    }
  }
  if (byte_count > max_bytes) {
    execution.set_error(Reason::kLimitExceeded, "row of {} has {} bytes; the limit is {}",
                        table.name, byte_count, max_bytes);
  }
  return !execution.error;
}

}  // namespace

bool check_constraints(Execution& execution, const Table& table, const Datum* cells,
                       ColumnMask columns) {
  check_nulls_and_size(execution, table, cells, kMaxRowBytes, columns);
  for (const CheckConstraint& check : table.code->checks) {
    if ((columns == kAllColumns || (check.condition->columns & columns) != 0) &&
        evaluate_check(execution, *check.condition, cells).is_boolean(false)) {
      execution.set_error(Reason::kConstraintViolation, "{}", check.message);
    }
  }
  return !execution.error;
}

bool check_restored_row(Execution& execution, const Table& table, const Datum* cells) {
  const Role* const role = execution.context->role;
  if (role == nullptr || !role->is_administrator) {
    execution.set_error(Reason::kPermissionDenied, "only an administrator may restore rows");
  }
  return check_nulls_and_size(execution, table, cells, SIZE_MAX);
}

bool check_site(Execution& execution, std::int64_t site, SiteId site_count) {
  const bool exists = site >= 0 && site < site_count;
  if (!exists) {
    execution.set_error(Reason::kDataError, "site {} does not exist: the sites are 0 to {}", site,
                        site_count - 1);
  }
  return exists;
}

std::optional<Error> validate_row(const Table& table, Row& row) {
  pad_row(table, row);
  if (row.size() != table.columns.size()) {
    return Error{Reason::kInvalidRequest,
                 fmt::format("row has {} values, but {} has {} columns", row.size(), table.name,
                             table.columns.size())};
  }
  Execution execution;
  auto* const cells = execution.arena.allocate_array<Datum>(row.size());
  bool is_missing_data = false;
  for (std::size_t index = 0; index < row.size(); ++index) {
    const Column& column = table.columns[index];
    const Type type = is_missing_marker(table, index, row[index]) ? Type::kDouble : column.type;
    const Datum cell = coerce_value(execution, row[index], type, column.name);
    if (table.kind == TableKind::kReading && cell.kind == DatumKind::kDouble &&
        !std::isfinite(cell.real)) {
      is_missing_data = std::isnan(cell.real) && std::ranges::count(table.primary_key, index) == 0;
      if (!is_missing_data) {
        execution.set_error(Reason::kDataError, "column \"{}\" of a reading is not finite",
                            column.name);
      }
    }
    if (execution.error) {
      return std::move(execution.error);
    }
    if (static_cast<std::size_t>(cell.kind) != row[index].index()) {
      store_value(cell, row[index]);
    }
    cells[index] = cell;
  }
  // No value of a sample without data is ever read, so no CHECK applies.
  if (is_missing_data ? check_nulls_and_size(execution, table, cells)
                      : check_constraints(execution, table, cells)) {
    check_site(execution, cells[table.site_column].integer, kMaxSiteCount);
  }
  return std::move(execution.error);
}

}  // namespace firmdb::program
