#include "program/missing_data.h"

#include <cmath>

#include "program/added_columns.h"
#include "program/missing_marker.h"

namespace firmdb::program {
namespace {

/// Returns how many of the `value_count` values of a stored sample without data are its own.
std::size_t count_sample_values(const Table& table, std::size_t value_count) {
  // A reading table has at least a site column and a time column, so this count is not a doubled
  // one.
  const bool has_single_null = value_count == table.get_initial_column_count() + 1;
  return has_single_null ? value_count - 1 : value_count / 2;
}

/// Whether `values` has only a key, a time, and the defaults that replace absent added columns.
bool lacks_values(const Table& table, const Row& values) {
  Row defaults(table.get_initial_column_count());
  resize_row(table, defaults);
  bool has_null = false;
  for (std::size_t column = 0; column < values.size(); ++column) {
    if (std::holds_alternative<Null>(values[column])) {
      has_null = true;
    } else if (values[column] != defaults[column] && column != table.time_column &&
               std::ranges::count(table.primary_key, column) == 0) {
      return false;
    }
  }
  return has_null;
}

}  // namespace

bool contains_nan(ByteView row) {
  absl::InlinedVector<Datum, 16> cells(ByteReader(row).read_varint());
  decode_cells(row, cells);
  return std::ranges::any_of(
      cells, [](Datum cell) { return cell.kind == DatumKind::kDouble && std::isnan(cell.real); });
}

EncodedRow encode_missing_sample(const Table& table, ByteView sample, ByteView previous) {
  Row values = *decode_bytes<Row>(sample);
  resize_row(table, values);
  const std::optional<Row> last_data =
      previous.empty() ? std::nullopt : decode_last_data(table, previous);
  std::ranges::copy(last_data.value_or(Row(values.size())), std::back_inserter(values));
  return encode_bytes(values);
}

std::optional<Row> decode_last_data(const Table& table, ByteView stored) {
  Row values = *decode_bytes<Row>(stored);
  if (is_missing_sample(table, stored)) {
    values.erase(values.begin(), values.begin() + count_sample_values(table, values.size()));
    if (values.size() == 1 || std::holds_alternative<Null>(values[table.time_column])) {
      return std::nullopt;
    }
  }
  resize_row(table, values);
  return values;
}

std::optional<Row> decode_kept_data(const Table& table, ByteView stored, bool is_released) {
  std::optional<Row> values = decode_last_data(table, stored);
  // A sample without data has a copy of its predecessor, which may have been released.
  if (values && (is_released || is_missing_sample(table, stored)) && lacks_values(table, *values)) {
    return std::nullopt;
  }
  return values;
}

Row resize_stored_sample(const Table& table, Row stored) {
  const EncodedRow encoded = encode_bytes(stored);
  if (!is_missing_sample(table, encoded)) {
    resize_row(table, stored);
    return contains_nan(encode_bytes(stored)) ? make_unknown_sample(table, stored) : stored;
  }
  stored.resize(count_sample_values(table, stored.size()));
  resize_row(table, stored);
  const EncodedRow resized = encode_missing_sample(table, encode_bytes(stored), encoded);
  // The NaN may be in a column that `table` lacks, or be that of make_unknown_sample().
  return contains_nan(resized) ? *decode_bytes<Row>(resized) : make_unknown_sample(table, stored);
}

Row make_unknown_sample(const Table& table, const Row& sample) {
  Row values(2 * table.columns.size());
  for (const ColumnIndex column : table.primary_key) {
    values[column] = sample.at(column);
  }
  values[table.time_column] = sample.at(table.time_column);
  // The table may have no column that can take the NaN. No reader sees this value.
  values[table.columns.size() + table.site_column] = std::nan("");
  return values;
}

EncodedRow to_visible_row(const Table& table, EncodedRow stored) {
  if (ByteReader(stored).read_varint() == table.columns.size() && table.added_column_count == 0) {
    return stored;
  }
  Row values = *decode_bytes<Row>(stored);
  if (is_missing_sample(table, stored)) {
    values.resize(count_sample_values(table, values.size()));
    clear_missing_markers(table, values);
  }
  pad_row(table, values);
  return encode_bytes(values);
}

}  // namespace firmdb::program
