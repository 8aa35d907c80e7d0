// `firmdb backup` and `firmdb restore`.
#include <fmt/core.h>

#include "backup/backup.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "session/sql_error.h"

namespace firmdb::cli {
namespace {

struct BackupArguments {
  ClientOptions client;
  std::filesystem::path file;
};

void configure_command(CLI::App& command, decltype(&backup::write_backup) operation,
                       std::string_view summary_verb) {
  const auto arguments = std::make_shared<BackupArguments>();
  command.add_option("FILE", arguments->file, "The backup file")->required();
  add_cluster_option(command, arguments->client.cluster_file);
  command.callback([=] {
    const auto client = session::get_or_throw(Client::connect(arguments->client));
    const backup::BackupSummary summary = operation(*client, arguments->file);
    fmt::print("{} {} definitions and {} rows, as of timestamp {}.\n", summary_verb,
               summary.definition_count, summary.row_count,
               static_cast<std::uint64_t>(summary.timestamp));
  });
}

}  // namespace

void add_backup_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("backup", "Write a snapshot of the catalog and all durable tables");
  command.footer("It takes no locks, so transactions continue. Readings are not included.");
  configure_command(command, backup::write_backup, "Saved");
}

void add_restore_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("restore", "Load a backup into an empty cluster");
  command.footer("It verifies the whole file first. The restored rows fire no rule.");
  configure_command(command, backup::restore_backup, "Restored");
}

}  // namespace firmdb::cli
