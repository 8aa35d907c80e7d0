#pragma once

#include <string>
#include <vector>

#include "launcher/status_probe.h"

namespace firmdb::dashboard {

inline constexpr std::string_view kPrometheusContentType =
    "text/plain; version=0.0.4; charset=utf-8";

/// Returns `samples` in the Prometheus text format 0.0.4. A family with `_bucket` samples is a
/// histogram, one whose name ends with `_total` a counter, and any other a gauge.
std::string format_samples(const std::vector<NodeStatus::Metric>& samples,
                           std::string_view (*get_help)(std::string_view family));
/// Returns every node's metrics in that format, labeled by site and replica.
/// A node that did not answer has only firmdb_node_up.
std::string format_prometheus_metrics(const std::vector<launcher::NodeReport>& reports);

}  // namespace firmdb::dashboard
