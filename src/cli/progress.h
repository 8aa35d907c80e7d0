// Progress messages of a long command, which also reach a pipe at once.
#pragma once

#include <fmt/format.h>

#include <cstdio>

namespace firmdb::cli {

template <typename... Arguments>
void print_progress(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  fmt::print(format, std::forward<Arguments>(arguments)...);
  std::fflush(stdout);
}

}  // namespace firmdb::cli
