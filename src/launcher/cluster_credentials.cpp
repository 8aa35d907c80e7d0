#include "launcher/cluster_credentials.h"

#include "net/credentials.h"
#include "program/catalog.h"

namespace firmdb::launcher {

void create_cluster_credentials(const config::ClusterConfig& config) {
  net::create_authority(config.credentials_directory);
  net::issue_role_certificate(config.credentials_directory, program::kAdministratorRole);
  for (const NodeId node : config.list_nodes()) {
    net::issue_node_certificate(config.credentials_directory, node);
  }
}

}  // namespace firmdb::launcher
