// Derives the options of a net::Endpoint from the cluster file.
#pragma once

#include <string_view>

#include "config/cluster_config.h"
#include "net/endpoint_options.h"

namespace firmdb::config {

net::Directory make_directory(const ClusterConfig& config);

/// These load the credentials and open the emulation control file. They throw std::runtime_error.
net::EndpointOptions make_node_endpoint_options(const ClusterConfig& config, NodeId node);
net::EndpointOptions make_client_endpoint_options(const ClusterConfig& config,
                                                  std::string_view role, SiteId location);

}  // namespace firmdb::config
