// Positional binary encoding of aggregates, used by every wire and disk format.
// docs/formats/encoding.md specifies the bytes. An enumeration with a kMaxValue enumerator is
// range-checked. A decoded ByteView field points into the input.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "firmdb/value.h"

namespace firmdb {

template <std::uint64_t Tag, typename T>
struct Tagged {
  static constexpr std::uint64_t kTag = Tag;
  using Type = T;
};

/// A variant that is encoded with the tag of its alternative instead of the index, so that
/// alternatives can be added and removed in any position. `Entries` are instances of Tagged.
template <typename... Entries>
struct TaggedVariant : std::variant<typename Entries::Type...> {
  using Variant = std::variant<typename Entries::Type...>;
  using Variant::Variant;

  static constexpr std::array kTags{Entries::kTag...};
  static constexpr std::size_t kNoIndex = kTags.size();
  /// A tag is one byte.
  static constexpr std::size_t kTagCount = 128;
  static constexpr auto kIndexes = [] {
    std::array<std::uint8_t, kTagCount> indexes{};
    indexes.fill(kNoIndex);
    for (std::size_t index = 0; index < kTags.size(); ++index) {
      indexes.at(kTags[index]) = static_cast<std::uint8_t>(index);
    }
    return indexes;
  }();
  static_assert(std::ranges::count(kIndexes, kNoIndex) == kTagCount - kTags.size(),
                "a tag repeats");

  /// True if `encoded` starts with the tag of an alternative.
  static bool has_known_tag(ByteView encoded) {
    return !encoded.empty() && find_index(static_cast<std::uint8_t>(encoded.front())) != kNoIndex;
  }
  static constexpr std::size_t find_index(std::uint64_t tag) {
    return tag < kTagCount ? kIndexes[tag] : kNoIndex;
  }
};

namespace codec_detail {

template <typename T, template <typename...> class Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept Fixed64 = std::is_same_v<T, double> || std::is_same_v<T, Timestamp> ||
                  kIsInstance<T, std::chrono::time_point>;
template <typename T>
concept Text = std::is_same_v<T, Bytes> || std::is_same_v<T, ByteView>;
/// Gives a std::variant the interface of a TaggedVariant whose tags are the indexes.
template <typename T>
struct Alternatives {
  using Variant = T;
  static constexpr std::uint64_t get_tag(std::size_t index) { return index; }
  static constexpr std::size_t find_index(std::uint64_t tag) { return tag; }
};
template <typename... Entries>
struct Alternatives<TaggedVariant<Entries...>> : TaggedVariant<Entries...> {
  static constexpr std::uint64_t get_tag(std::size_t index) { return Alternatives::kTags[index]; }
};
template <typename T>
concept AnyVariant = kIsInstance<T, std::variant> || kIsInstance<T, TaggedVariant>;
template <typename T>
using VariantOf = typename Alternatives<std::remove_const_t<T>>::Variant;

template <typename T>
concept Sequence = requires(T sequence) { sequence.emplace_back(); };

/// Bounds the allocation that a forged element count can cause.
inline constexpr std::uint64_t kMaxReservedElements = 256;

template <typename T, typename Wide>
void assign_checked(ByteReader& reader, T& value, Wide wide) {
  value = static_cast<T>(wide);
  if (static_cast<Wide>(value) != wide) {
    reader.set_failed();
  }
}

}  // namespace codec_detail

/// A signed integer is the varint of this.
constexpr std::uint64_t encode_zigzag(std::int64_t value) {
  const auto doubled = static_cast<std::uint64_t>(value) << 1U;
  return value < 0 ? ~doubled : doubled;
}
constexpr std::int64_t decode_zigzag(std::uint64_t zigzag) {
  return static_cast<std::int64_t>((zigzag & 1U) != 0 ? ~(zigzag >> 1U) : zigzag >> 1U);
}

/// Like std::visit, which for a variant of many alternatives makes calls that cannot be inlined.
template <typename Visitor, typename Variant>
void visit_alternative(Visitor&& visitor, Variant& value) {
  boost::mp11::mp_with_index<std::variant_size_v<codec_detail::VariantOf<Variant>>>(
      value.index(),
      [&](auto index) { std::forward<Visitor>(visitor)(*std::get_if<index>(&value)); });
}

template <typename T>
void encode_to(ByteWriter& writer, const T& value) {
  using codec_detail::kIsInstance;
  if constexpr (codec_detail::Fixed64<T>) {
    writer.write_fixed64(std::bit_cast<std::uint64_t>(value));
  } else if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
    writer.write_varint(static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_integral_v<T>) {
    writer.write_varint(encode_zigzag(value));
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    encode_to(writer, value.count());
  } else if constexpr (codec_detail::Text<T>) {
    writer.write_varint(value.size());
    writer.write_raw(value);
  } else if constexpr (codec_detail::Sequence<T>) {
    writer.write_varint(value.size());
    for (const auto& element : value) {
      encode_to(writer, element);
    }
  } else if constexpr (kIsInstance<T, std::optional>) {
    encode_to(writer, value.has_value());
    if (value) {
      encode_to(writer, *value);
    }
  } else if constexpr (codec_detail::AnyVariant<T>) {
    writer.write_varint(codec_detail::Alternatives<T>::get_tag(value.index()));
    visit_alternative([&](const auto& alternative) { encode_to(writer, alternative); }, value);
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { encode_to(writer, field); });
  }
}

/// Decodes one value. Malformed input sets reader.has_failed() and leaves `value` unspecified.
template <typename T>
void decode_from(ByteReader& reader, T& value) {
  using codec_detail::kIsInstance;
  if constexpr (codec_detail::Fixed64<T>) {
    value = std::bit_cast<T>(reader.read_fixed64());
  } else if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number{};
    decode_from(reader, number);
    value = static_cast<T>(number);
    if constexpr (requires { T::kMaxValue; }) {
      if (value > T::kMaxValue) {
        reader.set_failed();
      }
    }
  } else if constexpr (std::is_unsigned_v<T>) {
    codec_detail::assign_checked(reader, value, reader.read_varint());
  } else if constexpr (std::is_integral_v<T>) {
    codec_detail::assign_checked(reader, value, decode_zigzag(reader.read_varint()));
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    typename T::rep count{};
    decode_from(reader, count);
    value = T(count);
  } else if constexpr (codec_detail::Text<T>) {
    value = reader.read_sized();
  } else if constexpr (codec_detail::Sequence<T>) {
    const std::uint64_t count = reader.read_varint();
    if (!value.empty()) {
      value.clear();
    }
    if (count > 1) {
      value.reserve(std::min(count, codec_detail::kMaxReservedElements));
    }
    for (std::uint64_t index = 0; index < count && !reader.has_failed(); ++index) {
      decode_from(reader, value.emplace_back());
    }
  } else if constexpr (kIsInstance<T, std::optional>) {
    value.reset();
    if (reader.read_byte() != 0) {
      decode_from(reader, value.emplace());
    }
  } else if constexpr (codec_detail::AnyVariant<T>) {
    constexpr std::size_t kCount = std::variant_size_v<codec_detail::VariantOf<T>>;
    const std::size_t index = codec_detail::Alternatives<T>::find_index(reader.read_varint());
    if (index >= kCount) {
      reader.set_failed();
      return;
    }
    boost::mp11::mp_with_index<kCount>(
        index, [&](auto constant) { decode_from(reader, value.template emplace<constant>()); });
  } else if constexpr (std::is_same_v<T, ResultSet>) {
    auto& [columns, rows, affected_row_count, skipped_sites] = value;
    decode_from(reader, columns);
    decode_from(reader, rows);
    decode_from(reader, affected_row_count);
    // A stored outcome may end here, and one of data format 2 always does.
    skipped_sites.clear();
    if (!reader.is_at_end()) {
      decode_from(reader, skipped_sites);
    }
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](auto& field) { decode_from(reader, field); });
  }
}

/// Encodes `value` as the matching alternative of `Variant` without constructing the variant.
template <typename Variant, typename T>
void encode_alternative(ByteWriter& writer, const T& value) {
  constexpr std::size_t kIndex = boost::mp11::mp_find<codec_detail::VariantOf<Variant>, T>::value;
  static_assert(kIndex < std::variant_size_v<codec_detail::VariantOf<Variant>>);
  writer.write_varint(codec_detail::Alternatives<Variant>::get_tag(kIndex));
  encode_to(writer, value);
}

/// Replaces the contents of `scratch` with `value`. The result is valid until `scratch` changes.
template <typename T>
ByteView encode_temporary(const T& value, ByteWriter& scratch) {
  scratch.clear();
  encode_to(scratch, value);
  return scratch.get_view();
}

template <typename T>
Bytes encode_bytes(const T& value) {
  ByteWriter scratch;
  return Bytes(encode_temporary(value, scratch));
}

/// Returns nullopt unless `bytes` is exactly one encoded T.
template <typename T>
std::optional<T> decode_bytes(ByteView bytes) {
  ByteReader reader(bytes);
  std::optional<T> value(std::in_place);
  decode_from(reader, *value);
  if (reader.has_failed() || !reader.is_at_end()) {
    value.reset();
  }
  return value;
}

}  // namespace firmdb
