#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <ostream>

#include "bench/cli/commands.h"
#include "bench/report/cost_report.h"

namespace firmdb::bench {
namespace {

constexpr std::uint32_t kWarmupMs = 1500;
/// Unmeasured time at the high rate, in which queues and batch sizes reach their steady state.
constexpr std::uint32_t kSettlingMs = 1000;
constexpr LoadLevels kLevels{.low_phase = 0, .high_phase = 2};

/// The overrides that replace the schedule of `workload` by the two levels.
std::vector<std::string> make_level_overrides(const Workload& workload,
                                              const CostArguments& arguments) {
  const auto [low_rate, high_rate] = arguments.rates_per_s;
  const std::uint32_t level_ms = arguments.level_seconds * 1000;
  return {fmt::format("warmup_ms={}", kWarmupMs),
          fmt::format("duration_ms={}", 2 * level_ms + kSettlingMs), "faults=[]",
          fmt::format("phases=[{}, {}, {}]", format_even_phase(workload, 0, low_rate),
                      format_even_phase(workload, level_ms, high_rate),
                      format_even_phase(workload, level_ms + kSettlingMs, high_rate))};
}

}  // namespace

std::string format_even_phase(const Workload& workload, std::uint32_t start_ms,
                              std::uint32_t rate_per_s) {
  const Phase& busiest = *std::ranges::max_element(workload.phases, {}, &Phase::end_rate_per_s);
  return fmt::format(
      "{{start_ms = {0}, rate_per_s = [{1}, {1}], batch_interval_ms = 0, class_weights = [{2}], "
      "hot_sites = [], hot_ratio = 0, check_rate_multiplier = 1, calm = false}}",
      start_ms, rate_per_s, fmt::join(busiest.class_weights, ", "));
}

int execute_cost(const CostArguments& arguments, std::ostream& log) {
  if (arguments.rates_per_s.first >= arguments.rates_per_s.second) {
    throw std::runtime_error("--rates needs LOW,HIGH with LOW less than HIGH");
  }
  auto [source, workload] = load_trace_source(arguments.run);
  for (std::string& assignment : make_level_overrides(workload, arguments)) {
    source.overrides.push_back(std::move(assignment));
  }
  const Trace trace = checker::regenerate_trace(source);
  std::ostream discarded_progress(nullptr);
  RunOptions options = arguments.run.options;
  options.samples_roles = true;
  checker::History history = run_trace(trace, options, discarded_progress);
  history.source = source;

  Json run = evaluate_run(trace, history);
  run["cost"] = describe_cost(trace.workload, history, run, kLevels);
  write_report(arguments.run.output.report_file, {run});
  log << format_cost(run["cost"]);
  const Json& violations = run["violations"];
  const Json& void_reasons = run["cost"]["void_reasons"];
  for (const std::string example : violations["examples"]) {
    log << "VIOLATION " << example << '\n';
  }
  for (const std::string reason : void_reasons) {
    log << "VOID: " << reason << '\n';
  }
  const std::vector<std::uint64_t> leader_changes = run["servers"]["leader_changes_by_site"];
  log << fmt::format(
      "{} violations in {} transactions; {} leader changes; send lag {} ms at p99.9\n",
      violations["total"].dump(), violations["checked_transactions"].dump(),
      absl::c_accumulate(leader_changes, std::uint64_t{0}),
      run["generator"]["send_lag_p999_ms"].dump());
  return violations["total"] == 0 && void_reasons.empty() ? kExitPassed : kExitFailed;
}

}  // namespace firmdb::bench
