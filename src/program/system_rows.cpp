#include "program/system_rows.h"

namespace firmdb::program {
namespace {

/// The column after `site` in the primary key of each of these tables.
constexpr std::size_t kNameColumn = 1;

/// Counts are summed, a time is the greatest, and a flag is set if any shard's is. A text is that
/// of the first shard that has one.
void combine_cells(const Column& column, Datum& total, const Datum& cell) {
  if (total.is_null()) {
    total = cell;
  } else if (cell.kind == DatumKind::kInteger && column.type == Type::kBigint) {
    total.integer += cell.integer;
  } else if (cell.kind == DatumKind::kBoolean || cell.kind == DatumKind::kTimestamp ||
             cell.kind == DatumKind::kInterval) {
    total.integer = std::max(total.integer, cell.integer);
  }
}

}  // namespace

void combine_system_rows(const Table& table, std::size_t column_count, std::size_t first_index,
                         RowList& rows) {
  if (table.id != kRulesTable && table.id != kRuleWarningsTable && table.id != kCursorsTable) {
    return;
  }
  std::size_t end_index = first_index;
  for (std::size_t index = first_index; index < rows.size(); ++index) {
    const Datum* const cells = rows[index].cells;
    if (end_index == first_index ||
        rows[end_index - 1].cells[kNameColumn].get_text() != cells[kNameColumn].get_text()) {
      rows[end_index++] = rows[index];
      continue;
    }
    for (std::size_t column = 0; column < column_count; ++column) {
      combine_cells(table.columns[column], rows[end_index - 1].cells[column], cells[column]);
    }
  }
  rows.resize(end_index);
}

}  // namespace firmdb::program
