#include "program/datum.h"

#include <cmath>

#include "base/codec.h"
#include "program/numeric.h"

namespace firmdb::program {
namespace {

template <typename T>
T read_field(ByteReader& reader) {
  T value{};
  decode_from(reader, value);
  return value;
}

[[gnu::flatten, gnu::noinline]] Datum read_datum(ByteReader& reader) {
  const auto kind = static_cast<DatumKind>(reader.read_byte());
  switch (kind) {
    case DatumKind::kBoolean:
      return make_boolean(read_field<bool>(reader));
    case DatumKind::kInteger:
    case DatumKind::kInterval:
      return make_datum(kind, read_field<std::int64_t>(reader));
    case DatumKind::kDouble:
      return make_double(read_field<double>(reader));
    case DatumKind::kText:
      return make_text(read_field<ByteView>(reader));
    case DatumKind::kTimestamp:
      return make_datum(kind, read_field<WallTime>(reader).time_since_epoch().count());
    case DatumKind::kNull:
      return {};
    default:
      reader.set_failed();
      return {};
  }
}

/// The fast path of read_datum(): decodes a number or a time at `cursor` and advances it, or
/// returns false.
[[gnu::always_inline]] inline bool try_read_number(const char*& cursor, const char* end,
                                                   Datum& cell) {
  const std::ptrdiff_t byte_count = end - cursor;
  if (byte_count < 2) {
    return false;
  }
  const auto kind = static_cast<DatumKind>(*cursor);
  if (kind == DatumKind::kInteger || kind == DatumKind::kInterval) {
    std::uint64_t zigzag = 0;
    const char* next = cursor + 1;
    for (unsigned shift = 0; shift < 63 && next != end; shift += 7) {
      const std::uint64_t byte = static_cast<std::uint8_t>(*next++);
      zigzag |= (byte & 0x7FU) << shift;
      if (byte < 0x80U) {
        cell = make_datum(kind, decode_zigzag(zigzag));
        cursor = next;
        return true;
      }
    }
  } else if ((kind == DatumKind::kDouble || kind == DatumKind::kTimestamp) &&
             std::cmp_greater(byte_count, sizeof cell.integer)) {
    cell = {kind};
    std::memcpy(&cell.integer, cursor + 1, sizeof cell.integer);
    cursor += 1 + sizeof cell.integer;
    return true;
  }
  return false;
}

/// Returns the bytes of `values` after `cells`, or nullopt if they are malformed.
std::optional<ByteView> read_cells(ByteView values, std::span<Datum> cells) {
  const char* cursor = values.begin();
  bool has_failed = false;
  for (Datum& cell : cells) {
    if (!try_read_number(cursor, values.end(), cell)) {
      ByteReader reader({cursor, values.end()});
      cell = read_datum(reader);
      has_failed = has_failed || reader.has_failed();
      cursor = values.end() - reader.get_remaining().size();
    }
  }
  return has_failed ? std::nullopt : std::optional(ByteView(cursor, values.end()));
}

}  // namespace

Datum to_datum(const Value& value) {
  const auto kind = static_cast<DatumKind>(value.index());
  switch (kind) {
    case DatumKind::kBoolean:
      return make_boolean(std::get<bool>(value));
    case DatumKind::kInteger:
      return make_integer(std::get<std::int64_t>(value));
    case DatumKind::kDouble:
      return make_double(std::get<double>(value));
    case DatumKind::kText:
      return make_text(std::get<std::string>(value));
    case DatumKind::kTimestamp:
      return make_datum(kind, std::get<WallTime>(value).time_since_epoch().count());
    case DatumKind::kInterval:
      return make_datum(kind, std::get<Duration>(value).count());
    default:
      return {};
  }
}

void store_value(Datum datum, Value& value) {
  switch (datum.kind) {
    case DatumKind::kBoolean:
      value.emplace<bool>(datum.integer != 0);
      break;
    case DatumKind::kInteger:
      value.emplace<std::int64_t>(datum.integer);
      break;
    case DatumKind::kDouble:
      value.emplace<double>(datum.real);
      break;
    case DatumKind::kText:
      value.emplace<std::string>(datum.get_text());
      break;
    case DatumKind::kTimestamp:
      value.emplace<WallTime>(Duration(datum.integer));
      break;
    case DatumKind::kInterval:
      value.emplace<Duration>(datum.integer);
      break;
    case DatumKind::kNumeric:
      value.emplace<std::string>(format_numeric(datum));
      break;
    default:
      value.emplace<Null>();
  }
}

Value to_value(Datum datum) {
  Value value;
  store_value(datum, value);
  return value;
}

Row to_row(std::span<const Datum> cells) {
  Row row;
  row.reserve(cells.size());
  for (const Datum cell : cells) {
    append_value(row, cell);
  }
  return row;
}

int compare_datums(Datum left, Datum right) {
  if (left.kind == DatumKind::kText || left.kind == DatumKind::kNumeric) {
    return left.kind == DatumKind::kText ? left.get_text().compare(right.get_text())
                                         : compare_numerics(left, right);
  }
  if (left.kind != DatumKind::kDouble) {
    return compare_numbers(left.integer, right.integer);
  }
  if (std::isunordered(left.real, right.real)) {
    return compare_numbers(std::isnan(left.real), std::isnan(right.real));
  }
  return compare_numbers(left.real, right.real);
}

void encode_datum(ByteWriter& writer, Datum datum) {
  switch (datum.kind) {
    case DatumKind::kInteger:
      return encode_alternative<Value>(writer, datum.integer);
    case DatumKind::kTimestamp:
      return encode_alternative<Value>(writer, WallTime(Duration(datum.integer)));
    case DatumKind::kText:
      encode_to(writer, datum.kind);
      return encode_to(writer, datum.get_text());
    default:
      return encode_to(writer, to_value(datum));
  }
}

[[gnu::flatten]] void decode_cells(ByteView row, std::span<Datum> cells) {
  ByteReader reader(row);
  reader.read_varint();  // The column count.
  read_cells(reader.get_remaining(), cells);
}

[[gnu::flatten]] bool try_decode_cells(ByteView row, std::span<Datum> cells) {
  ByteReader reader(row);
  const std::uint64_t column_count = reader.read_varint();
  const std::optional<ByteView> rest = read_cells(reader.get_remaining(), cells);
  return column_count == cells.size() && rest && rest->empty() && !reader.has_failed();
}

}  // namespace firmdb::program
