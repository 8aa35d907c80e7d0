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
  std::vector<std::string> skipped_shard_names;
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

std::set<ShardId> list_skipped_shards(const BackupArguments& arguments,
                                      const config::ClusterConfig& cluster) {
  const std::vector<ShardId> shards = cluster.list_shards();
  if (!arguments.skipped_sites.empty() &&
      *arguments.skipped_sites.rbegin() >= cluster.sites.size()) {
    throw std::runtime_error(
        fmt::format("--skip-site: the sites are 0 to {}", cluster.sites.size() - 1));
  }
  std::set<ShardId> skipped_shards;
  std::ranges::copy_if(
      shards, std::inserter(skipped_shards, skipped_shards.end()),
      [&](ShardId shard) { return arguments.skipped_sites.contains(get_site(shard)); });
  for (const std::string& name : arguments.skipped_shard_names) {
    // A number alone could mean the whole site.
    const auto shard = std::ranges::find(shards, name, [](ShardId each) {
      return fmt::format("{}-{}", get_site(each), get_shard_index(each));
    });
    if (shard == shards.end()) {
      throw std::runtime_error(fmt::format(
          "--skip-shard: the cluster has no shard {}; expected SITE-INDEX, such as 3-0", name));
    }
    skipped_shards.insert(*shard);
  }
  if (skipped_shards.size() == shards.size()) {
    throw std::runtime_error("--skip-site and --skip-shard name every shard");
  }
  return skipped_shards;
}

void run_backup(BackupArguments& arguments) {
  const auto cluster = config::load_cluster_config(arguments.client.cluster_file);
  const std::set<ShardId> skipped_shards = list_skipped_shards(arguments, cluster);
  // The home supplies the catalog, so prefer a site without a skipped shard.
  const auto get_rank = [&](ShardId shard) {
    return std::pair(skipped_shards.contains(shard),
                     std::ranges::count(skipped_shards, get_site(shard), get_site));
  };
  arguments.client.home_site = get_site(std::ranges::min(cluster.list_shards(), {}, get_rank));
  const auto client = session::get_or_throw(Client::connect(arguments.client));
  print_summary("Saved",
                backup::write_backup(*client, arguments.file, skipped_shards, cluster.name));
}

}  // namespace

void add_backup_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("backup", "Write a snapshot of the catalog and all durable tables");
  command.footer("It takes no locks, so transactions continue. It has each sensor's last sample.");
  const auto arguments = add_common_options(command);
  command
      .add_option("--skip-site", arguments->skipped_sites,
                  "Omit a site that is lost for good. Repeatable; FILE must be new")
      ->allow_extra_args(false);
  command
      .add_option("--skip-shard", arguments->skipped_shard_names,
                  "The same for one shard, such as 3-0 or 3-2")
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
