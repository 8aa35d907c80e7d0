#pragma once

#include <string>
#include <vector>

#include "launcher/status_probe.h"

namespace firmdb::dashboard {

/// Returns every node's metrics in the Prometheus text format 0.0.4, labeled by site and replica.
/// A node that did not answer has only firmdb_node_up.
std::string format_prometheus_metrics(const std::vector<launcher::NodeReport>& reports);

}  // namespace firmdb::dashboard
