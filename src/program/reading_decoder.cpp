#include "program/reading_decoder.h"

#include <cmath>

#include "base/codec.h"
#include "program/added_columns.h"
#include "program/constraints.h"
#include "program/missing_data.h"
#include "program/triggers.h"
#include "program/utf8.h"

namespace firmdb::program {
namespace {

bool has_column_type(Datum cell, const Column& column) {
  if (cell.kind != get_datum_kind(column.type)) {
    return cell.is_null() && !column.is_not_null;
  }
  if (column.type == Type::kDouble) {
    return std::isfinite(cell.real);
  }
  return column.type == Type::kText ? !find_invalid_utf8(cell.get_text())
                                    : is_in_range(column.type, cell.integer);
}

/// A publisher may omit added columns.
bool try_decode_sample(const Table& table, ByteView row, std::span<Datum> cells) {
  std::size_t value_count = cells.size();
  if (table.added_column_count > 0) [[unlikely]] {
    value_count = std::clamp<std::size_t>(ByteReader(row).read_varint(),
                                          table.get_initial_column_count(), value_count);
    fill_added_cells(table, value_count, cells);
  }
  return try_decode_cells(row, cells.first(value_count));
}

bool are_cells_valid(const Table& table, ByteView row, std::span<const Datum> cells) {
  if (!std::ranges::equal(cells, table.columns, has_column_type)) {
    return false;
  }
  if (table.code->checks.empty() &&
      row.size() + table.row_padding.size() + (kBytesPerColumn * cells.size()) <= kMaxRowBytes) {
    return true;
  }
  Execution execution;
  return check_constraints(execution, table, cells.data());
}

}  // namespace

std::optional<Error> ReadingDecoder::convert_row(const Table& table, ByteView& row) {
  std::optional<Row> values = decode_bytes<Row>(row);
  if (!values) {
    return Error{Reason::kInvalidRequest, "a published row is malformed"};
  }
  if (std::optional<Error> error = validate_row(table, *values)) {
    return error;
  }
  row = converted_rows_.emplace_back(encode_bytes(*values));
  return std::nullopt;
}

std::optional<Error> ReadingDecoder::decode_reading(const Table& table, ByteView row,
                                                    Reading& reading) {
  reading.first_cell = used_cell_count_;
  used_cell_count_ += table.columns.size();
  cells_.resize(std::max(cells_.size(), used_cell_count_));
  const std::span cells(&cells_[reading.first_cell], table.columns.size());
  if (!try_decode_sample(table, row, cells) || !are_cells_valid(table, row, cells)) [[unlikely]] {
    if (std::optional<Error> error = convert_row(table, row)) {
      return error;
    }
    decode_cells(row, cells);
    reading.is_missing = contains_nan(row);
  }
  if (const std::int64_t site = cells[table.site_column].integer; site != get_site(shard_)) {
    return Error{Reason::kInvalidRequest,
                 fmt::format("a reading of site {} was sent to site {}", site, get_site(shard_))};
  }
  append_table_prefix(reading.key, table.id);
  for (const ColumnIndex column : table.key_columns) {
    append_key_column(reading.key, cells[column]);
  }
  if (const ShardIndex owner =
          shard_count_ > 1 ? find_key_shard(table, reading.key, shard_count_) : 0;
      owner != get_shard_index(shard_)) [[unlikely]] {
    return Error{
        Reason::kCatalogChanged,
        fmt::format("reading {} of {} belongs to shard {} of its site, but was sent to shard {}",
                    format_key(table, get_site(shard_), reading.key), table.name, owner,
                    get_shard_index(shard_))};
  }
  reading.row = row;
  reading.sampled_at = WallTime(Duration(cells[table.time_column].integer));
  return std::nullopt;
}

void ReadingDecoder::match_rules(const Table& table, Reading& reading) {
  rules_.clear();
  find_affected_rules(table, get_cells(reading), rules_);
  for (const Rule* rule : rules_) {
    reading.matching_rules.push_back(rule->id);
  }
}

}  // namespace firmdb::program
