#include "cli/options.h"

#include "config/cluster_config.h"

namespace firmdb::cli {

CLI::Option* add_cluster_option(CLI::App& command, std::filesystem::path& cluster_file) {
  cluster_file = kDefaultClusterFile;
  return command.add_option("-C,--cluster", cluster_file, "The cluster file")
      ->type_name("FILE")
      ->default_str(cluster_file)
      ->envname("FIRMDB_CLUSTER");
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
      throw CLI::ValidationError("--node", "expected SITE.REPLICA, such as 3.1, not " + text);
    }
  };
  return command.add_option_function<std::string>("--node", store_node, description)
      ->type_name("SITE.REPLICA");
}

}  // namespace firmdb::cli
