#include "program/reading_decoder.h"

#include <cmath>

#include "base/codec.h"
#include "program/constraints.h"
#include "program/triggers.h"

namespace firmdb::program {
namespace {

bool has_column_type(Datum cell, const Column& column) {
  if (cell.kind != get_datum_kind(column.type)) {
    return cell.is_null() && !column.is_not_null;
  }
  if (column.type == Type::kDouble) {
    return std::isfinite(cell.real);
  }
  return column.type == Type::kText || is_in_range(column.type, cell.integer);
}

}  // namespace

bool ReadingDecoder::are_cells_valid(const Table& table, ByteView row) const {
  if (!std::ranges::equal(cells_, table.columns, has_column_type)) {
    return false;
  }
  if (table.code->checks.empty() &&
      row.size() + (kBytesPerColumn * cells_.size()) <= kMaxRowBytes) {
    return true;
  }
  Execution execution;
  return check_constraints(execution, table, cells_.data());
}

std::optional<Error> ReadingDecoder::convert_row(const Table& table, ByteView& row) {
  std::optional<Row> values = decode_bytes<Row>(row);
  if (!values) {
    return Error{Reason::kInvalidRequest, "a published row is malformed"};
  }
  if (std::optional<Error> error = validate_row(table, *values)) {
    return error;
  }
  row = converted_rows_.emplace_back(encode_bytes(*values));
  decode_cells(row, cells_);
  return std::nullopt;
}

std::optional<Error> ReadingDecoder::decode_reading(const Table& table, ByteView row,
                                                    Reading& reading) {
  cells_.resize(table.columns.size());
  if (!try_decode_cells(row, cells_) || !are_cells_valid(table, row)) [[unlikely]] {
    if (std::optional<Error> error = convert_row(table, row)) {
      return error;
    }
  }
  if (const std::int64_t site = cells_[table.site_column].integer; site != site_) {
    return Error{Reason::kInvalidRequest,
                 fmt::format("a reading of site {} was sent to site {}", site, site_)};
  }
  append_table_prefix(reading.key, table.id);
  for (const ColumnIndex column : table.key_columns) {
    append_key_column(reading.key, cells_[column]);
  }
  reading.row = row;
  reading.sampled_at = WallTime(Duration(cells_[table.time_column].integer));
  rules_.clear();
  find_matching_rules(table, RuleEvent::kReading, cells_.data(), rules_);
  for (const Rule* rule : rules_) {
    reading.matching_rules.push_back(rule->id);
  }
  return std::nullopt;
}

}  // namespace firmdb::program
