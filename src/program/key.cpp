#include "program/key.h"

#include <absl/container/fixed_array.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <cmath>
#include <limits>

#include "program/executor.h"
#include "program/expression.h"
#include "program/value_text.h"

namespace firmdb::program {
namespace {

constexpr int kZeroHeader = 0x80;
constexpr std::int64_t kMagnitudeBits = std::numeric_limits<std::int64_t>::max();

char* write_integer(char* output, std::int64_t value) {
  const auto bits = static_cast<std::uint64_t>(value);
  const int byte_count = (static_cast<int>(std::bit_width(value < 0 ? ~bits : bits)) + 7) / 8;
  *output++ = static_cast<char>(kZeroHeader + (value < 0 ? -1 - byte_count : byte_count));
  const std::uint64_t big_endian = __builtin_bswap64(std::rotr(bits, 8 * byte_count));
  std::memcpy(output, &big_endian, sizeof big_endian);
  return output + byte_count;
}

/// For the few bytes of a typical column, this is faster than a call of append().
void append_bytes(Key& key, const char* begin, const char* end) {
  std::copy(begin, end, std::back_inserter(key));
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

char* write_table_prefix(char* output, TableId table) {
  // ByteWriter::write_varint would allocate.
  for (; table >= 0x80U; table >>= 7U) {
    *output++ = static_cast<char>(table | 0x80U);
  }
  *output++ = static_cast<char>(table);
  return output;
}

void append_table_prefix(Key& key, TableId table) {
  char buffer[kMaxVarintBytes];
  append_bytes(key, buffer, write_table_prefix(buffer, table));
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

char* write_key_column(char* output, Datum value) {
  if (value.kind == DatumKind::kText) {
    for (const char byte : value.get_text()) {
      *output++ = byte;
      if (byte == '\0') {
        *output++ = '\1';
      }
    }
    return std::fill_n(output, 2, '\0');
  }
  if (value.kind == DatumKind::kDouble) {
    // Equal values need equal keys: all NaNs become one, and adding 0 turns -0 into 0.
    const double canonical =
        std::isnan(value.real) ? std::numeric_limits<double>::quiet_NaN() : value.real + 0.0;
    return write_integer(output, flip_negative_magnitude(std::bit_cast<std::int64_t>(canonical)));
  }
  return write_integer(output, value.integer);
}

void append_key_column(Key& key, Datum value) {
  absl::FixedArray<char> buffer(get_max_key_column_bytes(value));
  append_bytes(key, buffer.data(), write_key_column(buffer.data(), value));
}

ColumnMask get_key_mask(const Table& table) {
  ColumnMask mask = 0;
  for (const ColumnIndex column : table.key_columns) {
    mask |= get_column_bit(column);
  }
  return mask;
}

[[gnu::flatten]] ByteView build_key(Arena& arena, TableId table, std::span<const Datum> values) {
  std::size_t max_bytes = kMaxVarintBytes;
  for (const Datum value : values) {
    max_bytes += get_max_key_column_bytes(value);
  }
  char* const begin = arena.allocate_uninitialized<char>(max_bytes);
  char* end = write_table_prefix(begin, table);
  for (const Datum value : values) {
    end = write_key_column(end, value);
  }
  return {begin, end};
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

ByteView get_first_key_column(ByteView key, Type type) {
  const ByteView::const_iterator id_end =
      std::ranges::find_if(key, [](char byte) { return static_cast<std::uint8_t>(byte) < 0x80U; });
  if (key.end() - id_end < 2) {
    return {};
  }
  const ByteView columns(id_end + 1, key.end());
  if (type == Type::kText) {
    const std::size_t end = columns.find(ByteView("\0\0", 2));
    return end == ByteView::npos ? ByteView() : columns.substr(0, end + 2);
  }
  const int header = static_cast<std::uint8_t>(columns.front()) - kZeroHeader;
  const std::size_t byte_count = 1 + (header < 0 ? -1 - header : header);
  return byte_count <= std::min(columns.size(), 1 + sizeof(std::int64_t))
             ? columns.substr(0, byte_count)
             : ByteView();
}

std::int64_t decode_key_integer(ByteView column) {
  ByteReader reader(column);
  return read_integer(reader);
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
  // A hold-off is named after this text. With two text columns, a comma would make it ambiguous.
  const bool needs_quotes =
      std::ranges::count(table.primary_key, Type::kText,
                         [&](ColumnIndex column) { return table.columns[column].type; }) > 1;
  for (const Value& value : decode_key(table, site, key)) {
    names.emplace_back(table.columns[table.primary_key[values.size()]].name);
    values.push_back(format_value(value));
    if (std::string& text = values.back();
        needs_quotes && (text.starts_with('"') || absl::StrContains(text, ", "))) {
      text = fmt::format("\"{}\"", absl::StrReplaceAll(text, {{"\"", "\"\""}}));
    }
  }
  return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

}  // namespace firmdb::program
