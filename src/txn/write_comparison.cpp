#include "txn/write_comparison.h"

#include <cmath>

#include "program/added_columns.h"
#include "program/key.h"
#include "program/row_store.h"

namespace firmdb::txn {
namespace {

using program::Write;
using program::WriteKind;

bool overlaps_any(const Cell& cell, std::span<const Cell> cells) {
  return std::ranges::any_of(cells, [&](const Cell& other) { return cell.overlaps(other); });
}

}  // namespace

WriteMap index_writes(std::span<const Write> writes) {
  WriteMap rows;
  for (const Write& write : writes) {
    rows.emplace(std::pair(write.site, ByteView(write.key)), &write);
  }
  return rows;
}

Row decode_row(const program::Table& table, ByteView row) {
  std::vector<program::Datum> cells(table.columns.size());
  program::decode_table_cells(table, row, cells);
  return program::to_row(cells);
}

Row apply_write(const program::Table& table, const Row& former, const Write& write) {
  if (write.kind == WriteKind::kPut) {
    return decode_row(table, write.row);
  }
  Row row = former;
  program::Execution execution;
  for (const program::Assignment& assignment : write.assignments) {
    Value& value = row[assignment.column];
    value = program::to_value(apply_assignment(
        execution, assignment, table.columns[assignment.column].type, program::to_datum(value)));
  }
  return row;
}

std::optional<double> to_amount(const Value& value) {
  if (const auto* integer = std::get_if<std::int64_t>(&value)) {
    return static_cast<double>(*integer);
  }
  if (const auto* duration = std::get_if<Duration>(&value)) {
    return static_cast<double>(duration->count());
  }
  const auto* number = std::get_if<double>(&value);
  return number != nullptr ? std::optional(*number) : std::nullopt;
}

int compare_numbers(const Value& present, const Value& committed) {
  const std::optional<double> left = to_amount(present);
  const std::optional<double> right = to_amount(committed);
  return left && right ? program::compare_numbers(*left, *right) : 0;
}

AmountOrder compare_amounts(const Value& present, const Value& committed) {
  if (present == committed) {
    return AmountOrder::kEqual;
  }
  const std::optional<double> amount = to_amount(present);
  const std::optional<double> limit = to_amount(committed);
  if (!amount || !limit || *amount * *limit < 0 || std::isnan(*amount + *limit)) {
    return AmountOrder::kIncomparable;
  }
  return std::abs(*amount) < std::abs(*limit) ? AmountOrder::kSmaller : AmountOrder::kLarger;
}

WriteSummary::WriteSummary(const program::Catalog& catalog, std::span<const Write> former_rows,
                           std::span<const Write> writes) {
  WriteMap former_by_row = index_writes(former_rows);
  for (const Write& write : writes) {
    const program::Table* table = catalog.find_table(program::get_table_id(write.key));
    const Write* former = former_by_row[std::pair(write.site, ByteView(write.key))];
    const bool has_former_row = former != nullptr && former->kind == WriteKind::kPut;
    if (table != nullptr && table->id != program::kHoldOffsTable &&
        (former == nullptr || has_former_row || write.kind != WriteKind::kDelete)) {
      add_write(*table, has_former_row ? decode_row(*table, former->row) : Row(), write);
    }
  }
}

void WriteSummary::add_write(const program::Table& table, const Row& former, const Write& write) {
  const Row key = program::decode_key(table, write.site, write.key);
  const auto add_change = [&](std::size_t column, const Value& value) {
    changes_[{write.site, write.key, column}] = {
        {table.id, column, key},
        value,
        to_amount(value).value_or(0) -
            (former.empty() ? 0 : to_amount(former[column]).value_or(0))};
  };
  for (std::size_t index = 0; index < key.size(); ++index) {
    add_change(table.primary_key[index], key[index]);
  }
  if (write.kind == WriteKind::kUpdate && former.empty()) {
    for (const program::Assignment& assignment : write.assignments) {
      add_change(assignment.column, assignment.operand);
    }
  } else if (write.kind != WriteKind::kDelete) {
    const Row row = apply_write(table, former, write);
    for (std::size_t column = 0; column < row.size(); ++column) {
      add_change(column, row[column]);
    }
  }
}

AmountOrder WriteSummary::compare_additions(const WriteSummary& committed,
                                            std::span<const Cell> cells) const {
  const auto find_addition = [](const WriteSummary& summary, const auto& id) {
    const auto found = summary.changes_.find(id);
    return found != summary.changes_.end() ? found->second.addition : 0.0;
  };
  unsigned order = 0;
  for (const WriteSummary* summary : {this, &committed}) {
    for (const auto& [id, change] : summary->changes_) {
      if (overlaps_any(change.cell, cells)) {
        order |= static_cast<unsigned>(
            compare_amounts(find_addition(*this, id), find_addition(committed, id)));
      }
    }
  }
  return static_cast<AmountOrder>(order);
}

int WriteSummary::find_addition_sign(std::span<const Cell> cells) const {
  bool has_positive = false;
  bool has_negative = false;
  for (const auto& [id, change] : changes_) {
    if (overlaps_any(change.cell, cells)) {
      has_positive = has_positive || change.addition > 0;
      has_negative = has_negative || change.addition < 0;
    }
  }
  return (has_positive ? 1 : 0) - (has_negative ? 1 : 0);
}

Row WriteSummary::list_values(const Cell& written, std::span<const Cell> read,
                              const WriteSummary* other) const {
  Row values;
  for (const auto& [id, change] : changes_) {
    if (change.cell.overlaps(written) && overlaps_any(change.cell, read) &&
        (other == nullptr || other->changes_.contains(id))) {
      values.push_back(change.value);
    }
  }
  return values;
}

}  // namespace firmdb::txn
