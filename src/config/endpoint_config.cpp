#include "config/endpoint_config.h"

#include <fmt/format.h>

namespace firmdb::config {
namespace {

net::Address to_net_address(const Address& address) { return {address.host, address.port}; }

std::shared_ptr<net::LinkEmulation> open_emulation(const ClusterConfig& config) {
  if (!config.network) {
    return nullptr;
  }
  const std::filesystem::path file = config.get_emulation_file();
  if (!std::filesystem::exists(file)) {
    throw ConfigError(fmt::format(
        "{} does not exist; a cluster file with [network] needs `firmdb up` to be running",
        file.string()));
  }
  return net::LinkEmulation::open_file(file);
}

}  // namespace

net::Directory make_directory(const ClusterConfig& config) {
  net::Directory directory;
  for (const NodeId node : config.list_nodes()) {
    directory.push_back({node, to_net_address(config.get_replica(node).address)});
  }
  return directory;
}

net::EndpointOptions make_node_endpoint_options(const ClusterConfig& config, NodeId node) {
  const ReplicaConfig& replica = config.get_replica(node);
  return {.credentials = net::load_node_credentials(config.credentials_directory, node),
          .node = node,
          .listen_address = to_net_address(replica.address),
          .directory = make_directory(config),
          .location = replica.location,
          .emulation = open_emulation(config)};
}

net::EndpointOptions make_client_endpoint_options(const ClusterConfig& config,
                                                  std::string_view role, SiteId location) {
  return {.credentials = net::load_role_credentials(config.credentials_directory, role),
          .directory = make_directory(config),
          .location = location,
          .emulation = open_emulation(config)};
}

}  // namespace firmdb::config
