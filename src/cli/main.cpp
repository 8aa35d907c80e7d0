#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>

#include "cli/commands.h"

int main(int argc, char** argv) {
  constexpr int kUsageExitCode = 2;
  CLI::App app("FirmDB: a distributed real-time active database", "firmdb");
  app.set_version_flag("--version", "firmdb " FIRMDB_VERSION);
  app.require_subcommand(0, 1);
  for (const auto add_command : firmdb::cli::kCommandFactories) {
    add_command(app);
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  } catch (const std::exception& error) {
    fmt::print(stderr, "firmdb: {}\n", error.what());
    return EXIT_FAILURE;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return kUsageExitCode;
  }
  return EXIT_SUCCESS;
}
