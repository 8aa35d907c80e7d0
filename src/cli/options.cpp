#include "cli/options.h"

#include <cstdlib>

#include "config/cluster_config.h"

namespace firmdb::cli {

std::filesystem::path get_default_cluster_file() {
  const char* const variable = secure_getenv("FIRMDB_CLUSTER");
  return variable != nullptr && *variable != '\0' ? variable : kDefaultClusterFile;
}

CLI::Option* add_cluster_option(CLI::App& command, std::filesystem::path& cluster_file) {
  // CLI11's envname() also assigns the options of subcommands that were not invoked, after parsing,
  // which overwrites a variable that two subcommands share.
  cluster_file = get_default_cluster_file();
  return command
      .add_option("-C,--cluster", cluster_file, "The cluster file; overrides $FIRMDB_CLUSTER")
      ->type_name("FILE")
      ->default_str(cluster_file);
}

void add_client_options(CLI::App& command, ClientOptions& options) {
  add_cluster_option(command, options.cluster_file);
  command.add_option("--role", options.role, "The role whose certificate to connect with")
      ->capture_default_str();
}

CLI::Option* add_node_option(CLI::App& command, std::optional<NodeId>& node,
                             const std::string& description) {
  const auto store_node = [&node](const std::string& text) {
    node = config::parse_node(text);
    if (!node) {
      throw CLI::ValidationError(
          "--node", "expected SITE.REPLICA or SITE-SHARD.REPLICA, such as 3.1, not " + text);
    }
  };
  return command.add_option_function<std::string>("--node", store_node, description)
      ->type_name("SITE.REPLICA");
}

}  // namespace firmdb::cli
