// `firmdb site recover`.
#include <fmt/format.h>

#include <cstdio>
#include <thread>

#include "backup/backup.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "config/cluster_config.h"
#include "firmdb/blocking.h"
#include "recovery/backup_source.h"
#include "recovery/replica_source.h"
#include "recovery/site_recovery.h"
#include "session/sql_error.h"

namespace firmdb::cli {
namespace {

struct RecoverArguments {
  ClientOptions client{.connect_timeout = Duration::zero()};
  recovery::RecoveryOptions options;
  /// The kind of source, and then its paths.
  std::vector<std::string> source;
  bool accepts_loss = false;
};

class ClientEnvironment final : public recovery::Environment {
 public:
  explicit ClientEnvironment(const ClientOptions& options)
      : options_(options), client_(session::get_or_throw(Client::connect(options))) {}

  std::vector<Result<Bytes>> run_calls(std::vector<Call> calls) override {
    return backup::run_recovery_steps(*client_, std::move(calls));
  }
  Result<CatalogSnapshot> fetch_catalog(SiteId site) override {
    if (site == options_.home_site) {
      return BlockingClient(*client_).fetch_catalog();
    }
    ClientOptions options = options_;
    options.home_site = site;
    const auto client = session::get_or_throw(Client::connect(options));
    return BlockingClient(*client).fetch_catalog();
  }
  void sleep_for(Duration duration) override { std::this_thread::sleep_for(duration); }
  void print_progress(std::string_view line) override { fmt::print(stderr, "{}\n", line); }

 private:
  ClientOptions options_;
  std::unique_ptr<Client> client_;
};

std::unique_ptr<recovery::RowSource> open_source(const std::vector<std::string>& arguments,
                                                 const std::string& cluster_name) {
  const std::string& kind = arguments.front();
  const std::span paths = std::span(arguments).subspan(1);
  if (kind == "empty" && paths.empty()) {
    return std::make_unique<recovery::RowSource>();
  }
  if (kind == "backup" && paths.size() == 1) {
    return recovery::open_backup(paths.front());
  }
  if (kind != "replica" || paths.empty()) {
    throw CLI::ValidationError("--from",
                               "expected `replica DIRECTORY...`, `backup FILE` or `empty`");
  }
  auto source = std::make_unique<recovery::ReplicaSource>();
  for (const std::string& path : paths) {
    source->add_directory(path, cluster_name);
  }
  return source;
}

void run_recover_command(RecoverArguments& arguments) {
  recovery::RecoveryOptions& options = arguments.options;
  const auto cluster = config::load_cluster_config(arguments.client.cluster_file);
  const std::unique_ptr<recovery::RowSource> source = open_source(arguments.source, cluster.name);
  options.shards = cluster.list_shards();
  options.cluster_name = cluster.name;
  options.on_report = [](const recovery::LossReport& report) {
    fmt::print("{}", format_report(report));
    if (std::fflush(stdout) != 0) {
      throw std::system_error(errno, std::generic_category(), "write the report");
    }
  };
  const bool lacks_consent = !options.is_dry_run && !arguments.accepts_loss;
  options.is_dry_run |= lacks_consent;
  ClientEnvironment environment(arguments.client);
  recover_sites(environment, options, *source);
  if (lacks_consent) {
    throw std::runtime_error(
        "nothing was changed: no source can prove that it has the site's last commits, so add "
        "--accept-loss");
  }
}

void add_recover_command(CLI::App& parent) {
  const auto arguments = std::make_shared<RecoverArguments>();
  CLI::App& command = *parent.add_subcommand(
      "recover", "Replace a site that is lost for good, in the running cluster");
  command.footer(
      "First start all nodes of the site on empty directories. The report of the lost commits "
      "goes\n"
      "to standard output. Repeat an interrupted command to continue it.");
  add_client_options(command, arguments->client);
  command.add_option("SITE", arguments->options.lost_sites, "Every site that is lost")->required();
  command
      .add_option("--from", arguments->source,
                  "`replica DIRECTORY...` with a stopped replica of each shard, `backup FILE` or "
                  "`empty`")
      ->type_name("SOURCE")
      ->required();
  command.add_flag("--dry-run", arguments->options.is_dry_run, "Only report what would be lost");
  command.add_flag("--accept-loss", arguments->accepts_loss,
                   "Give up the commits that the source lacks");
  command.add_flag("--force-minority", arguments->options.allows_minority,
                   "Proceed although at most half of the sites are left");
  command.callback([arguments] { run_recover_command(*arguments); });
}

}  // namespace

void add_site_command(CLI::App& app) {
  add_recover_command(*app.add_subcommand("site", "Recover a lost site")->require_subcommand(1));
}

}  // namespace firmdb::cli
