#include "bench/report/server_report.h"

#include <algorithm>

#include "config/cluster_config.h"

namespace firmdb::bench {
namespace {

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// Sums each node's last sample at or before `time`.
UsageSample sum_usage(const RunRecord& record, Duration time) {
  UsageSample total{.time = time};
  for (const SiteRecord& site : record) {
    for (const NodeRecord& node : site.nodes) {
      const auto next = std::ranges::upper_bound(node.samples, time, {}, &UsageSample::time);
      if (next != node.samples.begin()) {
        total.resident_bytes += next[-1].resident_bytes;
        total.cpu_time += next[-1].cpu_time;
        total.written_bytes += next[-1].written_bytes;
      }
    }
  }
  return total;
}

Json describe_metrics(const NodeStatus& status) {
  Json metrics = Json::array();
  for (const NodeStatus::Metric& metric : status.metrics) {
    Json entry{{"name", metric.name}, {"value", metric.value}};
    for (const auto& [name, value] : metric.labels) {
      entry["labels"][name] = value;
    }
    metrics.push_back(std::move(entry));
  }
  return metrics;
}

Json describe_node(NodeId id, const NodeRecord& node) {
  std::uint64_t peak_resident_bytes = 0;
  double peak_cores = 0;
  for (std::size_t index = 0; index < node.samples.size(); ++index) {
    const UsageSample& sample = node.samples[index];
    peak_resident_bytes = std::max(peak_resident_bytes, sample.resident_bytes);
    if (index > 0) {
      const UsageSample& previous = node.samples[index - 1];
      peak_cores = std::max(peak_cores, to_seconds(sample.cpu_time - previous.cpu_time) /
                                            to_seconds(sample.time - previous.time));
    }
  }
  const Duration cpu_time =
      node.samples.empty() ? Duration{} : node.samples.back().cpu_time - node.samples[0].cpu_time;
  Json report{{"node", config::format_node(id)},
              {"cpu_s", to_seconds(cpu_time)},
              {"peak_cores", peak_cores},
              {"peak_resident_bytes", peak_resident_bytes},
              {"disk_bytes", node.disk_bytes},
              {"role", node.final_status ? node.final_status->role : "unreachable"}};
  if (node.final_status) {
    report["term"] = node.final_status->term;
    report["warnings"] = node.final_status->warnings;
    report["metrics"] = describe_metrics(*node.final_status);
  }
  return report;
}

/// A restart resets a node's counter, so the elections that it won before are not counted.
std::uint64_t count_leader_changes(const SiteRecord& site) {
  const auto get_count = [](const std::optional<NodeStatus>& status) {
    return static_cast<std::uint64_t>(
        status ? find_metric(*status, "firmdb_leaderships_total").value_or(0) : 0);
  };
  std::uint64_t change_count = 0;
  for (const NodeRecord& node : site.nodes) {
    const std::uint64_t initial_count = get_count(node.initial_status);
    const std::uint64_t final_count = get_count(node.final_status);
    change_count += final_count >= initial_count ? final_count - initial_count : final_count;
  }
  return change_count;
}

Json describe_timeline(const RunRecord& record) {
  Json timeline = Json::array();
  if (record.front().nodes.empty()) {
    return timeline;
  }
  for (const UsageSample& sample : record.front().nodes.front().samples) {
    const UsageSample total = sum_usage(record, sample.time);
    timeline.push_back({{"time_s", to_seconds(total.time)},
                        {"resident_bytes", total.resident_bytes},
                        {"cpu_s", to_seconds(total.cpu_time)},
                        {"written_bytes", total.written_bytes}});
  }
  return timeline;
}

}  // namespace

Json describe_servers(const Workload& workload, const RunRecord& record,
                      std::uint64_t committed_action_count) {
  const UsageSample first = sum_usage(record, Duration{});
  const UsageSample last = sum_usage(record, workload.duration);
  const double cpu_s = to_seconds(last.cpu_time - first.cpu_time);
  Json nodes = Json::array();
  Json leader_changes = Json::array();
  std::uint64_t disk_bytes = 0;
  for (const SiteRecord& site : record) {
    leader_changes.push_back(count_leader_changes(site));
    for (std::size_t index = 0; index < site.nodes.size(); ++index) {
      nodes.push_back(
          describe_node(workload.cluster.get_node(site.site, index), site.nodes[index]));
      disk_bytes += site.nodes[index].disk_bytes;
    }
  }
  return {
      {"cpu_s", cpu_s},
      {"mean_cores", cpu_s / to_seconds(workload.duration)},
      {"cpu_us_per_action", committed_action_count == 0
                                ? Json()
                                : Json(cpu_s * 1e6 / static_cast<double>(committed_action_count))},
      {"written_bytes", std::max(last.written_bytes, first.written_bytes) - first.written_bytes},
      {"disk_bytes", disk_bytes},
      {"leader_changes_by_site", std::move(leader_changes)},
      {"timeline", describe_timeline(record)},
      {"nodes", std::move(nodes)}};
}

std::optional<double> get_memory_growth_ratio(const Workload& workload, const RunRecord& record) {
  const std::uint64_t earlier_bytes = sum_usage(record, workload.duration * 2 / 3).resident_bytes;
  if (earlier_bytes == 0) {
    return std::nullopt;
  }
  return static_cast<double>(sum_usage(record, workload.duration).resident_bytes) /
         static_cast<double>(earlier_bytes);
}

}  // namespace firmdb::bench
