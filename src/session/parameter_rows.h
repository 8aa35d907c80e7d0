#pragma once

#include <fmt/format.h>

#include <string>

namespace firmdb::session {

/// Whether a multi-row INSERT is large enough to be sent.
inline bool is_insert_full(std::size_t value_count, std::size_t byte_count) {
  constexpr std::size_t kMaxValues = 1024;
  constexpr std::size_t kMaxBytes = std::size_t{128} << 10U;
  return value_count >= kMaxValues || byte_count >= kMaxBytes;
}

/// Returns the list after VALUES, such as "($1,$2),($3,$4)". Both counts must be positive.
inline std::string format_parameter_rows(std::size_t row_count, std::size_t column_count) {
  std::string text = "($1";
  for (std::size_t index = 1; index < row_count * column_count; ++index) {
    text += fmt::format("{}${}", index % column_count == 0 ? "),(" : ",", index + 1);
  }
  return text + ')';
}

}  // namespace firmdb::session
