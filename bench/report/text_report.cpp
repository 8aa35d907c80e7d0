#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "bench/report/limit_report.h"
#include "bench/report/report_values.h"
#include "bench/report/time_report.h"

namespace firmdb::bench {
namespace {

constexpr double kMebibytesPerByte = 1.0 / (1U << 20U);

std::string get_text(const Json& text) { return text.get<std::string>(); }

/// Lists the entries of an object or array that are not 0.
std::string format_counts(const Json& counts) {
  std::vector<std::string> entries;
  for (const auto& [key, count] : counts.items()) {
    if (count != 0) {
      entries.push_back(fmt::format("{}: {}", key, count.dump()));
    }
  }
  return entries.empty() ? "none" : fmt::to_string(fmt::join(entries, ", "));
}

std::string format_work(const Json& run) {
  std::vector<Json> rows = run["classes"];
  rows.push_back(run["checks"]);
  rows.push_back(run["background"]);
  const auto format_result = [](std::string_view name, std::string_view text) {
    return fmt::format(" {:>{}}", text, std::max<std::size_t>(name.size(), 8));
  };
  std::string text = fmt::format("{:<11}{:>9}{:>9}", "class", "offered", "eligible");
  for (const std::string_view name : kResultNames) {
    text += format_result(name, name);
  }
  text += " of_offered  p50_ms  p99_ms p99.9_ms\n";
  std::string reasons;
  for (const Json& row : rows) {
    const Json& offered = row["offered"];
    text += fmt::format("{:<11}{:>9}{:>9}", get_text(row["name"]), offered["total"].dump(),
                        row["eligible"]["total"].dump());
    for (const std::string_view name : kResultNames) {
      text += format_result(name, offered[std::string(name)].dump());
    }
    text += fmt::format("{:>11}{}\n", format_percent(offered["on_time_ratio"]),
                        format_percentiles(row["latency_ms"]));
    if (!row["reasons"].empty()) {
      reasons += fmt::format("  {:<11}{}\n", get_text(row["name"]), format_counts(row["reasons"]));
    }
  }
  return text + (reasons.empty() ? "" : "\nAbort and refusal reasons\n" + reasons);
}

std::string format_top_class(const Json& top) {
  std::string text =
      fmt::format("\n{:<30}  p50_ms  p99_ms p99.9_ms\n", "Direct top-class storm actions");
  for (const auto& [name, times] : top["stages_ms"].items()) {
    text += format_latency_row(name, times);
  }
  text += format_latency_row("total", top["latency_ms"]);
  text += format_latency_row("total minus network floor", top["over_network_floor_ms"]);
  return text;
}

std::string format_miss_windows(std::vector<Json> windows) {
  constexpr std::size_t kMaxWindowCount = 5;
  std::erase_if(windows, [](const Json& window) { return window["misses"] == 0; });
  std::ranges::sort(windows, std::greater{},
                    [](const Json& window) { return window["misses"].get<std::uint64_t>(); });
  windows.resize(std::min(windows.size(), kMaxWindowCount));
  std::string text = windows.empty() ? "" : "\nWorst 100 ms windows\n";
  for (const Json& window : windows) {
    text += fmt::format("  from {} ms: {} of {} missed; by class {}; by site {}\n",
                        format_number(window["start_ms"]), window["misses"].dump(),
                        window["eligible"].dump(), window["by_class"].dump(),
                        format_counts(window["by_site"]));
  }
  return text;
}

std::string format_faults(const Json& run) {
  std::string text = "\n";
  for (const Json& gap : run["failover_gaps"]) {
    text +=
        fmt::format("Failover gap     {} at {} ms, site {}: ingest {} ms, commits {} ms\n",
                    get_text(gap["kind"]), format_number(gap["at_ms"]), gap["site"].dump(),
                    format_number(gap["ingest_gap_ms"], 1), format_number(gap["commit_gap_ms"], 1));
  }
  if (const Json& waits = run["lock_probe_ms"]; waits["count"] != 0) {
    text += fmt::format("Lock probes      {} during faults: p50 {} ms, p99 {} ms, longest {} ms\n",
                        waits["count"].dump(), format_number(waits["p50"], 1),
                        format_number(waits["p99"], 1), format_number(waits["max"], 1));
  }
  return text + fmt::format(
                    "Leader changes   by site: {}\n"
                    "outcome_unknown  {} permitted for a stopped origin, {} for a lost quorum; "
                    "answers by site: {}\n",
                    format_counts(run["servers"]["leader_changes_by_site"]),
                    run["outcome_unknown"]["stopped_origin"].dump(),
                    run["outcome_unknown"]["lost_quorum"].dump(),
                    format_counts(run["outcome_unknown"]["answers_by_site"]));
}

std::string format_servers(const Json& servers) {
  if (servers["timeline"].empty()) {
    return "";
  }
  const auto find_largest = [&](const char* field) -> const Json& {
    return *std::max_element(
        servers["nodes"].begin(), servers["nodes"].end(),
        [&](const Json& first, const Json& second) { return first[field] < second[field]; });
  };
  const auto format_mebibytes = [](const Json& bytes) {
    return format_number(bytes, 0, kMebibytesPerByte) + " MiB";
  };
  const Json& busiest = find_largest("cpu_s");
  const Json& largest = find_largest("peak_resident_bytes");
  return fmt::format(
      "Server CPU       {} cores, {} us per committed action; busiest node {}: {} s, peak {} "
      "cores\n"
      "Server memory    {} at the start, {} at the end; largest node {}: peak {}\n"
      "Server disk      {} used, {} written\n",
      format_number(servers["mean_cores"], 2), format_number(servers["cpu_us_per_action"], 1),
      get_text(busiest["node"]), format_number(busiest["cpu_s"], 1),
      format_number(busiest["peak_cores"], 2),
      format_mebibytes(servers["timeline"].front()["resident_bytes"]),
      format_mebibytes(servers["timeline"].back()["resident_bytes"]), get_text(largest["node"]),
      format_mebibytes(largest["peak_resident_bytes"]), format_mebibytes(servers["disk_bytes"]),
      format_mebibytes(servers["written_bytes"]));
}

std::string format_generator(const Json& generator) {
  return fmt::format(
      "Generator        send lag {} ms at p99.9; {} readings, {} not acknowledged; {} check "
      "retries\n",
      format_number(generator["send_lag_p999_ms"], 2), generator["published_readings"].dump(),
      generator["unacknowledged_readings"].dump(), generator["check_retries"].dump());
}

std::string format_stalls(const Json& stalls) {
  if (stalls.is_null()) {
    return {};
  }
  const Json& length = stalls["length_ms"];
  return fmt::format(
      "Stalls           frozen {}, scheduled {}; {} freezes, p50 {} ms, max {} ms; length error {} "
      "ms at p99\n",
      format_percent(stalls["frozen_share"]), format_percent(stalls["scheduled_frozen_share"]),
      length["count"].dump(), format_number(length["p50"], 2), format_number(length["max"], 2),
      format_number(stalls["length_error_ms"]["p99"], 2));
}

std::string format_sheds(const Json& sheds) {
  if (sheds.is_null()) {
    return {};
  }
  std::string text =
      fmt::format("Sheds            {} of {} committed {} rows, {} restarts; p50 / max",
                  sheds["committed"].dump(), sheds["answer_ms"]["count"].dump(),
                  sheds["rows"].dump(), sheds["restarts"].dump());
  for (const char* const name : {"run_ms", "proposal_ms", "answer_ms", "last_change_ms"}) {
    text += fmt::format(" {} {} / {}", name, format_number(sheds[name]["p50"]),
                        format_number(sheds[name]["max"]));
  }
  return text + "\n";
}

std::string format_deployment(const Json& deployment) {
  if (deployment.is_null()) {
    return {};
  }
  const Json& hosts = deployment["hosts"];
  const Json& contended_host = *std::max_element(
      hosts.begin(), hosts.end(),
      [](const Json& left, const Json& right) { return left["steal_s"] < right["steal_s"]; });
  const Json& spread = deployment["clock_spread_ms"];
  std::string text = fmt::format(
      "Hosts            {}, [network] {}; most steal time {} s on {}\n"
      "Clocks           differ by about {} ms (bounds {} to {}); the history checks assume {} ms\n",
      hosts.size(), deployment["emulated_network"] == true ? "emulated" : "assumed to be real",
      format_number(contended_host["steal_s"], 1), get_text(contended_host["name"]),
      format_number(spread["estimate"], 2), format_number(spread["min"], 2),
      format_number(spread["max"], 2), format_number(deployment["clock_tolerance_ms"], 2));
  for (const Json& fault : deployment["fault_targets"]) {
    text += fmt::format("Fault targets    {} at {} ms: [{}]\n", get_text(fault["kind"]),
                        format_number(fault["at_ms"]),
                        fmt::join(fault["nodes"].get<std::vector<std::string>>(), ", "));
  }
  return text;
}

std::string format_verdict(const Json& run) {
  const Json& violations = run["violations"];
  std::string text =
      fmt::format("Violations       {} in {} transactions\n", format_counts(violations["by_kind"]),
                  violations["checked_transactions"].dump());
  for (const Json& example : violations["examples"]) {
    text += fmt::format("  {}\n", get_text(example));
  }
  text += "\n";
  for (const Json& criterion : run["criteria"]) {
    text +=
        fmt::format("{:<5}{:<34}{:>10}  limit {:<8}{}\n", criterion["met"] == true ? "ok" : "FAIL",
                    get_text(criterion["name"]), format_number(criterion["value"], 5),
                    criterion["threshold"].get<double>(), get_text(criterion["detail"]));
  }
  for (const Json& reason : run["void_reasons"]) {
    text += fmt::format("VOID {}\n", get_text(reason));
  }
  return text + fmt::format("Seed {}: {}\n", run["seed"].dump(), get_text(run["verdict"]));
}

}  // namespace

std::string format_run(const Json& run) {
  return format_work(run) + format_top_class(run["top_class"]) + format_limit(run) +
         format_time(run["time"]) + format_miss_windows(run["miss_windows"]) + format_faults(run) +
         format_stalls(run["stalls"]) + format_sheds(run["sheds"]) +
         format_servers(run["servers"]) + format_generator(run["generator"]) +
         format_deployment(run["deployment"]) + format_verdict(run);
}

std::string format_summary(const std::vector<Json>& runs) {
  std::uint64_t violation_count = 0;
  std::size_t passed_count = 0;
  std::size_t void_count = 0;
  // JSON orders numbers before strings, so "inf" is the largest latency.
  std::set<Json> ratios;
  std::set<Json> latencies;
  for (const Json& run : runs) {
    violation_count += run["violations"]["total"].get<std::uint64_t>();
    passed_count += run["verdict"] == "pass" ? 1 : 0;
    void_count += run["void_reasons"].empty() ? 0 : 1;
    ratios.insert(run["classes"][0]["offered"]["on_time_ratio"]);
    latencies.insert(run["top_class"]["latency_ms"]["p99"]);
  }
  return fmt::format(
      "{} {}: {} of {} runs passed, {} void, {} violations; worst top class {} of offered on time, "
      "p99 {} ms",
      absl::AsciiStrToUpper(combine_verdicts(runs)), get_text(runs.front()["workload"]),
      passed_count, runs.size(), void_count, violation_count, format_percent(*ratios.begin()),
      format_number(*latencies.rbegin(), 1));
}

}  // namespace firmdb::bench
