// firmdb-postgres-driver: runs one trace against running PostgreSQL primaries, verifies their final
// rows and prints the score as JSON.
#include <fmt/format.h>
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "bench/postgres/driver.h"
#include "bench/record/parallel.h"
#include "bench/workload/workload_file.h"

namespace firmdb::postgres {
namespace {

using bench::WorkResult;

struct Arguments {
  std::string workload_file;
  std::vector<std::string> overrides;
  std::vector<std::string> primaries;
  Tuning tuning;
};

struct Summary {
  /// The offered actions after warm-up.
  bench::Tally tally;
  std::vector<Duration> latencies;
  std::uint64_t attempt_count = 0;
  /// What all commits added to `used`.
  std::int64_t used_total = 0;
};

void add_event(const bench::Trace& trace, const bench::Event& event,
               std::span<const ActionResult> results, Summary& summary) {
  const bench::Rule& rule = trace.rules[event.rule];
  std::vector<bool> offers_children(rule.action_count);
  for (std::uint32_t position = 0; position < rule.action_count; ++position) {
    const bench::Action& action = trace.actions[rule.first_action + position];
    const auto& [result, attempt_count, latency] = results[position];
    const bool is_committed = result == WorkResult::kOnTime || result == WorkResult::kLate;
    if (is_committed && action.kind == bench::ActionKind::kGuardedUpdate) {
      summary.used_total += action.amount * std::ssize(action.keys);
    }
    const bool is_offered = action.depth == 0 ? event.t0 >= Duration{} && !rule.rolls_back
                                              : offers_children[action.parent - rule.first_action];
    if (!is_offered) {
      continue;
    }
    offers_children[position] = result != WorkResult::kGuardFailed;
    summary.tally.add_result(result);
    summary.attempt_count += attempt_count;
    if (is_committed) {
      summary.latencies.push_back(latency);
    }
  }
}

void verify_total(const std::vector<std::unique_ptr<Site>>& sites, const std::string& sql,
                  std::int64_t expected) {
  std::int64_t total = 0;
  for (const std::unique_ptr<Site>& site : sites) {
    total += site->fetch_total(sql);
  }
  if (total != expected) {
    throw std::runtime_error(
        fmt::format("\"{}\" sums to {} over all sites, expected {}", sql, total, expected));
  }
}

nlohmann::json run_workload(const Arguments& arguments) {
  const bench::Workload workload =
      bench::load_workload(arguments.workload_file, arguments.overrides);
  const std::int64_t site_count = workload.cluster.site_count;
  if (std::ssize(arguments.primaries) != site_count || !workload.faults.empty()) {
    throw std::runtime_error(
        fmt::format("the workload must have {} sites, one for each --primary, and no faults",
                    arguments.primaries.size()));
  }
  const bench::Trace trace = bench::generate_trace(workload, workload.seed);
  std::vector<std::unique_ptr<Site>> sites(site_count);
  bench::run_in_parallel(sites.size(), [&](std::size_t site) {
    sites[site] = std::make_unique<Site>(arguments.primaries[site], workload, arguments.tuning);
  });
  verify_total(sites, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'",
               site_count * (workload.cluster.replica_count - 1));

  const std::vector<ActionResult> results = run_actions(trace, sites, arguments.tuning);
  Summary summary;
  for (const bench::Event& event : trace.events) {
    add_event(trace, event, std::span(results).subspan(event.first_instance), summary);
  }
  verify_total(sites, "SELECT count(*) FROM pg_prepared_xacts", 0);
  verify_total(sites, "SELECT sum(used) FROM item", summary.used_total);
  verify_total(
      sites, fmt::format("SELECT sum(balance - ({})) FROM item", workload.keys.initial_balance), 0);

  const bench::Percentiles latency = bench::compute_percentiles(summary.latencies);
  return {{"total", summary.tally.get_total()},
          {"on_time", summary.tally.get_count(WorkResult::kOnTime)},
          {"guard_failed", summary.tally.get_count(WorkResult::kGuardFailed)},
          {"attempts", summary.attempt_count},
          {"p50_us", latency.p50.count()},
          {"p99_us", latency.p99.count()}};
}

}  // namespace
}  // namespace firmdb::postgres

int main(int argc, char** argv) {
  CLI::App app(
      "Runs a workload's actions on PostgreSQL. It replaces the table \"item\" of each primary.");
  firmdb::postgres::Arguments arguments;
  firmdb::postgres::Tuning& tuning = arguments.tuning;
  app.add_option("FILE", arguments.workload_file, "Workload file")->required();
  app.add_option("--primary", arguments.primaries, "Connection string of each site's primary")
      ->required();
  app.add_option("--set", arguments.overrides, "Override a workload field: path.to.field=value");
  app.add_option("--pool-size", tuning.pool_size, "Preparing connections of each site")
      ->check(CLI::PositiveNumber);
  app.add_option("--lock-timeout-ms", tuning.lock_timeout_ms, "Mean lock_timeout")
      ->check(CLI::PositiveNumber);
  app.add_option("--stagger-ratio", tuning.stagger_ratio, "Delay of nearer sites' prepares")
      ->check(CLI::Range(0.0, 1.0));
  CLI11_PARSE(app, argc, argv);
  try {
    fmt::print("{}\n", firmdb::postgres::run_workload(arguments).dump());
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "firmdb-postgres-driver: {}\n", error.what());
    return 1;
  }
}
