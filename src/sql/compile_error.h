// Error handling inside the compiler. No CompileError leaves this library's public functions.
#pragma once

#include <fmt/format.h>

#include "firmdb/outcome.h"

namespace firmdb::sql {

/// A 1-based byte offset into the caller's SQL text, or 0.
using Position = std::uint32_t;

struct CompileError {
  Error error;
};

template <typename... Arguments>
[[noreturn]] void throw_error(Position position, fmt::format_string<Arguments...> format,
                              Arguments&&... arguments) {
  throw CompileError{{Reason::kInvalidRequest,
                      fmt::format(format, std::forward<Arguments>(arguments)...), position}};
}

inline void check_limit(std::size_t value, std::size_t limit, std::string_view quantity,
                        Position position) {
  if (value > limit) {
    throw CompileError{{Reason::kLimitExceeded,
                        fmt::format("{} exceeds the limit of {}", quantity, limit), position}};
  }
}

/// Returns the result of `function`, or the error that it throws.
template <typename Function>
std::variant<std::invoke_result_t<Function>, Error> catch_compile_error(Function function) {
  try {
    return function();
  } catch (CompileError& failure) {
    return std::move(failure.error);
  }
}

}  // namespace firmdb::sql
