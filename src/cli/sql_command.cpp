// `firmdb sql`: runs SQL from arguments, files, the standard input or a prompt.
#include <unistd.h>

#include <fstream>
#include <iostream>

#include "cli/commands.h"
#include "cli/options.h"
#include "session/shell.h"

namespace firmdb::cli {
namespace {

struct SqlSource {
  bool is_file = false;
  /// SQL text or a path.
  std::string value;
};

struct SqlArguments {
  ClientOptions client;
  /// In command-line order.
  std::vector<SqlSource> sources;
  bool is_csv = false;
};

bool run_source(session::Shell& shell, const SqlSource& source) {
  if (!source.is_file) {
    return shell.run_command(source.value);
  }
  if (source.value == "-") {
    return shell.run_script(std::cin, "stdin");
  }
  std::ifstream file(source.value, std::ios::binary);
  if (!file) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + source.value);
  }
  return shell.run_script(file, source.value);
}

void run_sql_command(SqlArguments& arguments) {
  std::ios::sync_with_stdio(false);
  const auto client = session::get_or_throw(Client::connect(arguments.client));
  session::Shell shell(
      *client, {std::cin, std::cout, std::cerr},
      arguments.is_csv ? session::OutputFormat::kCsv : session::OutputFormat::kTable);
  if (arguments.sources.empty() && isatty(STDIN_FILENO) != 0) {
    std::cout << "End a statement with a semicolon. \\? lists the commands.\n";
    shell.run_interactively();
  } else if (arguments.sources.empty()) {
    arguments.sources.push_back({true, "-"});
  }
  const auto run = [&](const SqlSource& source) { return run_source(shell, source); };
  if (!std::ranges::all_of(arguments.sources, run) || !shell.finish_input()) {
    throw CLI::RuntimeError(EXIT_FAILURE);
  }
  if (!std::cout.flush()) {
    throw std::runtime_error("writing to the standard output failed");
  }
}

}  // namespace

void add_sql_command(CLI::App& app) {
  const auto arguments = std::make_shared<SqlArguments>();
  CLI::App& command = *app.add_subcommand("sql", "Run SQL");
  command.footer(
      "Without -c and -f, reads the standard input. Stops at the first error, with exit code 1.");
  add_client_options(command, arguments->client);
  command.add_option("--site", arguments->client.home_site, "The home site of the transactions")
      ->capture_default_str();
  const auto add_source_option = [&](const char* names, bool is_file, const char* description) {
    const auto store = [=](const std::string& value) {
      arguments->sources.push_back({is_file, value});
    };
    return command.add_option_function<std::string>(names, store, description)->trigger_on_parse();
  };
  add_source_option("-c,--command", false, "Run this text; may be repeated")->type_name("SQL");
  add_source_option("-f,--file", true, "Run this file; may be repeated")
      ->check([](const std::string& path) { return path == "-" ? "" : CLI::ExistingFile(path); })
      ->type_name("FILE");
  command.add_flag("--csv", arguments->is_csv, "Print rows as CSV, and no command tags");
  command.callback([arguments] { run_sql_command(*arguments); });
}

}  // namespace firmdb::cli
