#include "tests/support/command.h"

#include <thread>

#include "launcher/child_process.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::test_support {

bool wait_until(const std::function<bool()>& condition, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

std::filesystem::path get_firmdb_program() { return FIRMDB_PROGRAM; }

CommandResult run_firmdb(std::vector<std::string> arguments) {
  return run_program(get_firmdb_program(), std::move(arguments));
}

CommandResult run_program(const std::filesystem::path& executable,
                          std::vector<std::string> arguments) {
  const TemporaryDirectory directory;
  const std::filesystem::path output_file = directory.get_path() / "output";
  launcher::ChildProcess process({executable, std::move(arguments), output_file});
  const bool has_exited = process.wait_for_exit(std::chrono::steady_clock::now() + kTestTimeout);
  return {has_exited ? process.get_exit_code().value_or(-1) : -1, read_file(output_file)};
}

}  // namespace firmdb::test_support
