// Runs programs for tests.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "firmdb/types.h"

namespace firmdb::test_support {

/// Long enough for a sanitizer build on two busy cores.
inline constexpr Duration kTestTimeout = std::chrono::seconds(90);

/// Calls `condition` until it returns true. Returns false after `timeout`.
[[nodiscard]] bool wait_until(const std::function<bool()>& condition,
                              Duration timeout = kTestTimeout);

struct CommandResult {
  /// -1 if a signal ended the program or it ran longer than kTestTimeout.
  int exit_code = -1;
  /// Standard output and standard error.
  std::string output;
};

std::filesystem::path get_firmdb_program();
CommandResult run_firmdb(std::vector<std::string> arguments);
CommandResult run_program(const std::filesystem::path& executable,
                          std::vector<std::string> arguments);

}  // namespace firmdb::test_support
