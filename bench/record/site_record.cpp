#include "bench/record/site_record.h"

#include <algorithm>

namespace firmdb::bench {

std::optional<double> find_metric(const NodeStatus& status, std::string_view name) {
  const auto metric = std::ranges::find(status.metrics, name, &NodeStatus::Metric::name);
  return metric == status.metrics.end() ? std::nullopt : std::optional(metric->value);
}

}  // namespace firmdb::bench
