// `firmdb catalog move`.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "config/cluster_config.h"
#include "firmdb/blocking.h"
#include "session/sql_error.h"

namespace firmdb::cli {
namespace {

/// The home site of `options` is the target, so connecting shows that it has a leader.
void move_catalog(const ClientOptions& options) {
  const SiteId site = options.home_site;
  const auto client = session::get_or_throw(Client::connect(options));
  Future<Result<DefinitionResult>> future;
  client->move_catalog(site, future.get_callback());
  const DefinitionResult result = session::get_or_throw(future.wait_for_result());
  for (const std::string& warning : result.warnings) {
    fmt::print(stderr, "Warning: {}.\n", warning);
  }
  if (client->get_catalog_version() < result.catalog_version) {
    throw std::runtime_error(fmt::format(
        "the move is committed, but DDL waits until site {} has received catalog version {}: "
        "repair its links, and repeat this",
        site, result.catalog_version));
  }
  fmt::print("Site {} orders the catalog.\n", site);
  const Topology topology = derive_topology(config::load_cluster_config(options.cluster_file));
  const ShardTopology& shard = topology[get_first_shard(site)];
  if (const ReplicaSet replicas = shard.get_replicas();
      2 * shard.count_colocated(replicas) >= replicas.size()) {
    fmt::print(stderr,
               "Warning: DDL stops with the loss of one center, which has at least half of the "
               "replicas of site {}.\n",
               site);
  }
}

}  // namespace

void add_catalog_command(CLI::App& app) {
  const auto options = std::make_shared<ClientOptions>();
  CLI::App& command = *app.add_subcommand("catalog", "Choose the site that orders DDL")
                           ->require_subcommand(1)
                           ->add_subcommand("move", "Make another site order DDL");
  command.footer("Both sites must have a leader. Repeat an interrupted command.");
  add_client_options(command, *options);
  command.add_option("SITE", options->home_site, "The site that is to order DDL")->required();
  command.callback([options] { move_catalog(*options); });
}

}  // namespace firmdb::cli
