// The executor's value type. It is trivially copyable and does not own its text.
#pragma once

#include <span>
#include <string_view>

#include "base/bytes.h"
#include "firmdb/value.h"

namespace firmdb::program {

struct Symbol;

/// PostgreSQL's numeric. Only expressions and variables have it: it is never stored, and clients
/// see double precision instead.
inline constexpr Type kNumericType{static_cast<std::uint8_t>(Type::kMaxValue) + 1};

/// The types of arrays follow it, in the order of their element types: arrays.h. They are never
/// stored either, and clients see text.
inline bool is_array_type(Type type) { return type > kNumericType; }
inline Type get_array_type(Type element_type) {
  return static_cast<Type>(static_cast<int>(kNumericType) + 1 + static_cast<int>(element_type));
}
inline Type get_element_type(Type array_type) {
  return static_cast<Type>(static_cast<int>(array_type) - static_cast<int>(kNumericType) - 1);
}

inline Type get_client_type(Type type) {
  if (is_array_type(type)) {
    return Type::kText;
  }
  return type == kNumericType ? Type::kDouble : type;
}

/// The kinds up to kInterval have the indexes of the alternatives of Value.
enum class DatumKind : std::uint32_t {
  kNull,
  kBoolean,
  kInteger,
  kDouble,
  kText,
  kTimestamp,
  kInterval,
  /// Its bytes are in Datum::text: see numeric_datum.h.
  kNumeric,
  /// Depends on a row that has not arrived, or its evaluation failed.
  kUnknown,
  /// Depends on a row that has not been requested: see symbol.h.
  kSymbolic,
};

struct Datum {
  DatumKind kind = DatumKind::kNull;
  std::uint32_t text_bytes = 0;
  union {
    /// Also holds a boolean, and the microseconds of a timestamp or interval.
    std::int64_t integer = 0;
    double real;
    const char* text;
    const Symbol* symbol;
  };

  [[nodiscard]] bool is_null() const { return kind == DatumKind::kNull; }
  [[nodiscard]] bool is_unknown() const { return kind == DatumKind::kUnknown; }
  [[nodiscard]] bool is_symbolic() const { return kind == DatumKind::kSymbolic; }
  [[nodiscard]] bool is_known() const { return kind < DatumKind::kUnknown; }
  [[nodiscard]] bool is_boolean(bool expected) const {
    return kind == DatumKind::kBoolean && (integer != 0) == expected;
  }
  [[nodiscard]] std::string_view get_text() const { return {text, text_bytes}; }
};

inline Datum make_datum(DatumKind kind, std::int64_t integer) { return {kind, 0, {integer}}; }
inline Datum make_unknown() { return make_datum(DatumKind::kUnknown, 0); }
inline Datum make_boolean(bool value) { return make_datum(DatumKind::kBoolean, value ? 1 : 0); }
inline Datum make_integer(std::int64_t value) { return make_datum(DatumKind::kInteger, value); }

inline Datum make_double(double value) {
  Datum datum{DatumKind::kDouble};
  datum.real = value;
  return datum;
}

inline Datum make_text(std::string_view text) {
  Datum datum{DatumKind::kText, static_cast<std::uint32_t>(text.size())};
  datum.text = text.data();
  return datum;
}

inline bool is_integer_type(Type type) { return type >= Type::kSmallint && type <= Type::kBigint; }
inline bool is_number_type(Type type) {
  return is_integer_type(type) || type == Type::kDouble || type == kNumericType;
}

inline DatumKind get_datum_kind(Type type) {
  using enum DatumKind;
  static constexpr DatumKind kKinds[] = {kBoolean, kInteger,   kInteger,  kInteger, kDouble,
                                         kText,    kTimestamp, kInterval, kNumeric};
  return is_array_type(type) ? kText : kKinds[static_cast<std::size_t>(type)];
}

/// Whether `type` can hold Datum::integer `value`. Timestamps span the years 1 to 9999.
inline bool is_in_range(Type type, std::int64_t value) {
  switch (type) {
    case Type::kSmallint:
      return std::in_range<std::int16_t>(value);
    case Type::kInteger:
      return std::in_range<std::int32_t>(value);
    case Type::kTimestamp:
      return value >= -62'135'596'800'000'000 && value < 253'402'300'800'000'000;
    default:
      return true;
  }
}

/// An upper bound: a tag, a varint and the text.
inline std::size_t get_max_encoded_bytes(Datum datum) { return 11 + std::size_t{datum.text_bytes}; }

/// The result points into `value`.
Datum to_datum(const Value& value);
/// A datum that is not known becomes NULL, and a numeric becomes its text.
Value to_value(Datum datum);
void store_value(Datum datum, Value& value);
inline void append_value(Row& row, Datum datum) {
  if (datum.kind == DatumKind::kInteger) {
    row.emplace_back(std::in_place_type<std::int64_t>, datum.integer);
  } else {
    store_value(datum, row.emplace_back());
  }
}
Row to_row(std::span<const Datum> cells);

template <typename T>
int compare_numbers(T left, T right) {
  return static_cast<int>(left > right) - static_cast<int>(left < right);
}

/// Three-way comparison of known, non-NULL datums of one kind. NaN is the largest double.
int compare_datums(Datum left, Datum right);

/// Appends the encoding of to_value(`datum`).
void encode_datum(ByteWriter& writer, Datum datum);

/// Decodes the leading columns of an EncodedRow. Text points into `row`.
void decode_cells(ByteView row, std::span<Datum> cells);
/// The same for an untrusted `row`. Returns false unless it is exactly `cells.size()` values.
bool try_decode_cells(ByteView row, std::span<Datum> cells);

}  // namespace firmdb::program
