#include "bench/report/time_report.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "bench/report/report_values.h"
#include "bench/score/criteria.h"
#include "config/cluster_config.h"

namespace firmdb::bench {
namespace {

struct Measure {
  const char* name;
  std::string_view metric;
  std::string_view label;
  /// A share of the time, and not a count for each second.
  bool is_share = true;
};

/// The first kPartitionCount sum to the thread's whole time.
constexpr std::size_t kPartitionCount = 3;
constexpr auto kMeasures = std::to_array<Measure>({
    {"computing", "firmdb_loop_computing_seconds_total", "computing and receiving"},
    {"sending", "firmdb_loop_sending_seconds_total", "sending"},
    {"waiting", "firmdb_loop_waiting_seconds_total", "waiting for a message or timer"},
    {"busy", "firmdb_loop_cpu_seconds_total", "of all that: on a CPU"},
    {"cpu_wait", "firmdb_loop_cpu_wait_seconds_total", "of all that: queued for a CPU"},
    {"stalled", "firmdb_loop_late_seconds_total", "of all that: stalled or woken late"},
    {"disk", "firmdb_storage_log_sync_seconds_total", "beside it: a log write in flight"},
    {"cores", "process_cpu_seconds_total", "CPU time of all threads"},
    {"datagrams_per_s", "firmdb_transport_datagrams_sent_total", "datagrams/s", false},
    {"retransmissions_per_s", "firmdb_transport_retransmissions_total", "retransmissions/s", false},
    {"relayed_per_s", "firmdb_relayed_messages_total", "relayed messages/s", false},
    {"elections_per_s", "firmdb_leaderships_total", "elections won/s", false},
});
constexpr std::size_t kLastSiteCount = 3;

/// null if the node did not answer or was restarted.
Json describe_node_time(NodeId id, const NodeRecord& node) {
  if (!node.peak_start_status || !node.peak_end_status) {
    return {};
  }
  std::vector<double> increases;
  increases.reserve(kMeasures.size());
  for (const Measure& measure : kMeasures) {
    increases.push_back(find_metric(*node.peak_end_status, measure.metric).value_or(0) -
                        find_metric(*node.peak_start_status, measure.metric).value_or(0));
  }
  const double seconds = std::reduce(increases.begin(), increases.begin() + kPartitionCount);
  if (seconds <= 0 || std::ranges::min(increases) < 0) {
    return {};
  }
  Json report{{"node", config::format_node(id)},
              {"site", id.site},
              {"is_leader", node.peak_end_status->role == "leader"}};
  for (std::size_t index = 0; index < kMeasures.size(); ++index) {
    report[kMeasures[index].name] = increases[index] / seconds;
  }
  // The thread never blocks while it computes or sends, so it was stalled if it had no CPU then.
  const auto get_share = [&](const char* name) { return report[name].get<double>(); };
  report["stalled"] =
      get_share("stalled") + std::max(0.0, 1 - get_share("waiting") - get_share("busy"));
  return report;
}

/// Percentiles of `field` over `entries`, which is not empty, and the `id_field` of the last.
Json describe_spread(std::vector<Json> entries, const char* field, const char* id_field) {
  // JSON orders numbers before strings, so "inf" is the largest.
  absl::c_sort(entries,
               [&](const Json& left, const Json& right) { return left[field] < right[field]; });
  const auto get_percentile = [&](std::size_t percent) {
    return entries[(((entries.size() * percent) + 99) / 100) - 1][field];
  };
  return {{"p50", get_percentile(50)},
          {"p90", get_percentile(90)},
          {"max", entries.back()[field]},
          {"last", entries.back()[id_field]}};
}

Json describe_group(const std::vector<Json>& nodes) {
  Json group;
  for (const Measure& measure : kMeasures) {
    if (!nodes.empty()) {
      group[measure.name] = describe_spread(nodes, measure.name, "node");
    }
  }
  return group;
}

/// The first cause that the measurements of the site's nodes show.
std::string explain_site(const Workload& workload, SiteId site, const std::vector<Json>& nodes) {
  constexpr double kSaturatedShare = 0.8;
  constexpr double kMinStalledShare = 0.02;
  for (const Fault& fault : workload.faults) {
    if (fault.kind != FaultKind::kStalls && fault.has_site(site)) {
      return fmt::format("a fault: {} at {} ms",
                         kFaultKindNames[static_cast<std::size_t>(fault.kind)],
                         to_milliseconds(fault.start));
    }
  }
  const auto find_largest = [&](const char* field) {
    double largest = 0;
    for (const Json& node : nodes) {
      largest = std::max(largest, node["site"] == site ? node[field].get<double>() : 0);
    }
    return largest;
  };
  const auto get_median = [&](const char* field) {
    return describe_spread(nodes, field, "node")["p50"].get<double>();
  };
  if (std::ranges::count(nodes, Json(site), [](const Json& node) { return node["site"]; }) <
      static_cast<std::ptrdiff_t>(workload.cluster.get_node_count(site))) {
    return "a fault: a node was restarted or did not answer";
  }
  const double busy = find_largest("busy");
  if (busy > kSaturatedShare) {
    return fmt::format("more work: a thread was busy {:.0f}% of the time", 100 * busy);
  }
  const double stalled = find_largest("stalled");
  if (stalled > std::max(kMinStalledShare, 2 * get_median("stalled"))) {
    return fmt::format("a slower machine: stalled {:.0f}% of the time", 100 * stalled);
  }
  const double disk = find_largest("disk");
  if (disk > std::max(kSaturatedShare, 2 * get_median("disk"))) {
    return fmt::format("a slower disk: writing {:.0f}% of the time", 100 * disk);
  }
  return fmt::format(
      "waiting for others: its threads were busy at most {:.0f}% and stalled {:.0f}%", 100 * busy,
      100 * stalled);
}

std::string format_spread(const Json& spread, int precision, double scale) {
  if (spread.is_null()) {
    return fmt::format("{:>33}", "");
  }
  const Json& last = spread["last"];
  return fmt::format("{:>9}{:>8}{:>8} {:<7}", format_number(spread["p50"], precision, scale),
                     format_number(spread["p90"], precision, scale),
                     format_number(spread["max"], precision, scale),
                     "(" + (last.is_string() ? last.get<std::string>() : last.dump()) + ")");
}

}  // namespace

Json describe_time(const Workload& workload, const RunRecord& record,
                   const std::vector<OriginScore>& origins) {
  std::vector<Json> nodes;
  for (const SiteRecord& site : record) {
    for (std::size_t index = 0; index < site.nodes.size(); ++index) {
      Json node =
          describe_node_time(workload.cluster.get_node(site.site, index), site.nodes[index]);
      if (!node.is_null()) {
        nodes.push_back(std::move(node));
      }
    }
  }
  if (nodes.empty()) {
    return {};
  }
  std::vector<Json> leaders;
  std::vector<Json> followers;
  absl::c_partition_copy(nodes, std::back_inserter(leaders), std::back_inserter(followers),
                         [](const Json& node) { return node["is_leader"] == true; });
  std::vector<Json> sites;
  for (std::size_t site = 0; site < origins.size(); ++site) {
    if (const OriginScore& origin = origins[site]; origin.latency.count > 0) {
      const Json latency = describe_percentiles(origin.latency);
      sites.push_back({{"site", site},
                       {"offered", origin.latency.count},
                       {"misses", origin.miss_count},
                       {"p50_ms", latency["p50"]},
                       {"p99_ms", latency["p99"]},
                       {"cause", explain_site(workload, static_cast<SiteId>(site), nodes)}});
    }
  }
  absl::c_sort(sites, [](const Json& left, const Json& right) {
    return left["misses"] != right["misses"] ? left["misses"] > right["misses"]
                                             : left["p99_ms"] > right["p99_ms"];
  });
  const Interval peak = find_peak(workload);
  return {{"start_ms", to_milliseconds(peak.begin)},
          {"end_ms", to_milliseconds(peak.end)},
          {"leaders", describe_group(leaders)},
          {"followers", describe_group(followers)},
          {"site_p50_ms", sites.empty() ? Json() : describe_spread(sites, "p50_ms", "site")},
          {"site_p99_ms", sites.empty() ? Json() : describe_spread(sites, "p99_ms", "site")},
          {"sites", sites},
          {"nodes", nodes}};
}

std::string format_time(const Json& time) {
  if (time.is_null()) {
    return {};
  }
  const std::string title =
      fmt::format("Each node's thread, {} to {} ms", format_number(time["start_ms"]),
                  format_number(time["end_ms"]));
  std::string text =
      fmt::format("\n{:<42}{:<33}Followers\n{:<39}{:>9}{:>8}{:>8}{:>17}{:>8}{:>8}\n", title,
                  "Leaders", "", "median", "90%", "last", "median", "90%", "last");
  for (const Measure& measure : kMeasures) {
    text +=
        fmt::format("  {:<37}", fmt::format("{}{}", measure.label, measure.is_share ? ", %" : ""));
    for (const char* const group : {"leaders", "followers"}) {
      text += format_spread(time[group].is_null() ? Json() : time[group][measure.name], 1,
                            measure.is_share ? 100 : 1);
    }
    text += '\n';
  }
  text += fmt::format("  {:<37}{}\n  {:<37}{}\n", "a site's top class, p50 in ms",
                      format_spread(time["site_p50_ms"], 1, 1), "a site's top class, p99 in ms",
                      format_spread(time["site_p99_ms"], 1, 1));
  for (std::size_t index = 0; index < std::min(kLastSiteCount, time["sites"].size()); ++index) {
    const Json& site = time["sites"][index];
    text += fmt::format("  Last: site {} missed {} of {}, p99 {} ms; {}\n", site["site"].dump(),
                        site["misses"].dump(), site["offered"].dump(),
                        format_number(site["p99_ms"], 1), site["cause"].get<std::string>());
  }
  return text;
}

}  // namespace firmdb::bench
