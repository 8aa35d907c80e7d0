// Values in PostgreSQL's text and binary wire formats. Functions throw SqlError.
#pragma once

#include <absl/time/time.h>

#include "firmdb/value.h"
#include "gateway/wire.h"

namespace firmdb::gateway {

/// A PostgreSQL type identifier; 0 if the client leaves the type unspecified.
using Oid = std::uint32_t;

/// timestamp without time zone.
inline constexpr Oid kLocalTimestampOid = 1114;
inline constexpr Oid kDateOid = 1082;
inline constexpr Oid kNumericOid = 1700;

enum class Format : std::uint16_t { kText, kBinary };

Oid get_type_oid(Type type);
/// nullopt for strings, numerics and unknown types.
std::optional<Type> find_fixed_size_type(Oid oid);
/// nullopt unless `oid` is that of an array of a known type other than numeric.
std::optional<Type> find_array_type(Oid oid);
/// -1 for a variable size.
std::int16_t get_type_size(Type type);

/// Appends the length and the bytes of one field of a DataRow.
void append_field(std::string& output, const Value& value, Type type, Format format,
                  absl::TimeZone zone = {});

/// `declared_oid` is the type that the client gave the parameter, and `inferred_type` the one that
/// the statement needs. Strings and numerics are parsed as the latter; the server coerces the rest.
/// `zone` applies to a timestamp without an offset.
Value decode_parameter(std::string_view bytes, Format format, Oid declared_oid, Type inferred_type,
                       absl::TimeZone zone = {});

}  // namespace firmdb::gateway
