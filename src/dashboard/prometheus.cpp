#include "dashboard/prometheus.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "dashboard/metric_help.h"

namespace firmdb::dashboard {
namespace {

using Metric = NodeStatus::Metric;

constexpr std::array<std::string_view, 2> kHistograms{"firmdb_commit_slack_seconds",
                                                      "firmdb_reading_age_seconds"};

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

/// Returns the name and the type of the family that contains the sample `name`.
std::pair<std::string_view, std::string_view> identify_family(std::string_view name) {
  for (const std::string_view histogram : kHistograms) {
    if (name.starts_with(histogram)) {
      return {histogram, "histogram"};
    }
  }
  return {name, name.ends_with("_total") ? "counter" : "gauge"};
}

std::string format_sample(NodeId node, const Metric& metric) {
  std::string labels = fmt::format(R"(site="{}",replica="{}")", node.site, node.replica);
  for (const auto& [name, value] : metric.labels) {
    labels += fmt::format(
        R"(,{}="{}")", name,
        absl::StrReplaceAll(value, {{"\\", R"(\\)"}, {"\"", R"(\")"}, {"\n", R"(\n)"}}));
  }
  return fmt::format("{}{{{}}} {}\n", metric.name, labels, metric.value);
}

}  // namespace

std::string format_prometheus_metrics(const std::vector<launcher::NodeReport>& reports) {
  std::map<std::string, std::string> family_texts;
  for (const launcher::NodeReport& report : reports) {
    for (const Metric& metric : list_node_metrics(report)) {
      const auto [family, type] = identify_family(metric.name);
      std::string& text = family_texts[std::string(family)];
      if (text.empty()) {
        text =
            fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", family, get_metric_help(family), type);
      }
      text += format_sample(report.node, metric);
    }
  }
  std::string document;
  for (const auto& [family, text] : family_texts) {
    document += text;
  }
  return document;
}

}  // namespace firmdb::dashboard
