#include "gateway/value_codec.h"

#include <absl/strings/numbers.h>

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <bit>

#include "program/arrays.h"
#include "program/timestamp_parser.h"
#include "program/value_text.h"
#include "session/pg_catalog_query.h"

namespace firmdb::gateway {
namespace {

struct WireType {
  Oid oid;
  Type type;
  std::int16_t size;
  /// Of an array of it, or 0.
  Oid array_oid = 0;
};

constexpr Oid kOidOid = 26;
constexpr Oid kOidArrayOid = 1028;

/// The first entry of each Type is the one that results use.
constexpr auto kWireTypes = std::to_array<WireType>({
    {16, Type::kBoolean, 1, 1000},
    {21, Type::kSmallint, 2, 1005},
    {23, Type::kInteger, 4, 1007},
    {20, Type::kBigint, 8, 1016},
    {701, Type::kDouble, 8, 1022},
    {25, Type::kText, -1, 1009},
    {1184, Type::kTimestamp, 8, 1185},
    {1186, Type::kInterval, 16, 1187},
    {18, session::kCharType, -1},
    {1009, session::kTextArrayType, -1},
    {kOidArrayOid, session::kOidArrayType, -1},
    {700, Type::kDouble, 4, 1021},  // real
    {kLocalTimestampOid, Type::kTimestamp, 8, 1115},
    {kDateOid, Type::kTimestamp, 4, 1182},
    {kOidOid, Type::kInteger, 4, kOidArrayOid},
    {19, Type::kText, -1, 1003},    // name
    {705, Type::kText, -1},         // unknown
    {1042, Type::kText, -1, 1014},  // character
    {1043, Type::kText, -1, 1015},  // character varying
    {kNumericOid, Type::kText, -1, 1231},
});

constexpr WallTime kPostgresEpoch = std::chrono::sys_days(std::chrono::year(2000) / 1 / 1);

const WireType& get_wire_type(Type type) {
  return *std::ranges::find(kWireTypes, type, &WireType::type);
}

/// Unlike program::is_array_type(), it is false for the types of catalog queries.
bool is_program_array(Type type) {
  return program::is_array_type(type) && type <= program::get_array_type(Type::kMaxValue);
}

void append_sized_integer(std::string& output, std::int64_t value, Type type) {
  if (type == Type::kSmallint) {
    append_integer(output, static_cast<std::int16_t>(value));
  } else if (type == Type::kInteger) {
    append_integer(output, static_cast<std::int32_t>(value));
  } else {
    append_integer(output, value);
  }
}

/// Returns `base` + `count` x `unit`.
Duration add_checked(Duration base, std::int64_t count, Duration unit) {
  std::int64_t total = 0;
  if (__builtin_mul_overflow(count, unit.count(), &total) ||
      __builtin_add_overflow(total, base.count(), &total)) {
    throw SqlError(sqlstate::kInvalidBinaryRepresentation, "the time value is out of range");
  }
  return Duration(total);
}

void append_binary(std::string& output, const Value& value, Type type) {
  if (const auto* boolean = std::get_if<bool>(&value)) {
    output += static_cast<char>(*boolean);
  } else if (const auto* integer = std::get_if<std::int64_t>(&value)) {
    append_sized_integer(output, *integer, type);
  } else if (const auto* number = std::get_if<double>(&value)) {
    append_integer(output, std::bit_cast<std::uint64_t>(*number));
  } else if (const auto* time = std::get_if<WallTime>(&value)) {
    append_integer(
        output,
        add_checked(time->time_since_epoch(), -1, kPostgresEpoch.time_since_epoch()).count());
  } else if (const auto* duration = std::get_if<Duration>(&value)) {
    append_integer(output, duration->count());
    append_integer<std::int64_t>(output, 0);  // Days and months.
  } else {
    output += std::get<std::string>(value);
  }
}

Duration read_interval(MessageReader& reader) {
  const Duration time(reader.read_integer<std::int64_t>());
  const auto day_count = reader.read_integer<std::int32_t>();
  if (reader.read_integer<std::int32_t>() != 0) {
    throw SqlError(sqlstate::kFeatureNotSupported, "an interval cannot contain months or years");
  }
  return add_checked(time, day_count, std::chrono::days(1));
}

Value decode_fixed_size(std::string_view bytes, const WireType& wire_type) {
  if (std::ssize(bytes) != wire_type.size) {
    throw SqlError(sqlstate::kInvalidBinaryRepresentation,
                   fmt::format("a binary value of type OID {} has {} bytes instead of {}",
                               wire_type.oid, bytes.size(), wire_type.size));
  }
  MessageReader reader(bytes);
  switch (wire_type.type) {
    case Type::kBoolean:
      return bytes.front() != 0;
    case Type::kSmallint:
      return std::int64_t{reader.read_integer<std::int16_t>()};
    case Type::kInteger:
      return std::int64_t{reader.read_integer<std::int32_t>()};
    case Type::kBigint:
      return reader.read_integer<std::int64_t>();
    case Type::kDouble:
      return bytes.size() == sizeof(float)
                 ? double{std::bit_cast<float>(reader.read_integer<std::uint32_t>())}
                 : std::bit_cast<double>(reader.read_integer<std::uint64_t>());
    case Type::kTimestamp:
      if (wire_type.oid == kDateOid) {
        return WallTime(add_checked(kPostgresEpoch.time_since_epoch(),
                                    reader.read_integer<std::int32_t>(), std::chrono::days(1)));
      }
      return WallTime(add_checked(kPostgresEpoch.time_since_epoch(),
                                  reader.read_integer<std::int64_t>(), Duration(1)));
    default:
      return read_interval(reader);
  }
}

/// A binary numeric is a list of base-10000 digits, the first of which has the exponent `weight`.
std::string convert_numeric_to_text(std::string_view bytes) {
  constexpr std::uint16_t kNegativeSign = 0x4000;
  constexpr int kMaxWeight = 100;
  MessageReader reader(bytes);
  const int digit_count = reader.read_integer<std::uint16_t>();
  const int weight = reader.read_integer<std::int16_t>();
  const auto sign = reader.read_integer<std::uint16_t>();
  const int scale = reader.read_integer<std::uint16_t>();
  if ((sign != 0 && sign != kNegativeSign) || std::abs(weight) > kMaxWeight ||
      scale > 4 * kMaxWeight) {
    throw SqlError(sqlstate::kInvalidBinaryRepresentation, "the numeric value is out of range");
  }
  std::string text = sign == kNegativeSign ? "-" : "";
  const int first_exponent = std::max(weight, 0);
  for (int exponent = first_exponent; exponent > std::min(-1, weight - digit_count); --exponent) {
    const bool is_stored = exponent <= weight && exponent > weight - digit_count;
    text += fmt::format("{}{:0{}}", exponent == -1 ? "." : "",
                        is_stored ? reader.read_integer<std::uint16_t>() : 0,
                        exponent == first_exponent ? 1 : 4);
  }
  // The last digit is padded with zeros, and digits that are zero may be left out.
  const std::size_t point_index = std::min(text.find('.'), text.size());
  text += point_index == text.size() ? "." : "";
  text.resize(std::max(point_index + 1 + scale, text.find_last_not_of('0') + 1), '0');
  return text.ends_with('.') ? text.substr(0, point_index) : text;
}

std::string encode_text_array(const std::string& json_text, Format format) {
  const auto items = nlohmann::json::parse(json_text, nullptr, false);
  std::string bytes;
  // The dimension count, flags, element type, length and lower bound.
  for (const Oid field : {1U, 0U, get_type_oid(Type::kText), static_cast<Oid>(items.size()), 1U}) {
    append_integer(bytes, field);
  }
  std::vector<std::string> literals;
  for (const auto& item : items) {
    const std::string text = item.is_string() ? item.get<std::string>() : item.dump();
    append_field(bytes, item.is_null() ? Value() : text, Type::kText, format);
    literals.push_back(
        item.is_null() ? text
                       : '"' + absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}}) + '"');
  }
  return format == Format::kBinary ? bytes : fmt::format("{{{}}}", fmt::join(literals, ","));
}

Value parse_text(Type type, std::string_view text, absl::TimeZone zone) {
  check_encoding(text);
  return session::get_or_throw(program::parse_value(type, text, zone));
}

/// As in PostgreSQL, an offset is ignored, and so is the time of day of a date.
Value parse_local_time(std::string_view text, Oid oid, absl::TimeZone zone) {
  const auto parsed = program::parse_timestamp(text);
  return parsed ? session::get_or_throw(program::resolve_local_time(
                      oid == kDateOid ? parsed->local_date : parsed->local_time, zone))
                : parse_text(Type::kTimestamp, text, zone);
}

/// Returns nullptr unless `oid` is that of an array.
const WireType* find_element_type(Oid oid) {
  const auto* const found = std::ranges::find(kWireTypes, oid, &WireType::array_oid);
  return oid != 0 && found != kWireTypes.end() ? found : nullptr;
}

/// Gives the elements of the array `literal` the offsets that they would have as parameters.
std::string resolve_time_array(std::string_view literal, Oid element_oid, absl::TimeZone zone) {
  check_encoding(literal);
  std::optional<Row> elements = program::parse_array(literal);
  if (!elements) {
    return std::string(literal);  // The node reports it.
  }
  for (Value& element : *elements) {
    if (const auto* const text = std::get_if<std::string>(&element)) {
      element = decode_parameter(*text, Format::kText, element_oid, Type::kTimestamp, zone);
    }
  }
  return program::format_array(*elements);
}

/// Returns the literal of a binary array.
std::string decode_array(std::string_view bytes, absl::TimeZone zone) {
  MessageReader reader(bytes);
  const auto dimension_count = reader.read_integer<std::uint32_t>();
  reader.read_integer<std::uint32_t>();  // Whether it has a NULL.
  const auto element_oid = reader.read_integer<Oid>();
  if (dimension_count > 1 || element_oid == 0 || find_element_type(element_oid) != nullptr) {
    throw SqlError(sqlstate::kFeatureNotSupported, "an array has only one dimension");
  }
  Row elements;
  const std::uint32_t count = dimension_count > 0 ? reader.read_integer<std::uint32_t>() : 0;
  if (dimension_count > 0 && reader.read_integer<std::int32_t>() != 1) {
    throw SqlError(sqlstate::kFeatureNotSupported, "the first subscript of an array must be 1");
  }
  while (elements.size() < count) {
    const std::optional<std::string_view> field = reader.read_field();
    elements.push_back(
        !field ? Null{}
               : decode_parameter(*field, Format::kBinary, element_oid, Type::kText, zone));
  }
  return program::format_array(elements);
}

}  // namespace

Oid get_type_oid(Type type) {
  return is_program_array(type) ? get_wire_type(program::get_element_type(type)).array_oid
                                : get_wire_type(type).oid;
}

std::optional<Type> find_array_type(Oid oid) {
  const WireType* const element = find_element_type(oid);
  return element != nullptr && element->oid != kNumericOid
             ? std::optional(program::get_array_type(element->type))
             : std::nullopt;
}

std::optional<Type> find_fixed_size_type(Oid oid) {
  const auto* found = std::ranges::find(kWireTypes, oid, &WireType::oid);
  return found != kWireTypes.end() && found->size > 0 && oid != kOidOid ? std::optional(found->type)
                                                                        : std::nullopt;
}

std::int16_t get_type_size(Type type) { return get_wire_type(type).size; }

void append_field(std::string& output, const Value& value, Type type, Format format,
                  absl::TimeZone zone) {
  if (std::holds_alternative<Null>(value)) {
    append_integer<std::int32_t>(output, -1);
    return;
  }
  std::string bytes;
  if (type == session::kTextArrayType) {
    bytes = encode_text_array(std::get<std::string>(value), format);
  } else if (format == Format::kText) {
    bytes = program::format_value_in_zone(value, zone);
  } else {
    append_binary(bytes, value, type);
  }
  append_integer(output, static_cast<std::int32_t>(bytes.size()));
  output += bytes;
}

Value decode_parameter(std::string_view bytes, Format format, Oid declared_oid, Type inferred_type,
                       absl::TimeZone zone) {
  const Oid oid = declared_oid != 0 ? declared_oid : get_type_oid(inferred_type);
  const WireType* const element = find_element_type(oid);
  if (format == Format::kBinary && element != nullptr) {
    return decode_array(bytes, zone);
  }
  if (inferred_type == program::get_array_type(Type::kTimestamp)) {
    const bool has_time_type = element != nullptr && element->type == Type::kTimestamp;
    return resolve_time_array(bytes, has_time_type ? element->oid : 0, zone);
  }
  inferred_type = program::get_client_type(inferred_type);
  const auto* wire_type = std::ranges::find(kWireTypes, oid, &WireType::oid);
  const bool is_known = wire_type != kWireTypes.end() && wire_type->type <= Type::kMaxValue;
  const bool has_fixed_size = is_known && wire_type->size > 0;
  if (format == Format::kText && (oid == kDateOid || oid == kLocalTimestampOid)) {
    return parse_local_time(bytes, oid, zone);
  }
  if (format == Format::kText && declared_oid == 0 && inferred_type == Type::kDouble) {
    // The parameter may be a numeric, which keeps the digits that a double would lose.
    constexpr std::int64_t kMaxExactInteger = std::int64_t{1} << 53U;
    if (std::int64_t integer = 0; absl::SimpleAtoi({bytes.data(), bytes.size()}, &integer) &&
                                  (integer > kMaxExactInteger || integer < -kMaxExactInteger)) {
      return integer;
    }
  }
  if (format == Format::kText) {
    return parse_text(has_fixed_size ? wire_type->type : inferred_type, bytes, zone);
  }
  if (!is_known) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   fmt::format("binary parameters of type OID {} are not supported", oid));
  }
  if (oid == kNumericOid) {
    return parse_text(inferred_type, convert_numeric_to_text(bytes), zone);
  }
  if (oid == kLocalTimestampOid || oid == kDateOid) {
    const auto local_time = std::get<WallTime>(decode_fixed_size(bytes, *wire_type));
    return session::get_or_throw(program::resolve_local_time(local_time, zone));
  }
  return has_fixed_size ? decode_fixed_size(bytes, *wire_type)
                        : parse_text(inferred_type, bytes, zone);
}

}  // namespace firmdb::gateway
