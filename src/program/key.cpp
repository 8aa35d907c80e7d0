#include "program/key.h"

#include <fmt/format.h>

#include <cmath>
#include <limits>

#include "program/executor.h"
#include "program/value_text.h"

namespace firmdb::program {
namespace {

constexpr int kZeroHeader = 0x80;
constexpr std::int64_t kMagnitudeBits = std::numeric_limits<std::int64_t>::max();

void append_integer(Key& key, std::int64_t value) {
  const auto bits = static_cast<std::uint64_t>(value);
  const int byte_count = (static_cast<int>(std::bit_width(value < 0 ? ~bits : bits)) + 7) / 8;
  key.push_back(static_cast<char>(kZeroHeader + (value < 0 ? -1 - byte_count : byte_count)));
  for (int index = byte_count - 1; index >= 0; --index) {
    key.push_back(static_cast<char>(bits >> (8 * index)));
  }
}

std::int64_t read_integer(ByteReader& reader) {
  const int header = reader.read_byte() - kZeroHeader;
  std::uint64_t bits = header < 0 ? ~std::uint64_t{0} : 0;
  for (int byte_count = header < 0 ? -1 - header : header; byte_count > 0; --byte_count) {
    bits = (bits << 8U) | reader.read_byte();
  }
  return static_cast<std::int64_t>(bits);
}

/// Maps the bits of a double to an integer with the same order, and back.
std::int64_t flip_negative_magnitude(std::int64_t bits) {
  return bits < 0 ? bits ^ kMagnitudeBits : bits;
}

Value read_key_column(ByteReader& reader, Type type) {
  if (type == Type::kDouble) {
    return std::bit_cast<double>(flip_negative_magnitude(read_integer(reader)));
  }
  if (type != Type::kText) {
    return to_value(make_datum(get_datum_kind(type), read_integer(reader)));
  }
  std::string text;
  for (auto byte = reader.read_byte(); byte != 0 || reader.read_byte() != 0;
       byte = reader.read_byte()) {
    text.push_back(static_cast<char>(byte));
  }
  return text;
}

}  // namespace

void append_table_prefix(Key& key, TableId table) {
  // ByteWriter::write_varint would allocate.
  for (; table >= 0x80U; table >>= 7U) {
    key.push_back(static_cast<char>(table | 0x80U));
  }
  key.push_back(static_cast<char>(table));
}

Key make_table_prefix(TableId table) {
  Key key;
  append_table_prefix(key, table);
  return key;
}

Key make_prefix_end(Key prefix) {
  // The last byte of the table id is below 0x80, so the loop ends.
  while (prefix.back() == '\xFF') {
    prefix.pop_back();
  }
  prefix.back() = static_cast<char>(static_cast<std::uint8_t>(prefix.back()) + 1);
  return prefix;
}

void append_key_column(Key& key, Datum value) {
  if (value.kind == DatumKind::kText) {
    for (const char byte : value.get_text()) {
      key.push_back(byte);
      if (byte == '\0') {
        key.push_back('\1');
      }
    }
    key.append(2, '\0');
  } else if (value.kind == DatumKind::kDouble) {
    // Equal values need equal keys: all NaNs become one, and adding 0 turns -0 into 0.
    const double canonical =
        std::isnan(value.real) ? std::numeric_limits<double>::quiet_NaN() : value.real + 0.0;
    append_integer(key, flip_negative_magnitude(std::bit_cast<std::int64_t>(canonical)));
  } else {
    append_integer(key, value.integer);
  }
}

Key encode_key(const Table& table, const Datum* cells) {
  Key key = make_table_prefix(table.id);
  for (const ColumnIndex column : table.key_columns) {
    append_key_column(key, cells[column]);
  }
  return key;
}

Key make_row_key(const Table& table, const Row& row) {
  Key key = make_table_prefix(table.id);
  for (const ColumnIndex column : table.key_columns) {
    append_key_column(key, to_datum(row[column]));
  }
  return key;
}

Row decode_key(const Table& table, SiteId site, ByteView key) {
  ByteReader reader(key);
  reader.read_varint();
  Row values;
  values.reserve(table.primary_key.size());
  for (const ColumnIndex column : table.primary_key) {
    if (column == table.site_column) {
      values.emplace_back(std::int64_t{site});
    } else {
      values.push_back(read_key_column(reader, table.columns[column].type));
    }
  }
  return values;
}

std::string format_key(const Table& table, SiteId site, ByteView key) {
  std::vector<std::string_view> names;
  std::vector<std::string> values;
  for (const Value& value : decode_key(table, site, key)) {
    names.emplace_back(table.columns[table.primary_key[values.size()]].name);
    values.push_back(format_value(value));
  }
  return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

}  // namespace firmdb::program
