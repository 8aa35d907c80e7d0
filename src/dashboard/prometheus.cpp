#include "dashboard/prometheus.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <map>
#include <set>

#include "dashboard/metric_help.h"

namespace firmdb::dashboard {
namespace {

using Metric = NodeStatus::Metric;

constexpr std::string_view kBucketSuffix = "_bucket";

std::vector<Metric> list_node_metrics(const launcher::NodeReport& report) {
  const auto* status = std::get_if<NodeStatus>(&report.status);
  if (status == nullptr) {
    return {{.name = "firmdb_node_up", .value = 0}};
  }
  std::vector<Metric> metrics = status->metrics;
  const auto add_gauge = [&](const char* name, auto value) {
    metrics.push_back({.name = name, .value = static_cast<double>(value)});
  };
  add_gauge("firmdb_node_up", 1);
  add_gauge("firmdb_node_is_leader", status->role == "leader");
  add_gauge("firmdb_node_warnings", status->warnings.size());
  add_gauge("firmdb_catalog_version", status->catalog_version);
  add_gauge("firmdb_replication_term", status->term);
  add_gauge("firmdb_replication_applied_index", status->applied_index);
  return metrics;
}

std::string format_sample(const Metric& metric) {
  std::vector<std::string> labels;
  labels.reserve(metric.labels.size());
  for (const auto& [name, value] : metric.labels) {
    labels.push_back(fmt::format(
        R"({}="{}")", name,
        absl::StrReplaceAll(value, {{"\\", R"(\\)"}, {"\"", R"(\")"}, {"\n", R"(\n)"}})));
  }
  return fmt::format("{}{{{}}} {}\n", metric.name, fmt::join(labels, ","), metric.value);
}

}  // namespace

std::string format_samples(const std::vector<Metric>& samples,
                           std::string_view (*get_help)(std::string_view family)) {
  const auto remove_suffix = [](std::string_view name) { return name.substr(0, name.rfind('_')); };
  std::set<std::string_view> histograms;
  for (const Metric& metric : samples) {
    if (metric.name.ends_with(kBucketSuffix)) {
      histograms.insert(remove_suffix(metric.name));
    }
  }
  std::map<std::string_view, std::string> family_texts;
  for (const Metric& metric : samples) {
    const bool is_histogram = histograms.contains(remove_suffix(metric.name));
    const std::string_view family = is_histogram ? remove_suffix(metric.name) : metric.name;
    std::string& text = family_texts[family];
    if (text.empty()) {
      const char* scalar_type = family.ends_with("_total") ? "counter" : "gauge";
      text = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", family, get_help(family),
                         is_histogram ? "histogram" : scalar_type);
    }
    text += format_sample(metric);
  }
  std::string document;
  for (const auto& [family, text] : family_texts) {
    document += text;
  }
  return document;
}

std::string format_prometheus_metrics(const std::vector<launcher::NodeReport>& reports) {
  std::set<SiteId> sharded_sites;
  for (const launcher::NodeReport& report : reports) {
    if (report.node.shard_index > 0) {
      sharded_sites.insert(report.node.site);
    }
  }
  std::vector<Metric> samples;
  for (const launcher::NodeReport& report : reports) {
    for (Metric& metric : list_node_metrics(report)) {
      if (sharded_sites.contains(report.node.site)) {
        metric.labels.insert(metric.labels.begin(),
                             {"shard", fmt::to_string(report.node.shard_index)});
      }
      metric.labels.insert(metric.labels.begin(),
                           {{"site", fmt::to_string(report.node.site)},
                            {"replica", fmt::to_string(report.node.replica)}});
      samples.push_back(std::move(metric));
    }
  }
  return format_samples(samples, get_metric_help);
}

}  // namespace firmdb::dashboard
