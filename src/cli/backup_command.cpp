// `firmdb backup` and `firmdb restore`.
#include <fmt/core.h>

#include "backup/backup.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "config/cluster_config.h"
#include "session/sql_error.h"

namespace firmdb::cli {
namespace {

/// A site compiles up to program::kMaxSchemaBytes for one request of a restore.
constexpr Duration kRestoreRequestTimeout = std::chrono::seconds(60);

struct BackupArguments {
  ClientOptions client;
  std::filesystem::path file;
  std::set<SiteId> skipped_sites;
};

std::shared_ptr<BackupArguments> add_common_options(CLI::App& command) {
  auto arguments = std::make_shared<BackupArguments>();
  command.add_option("FILE", arguments->file, "The backup file")->required();
  add_cluster_option(command, arguments->client.cluster_file);
  return arguments;
}

void print_summary(std::string_view verb, const backup::BackupSummary& summary) {
  for (const std::string& warning : summary.warnings) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
  fmt::print("{} {} definitions and {} rows, as of timestamp {}.\n", verb, summary.definition_count,
             summary.row_count, static_cast<std::uint64_t>(summary.timestamp));
}

void run_backup(BackupArguments& arguments) {
  const std::set<SiteId>& skipped_sites = arguments.skipped_sites;
  const std::size_t site_count =
      config::load_cluster_config(arguments.client.cluster_file).sites.size();
  if (!skipped_sites.empty() && *skipped_sites.rbegin() >= site_count) {
    throw std::runtime_error(fmt::format("--skip-site: the sites are 0 to {}", site_count - 1));
  }
  if (skipped_sites.size() == site_count) {
    throw std::runtime_error("--skip-site names every site");
  }
  while (skipped_sites.contains(arguments.client.home_site)) {
    ++arguments.client.home_site;
  }
  const auto client = session::get_or_throw(Client::connect(arguments.client));
  print_summary("Saved", backup::write_backup(*client, arguments.file, skipped_sites));
}

}  // namespace

void add_backup_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("backup", "Write a snapshot of the catalog and all durable tables");
  command.footer("It takes no locks, so transactions continue. Readings are not included.");
  const auto arguments = add_common_options(command);
  command
      .add_option("--skip-site", arguments->skipped_sites,
                  "Omit a site that is lost for good. Repeatable; FILE must be new")
      ->allow_extra_args(false);
  command.callback([=] { run_backup(*arguments); });
}

void add_restore_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("restore", "Load a backup into an empty cluster");
  command.footer("It verifies the whole file first. The restored rows fire no rule.");
  const auto arguments = add_common_options(command);
  arguments->client.request_timeout = kRestoreRequestTimeout;
  command.callback([=] {
    const auto client = session::get_or_throw(Client::connect(arguments->client));
    print_summary("Restored", backup::restore_backup(*client, arguments->file));
  });
}

}  // namespace firmdb::cli
