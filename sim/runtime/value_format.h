// Formats any value that base/codec.h can encode, for traces and violation reports.
#pragma once

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <boost/core/demangle.hpp>

#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "firmdb/outcome.h"
#include "sim/runtime/trace.h"

namespace firmdb::sim {

/// The name of `T` without its namespaces and template arguments.
template <typename T>
std::string get_type_name() {
  std::string name = boost::core::demangle(typeid(T).name());
  name = name.substr(0, name.find('<'));
  return name.substr(name.rfind(':') + 1);
}

/// Structs appear as Name{fields}, times as milliseconds and timestamps as @nanoseconds, both since
/// kStartTime.
template <typename T>
std::string format_value(const T& value) {
  using codec_detail::kIsInstance;
  std::vector<std::string> parts;
  [[maybe_unused]] const auto append = [&](const auto& part) {
    parts.push_back(sim::format_value(part));
  };
  if constexpr (std::is_arithmetic_v<T>) {
    return fmt::format("{}", value);
  } else if constexpr (std::is_convertible_v<T, const char*>) {
    return sim::format_value(std::string_view(value));
  } else if constexpr (std::is_same_v<T, WallTime>) {
    return value == WallTime{} ? "0" : format_time(value);
  } else if constexpr (std::is_same_v<T, Timestamp>) {
    const std::uint64_t start = std::chrono::nanoseconds(kStartTime.time_since_epoch()).count();
    const auto number = static_cast<std::uint64_t>(value);
    return fmt::format("@{}", number == 0 ? 0 : static_cast<std::int64_t>(number - start));
  } else if constexpr (requires { firmdb::to_string(value); }) {
    return std::string(firmdb::to_string(value));
  } else if constexpr (std::is_enum_v<T>) {
    return fmt::format("{}", static_cast<std::uint64_t>(value));
  } else if constexpr (kIsInstance<T, std::chrono::duration>) {
    return fmt::format("{}us", value.count());
  } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
    return sim::format_value(value.time_since_epoch());
  } else if constexpr (codec_detail::Text<T>) {
    constexpr std::size_t kMaxShownBytes = 96;
    return '"' + absl::CHexEscape(std::string(value.substr(0, kMaxShownBytes))) + '"';
  } else if constexpr (codec_detail::Sequence<T> || kIsInstance<T, std::set>) {
    std::for_each(value.begin(), value.end(), append);
    return fmt::format("[{}]", fmt::join(parts, " "));
  } else if constexpr (kIsInstance<T, std::optional> || kIsInstance<T, std::shared_ptr>) {
    return value ? sim::format_value(*value) : "-";
  } else if constexpr (kIsInstance<T, std::variant>) {
    std::visit(append, value);
    return parts.front();
  } else if constexpr (kIsInstance<T, std::function>) {
    return value ? "function" : "-";
  } else if constexpr (std::is_empty_v<T>) {
    return std::is_same_v<T, Null> ? "NULL" : get_type_name<T>();
  } else {
    boost::pfr::for_each_field(value, append);
    return fmt::format("{}{{{}}}", get_type_name<T>(), fmt::join(parts, " "));
  }
}

}  // namespace firmdb::sim
