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

/// A site is disarmed only if all of its shards are. `rows` are those of one rule.
void combine_arming_rows(std::span<const RowView> rows, std::size_t column_count,
                         unsigned shard_count) {
  constexpr std::size_t kIsArmedColumn = 2;
  if (column_count <= kIsArmedColumn) {
    return;
  }
  Datum* const total = rows.front().cells;
  const auto armed = std::ranges::find_if(
      rows, [](const RowView& row) { return row.cells[kIsArmedColumn].is_boolean(true); });
  if (armed == rows.end() && rows.size() < shard_count) {
    // A shard without a change is armed.
    std::fill(total + kIsArmedColumn, total + column_count, Datum());
    total[kIsArmedColumn] = make_boolean(true);
  } else if (armed != rows.end() && armed != rows.begin()) {
    std::copy_n(armed->cells, column_count, total);
  }
}

}  // namespace

void combine_system_rows(const Table& table, std::size_t column_count, unsigned shard_count,
                         std::size_t first_index, RowList& rows) {
  if (table.id != kRulesTable && table.id != kRuleWarningsTable && table.id != kCursorsTable &&
      table.id != kRuleArmingTable) {
    return;
  }
  std::size_t end_index = first_index;
  for (std::span<const RowView> rest = std::span(rows).subspan(first_index); !rest.empty();) {
    const RowView total = rest.front();
    const std::span equal_rows(rest.begin(), std::ranges::find_if(rest, [&](const RowView& row) {
                                 return row.cells[kNameColumn].get_text() !=
                                        total.cells[kNameColumn].get_text();
                               }));
    if (table.id == kRuleArmingTable) {
      combine_arming_rows(equal_rows, column_count, shard_count);
    } else {
      for (const RowView& row : equal_rows.subspan(1)) {
        for (std::size_t column = 0; column < column_count; ++column) {
          combine_cells(table.columns[column], total.cells[column], row.cells[column]);
        }
      }
    }
    rest = rest.subspan(equal_rows.size());
    rows[end_index++] = total;
  }
  rows.resize(end_index);
}

}  // namespace firmdb::program
