#include "txn/write_comparison.h"

#include <cmath>

#include "base/codec.h"
#include "program/added_columns.h"
#include "program/key.h"

namespace firmdb::txn {
namespace {

using program::Write;
using program::WriteKind;

using Debit = WriteSummary::Debit;

Debit compare_addition(double amount, double limit) {
  if (is_within(amount, limit)) {
    return Debit::kSmaller;
  }
  return amount * limit < 0 ? Debit::kReversed : Debit::kLarger;
}

/// A number is equal in every type that it may be cast to.
Bytes encode_value(const Value& value) {
  constexpr std::int64_t kMaxExactInteger = std::int64_t{1} << 53U;
  const auto* integer = std::get_if<std::int64_t>(&value);
  return integer != nullptr && *integer > -kMaxExactInteger && *integer < kMaxExactInteger
             ? encode_bytes(Value(static_cast<double>(*integer)))
             : encode_bytes(value);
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

WriteSummary::WriteSummary(const program::Catalog& catalog, const ProcedureSummary& procedure,
                           std::span<const Write> former_rows, std::span<const Write> writes) {
  WriteMap former_by_row = index_writes(former_rows);
  for (const Write& write : writes) {
    const program::Table* table = catalog.find_table(program::get_table_id(write.key));
    const Write* former = former_by_row[std::pair(write.site, ByteView(write.key))];
    if (table != nullptr && table->id != program::kHoldOffsTable &&
        (former == nullptr || former->kind != write.kind || former->row != write.row)) {
      add_write(*table, procedure, former, write);
    }
  }
}

void WriteSummary::add_write(const program::Table& table, const ProcedureSummary& procedure,
                             const Write* former, const Write& write) {
  const RowId id{write.site, write.key};
  const Row former_row =
      former != nullptr && former->kind == WriteKind::kPut ? decode_row(table, former->row) : Row();
  const auto add_amount = [&](std::size_t column, double amount) {
    if (amount != 0) {
      additions_[{id, column}] = amount;
    }
  };
  const auto assign_value = [&](std::size_t column, const Value& value) {
    const auto entry = values_.emplace(encode_value(value), TableColumn(table.id, column)).first;
    const std::optional<double> amount = to_amount(value);
    if (amount && (column >= former_row.size() || value != former_row[column])) {
      amounts_.insert(*entry);
    }
    if (amount && column < former_row.size() && !procedure.only_overwrites(table.id, column)) {
      add_amount(column, *amount - to_amount(former_row[column]).value_or(0));
    }
  };
  const Row key = program::decode_key(table, write.site, write.key);
  for (std::size_t index = 0; index < key.size(); ++index) {
    assign_value(table.primary_key[index], key[index]);
  }
  const Row row = write.kind == WriteKind::kPut ? decode_row(table, write.row) : Row();
  for (std::size_t column = 0; column < row.size(); ++column) {
    assign_value(column, row[column]);
    if (former_row.empty() && std::ranges::count(table.primary_key, column) == 0 &&
        !procedure.only_overwrites(table.id, column)) {
      inserted_sums_[{table.id, column}] += to_amount(row[column]).value_or(0);
    }
  }
  for (const program::Assignment& assignment : write.assignments) {
    if (is_addition(assignment)) {
      add_amount(assignment.column, *to_amount(assignment.operand));
    } else {
      assign_value(assignment.column, assignment.operand);
    }
  }
}

std::vector<TableColumn> WriteSummary::find_replacements(const Value& value,
                                                         const WriteSummary& other,
                                                         const Value& other_value) const {
  const Bytes encoded = encode_value(value);
  const Bytes other_encoded = encode_value(other_value);
  std::vector<TableColumn> columns;
  for (auto entry = values_.lower_bound({encoded, {}});
       entry != values_.end() && entry->first == encoded; ++entry) {
    if (other.values_.contains({other_encoded, entry->second}) && !other.values_.contains(*entry)) {
      columns.push_back(entry->second);
    }
  }
  return columns;
}

WriteSummary::Debit WriteSummary::compare_debit(const WriteSummary& committed) const {
  Debit debit = additions_ == committed.additions_ ? Debit::kEqual : Debit::kSmaller;
  for (const auto& [cell, amount] : additions_) {
    const auto found = committed.additions_.find(cell);
    const double limit = found != committed.additions_.end() ? found->second : 0;
    debit = amount != limit ? std::max(debit, compare_addition(amount, limit)) : debit;
  }
  return debit;
}

Debit WriteSummary::compare_matching_debit(const WriteSummary& committed, double amount,
                                           double committed_amount, bool includes_inserts) const {
  const auto is_close = [](double left, double right) {
    constexpr double kTolerance = 1e-9;
    return std::abs(left - right) <= kTolerance * std::abs(left);
  };
  const auto compare = [&](const auto& additions, const auto& committed_additions) {
    Debit debit = Debit::kEqual;
    for (const auto& [cell, addition] : additions) {
      const auto earlier = committed_additions.find(cell);
      if (earlier != committed_additions.end() && addition != earlier->second &&
          (is_close(std::abs(amount - committed_amount), std::abs(addition - earlier->second)) ||
           is_close(amount * earlier->second, committed_amount * addition))) {
        debit = std::max(debit, compare_addition(addition, earlier->second));
      }
    }
    return debit;
  };
  // An inserted number may be only a log, so its sign forbids nothing.
  return std::max(compare(additions_, committed.additions_),
                  std::min(compare(inserted_sums_, committed.inserted_sums_),
                           includes_inserts ? Debit::kLarger : Debit::kEqual));
}

}  // namespace firmdb::txn
