#pragma once

#include "config/cluster_config.h"

namespace firmdb::launcher {

/// Creates the authority and the certificates of every node and of the role admin, except those
/// that exist. Throws std::runtime_error.
void create_cluster_credentials(const config::ClusterConfig& config);

}  // namespace firmdb::launcher
