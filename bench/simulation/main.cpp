// Runs a workload file on the simulator, and checks and scores its history: docs/benchmark.md.
#include <CLI/CLI.hpp>

#include <iostream>

#include "bench/cli/commands.h"
#include "bench/cli/workload_options.h"
#include "bench/simulation/cost_meter.h"
#include "server/block_cache.h"
#include "server/process_tuning.h"

// The linker redirects operator new(std::size_t) here.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" void* __real__Znwm(std::size_t size);
extern "C" void* __wrap__Znwm(std::size_t size) {
  firmdb::bench::record_allocation();
  return __real__Znwm(size);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace firmdb::bench {
namespace {

/// Keeps page faults out of the measured time, as a server does for its own heap.
constexpr std::size_t kPrefaultedHeapBytes = std::size_t{512} << 20U;

/// One level of even load, whose cost is measured.
struct LoadLevel {
  std::uint32_t actions_per_s = 0;
  std::uint32_t checks_per_s = 0;
  double reading_scale = 1;
};

struct SimulationArguments {
  RunArguments run;
  std::optional<LoadLevel> level;
  std::uint32_t level_ms = 1000;
  std::uint32_t work_cost_us = 1;
  bool imitates_servers = false;
};

void add_level_overrides(const Workload& workload, const LoadLevel& level, std::uint32_t level_ms,
                         std::vector<std::string>& overrides) {
  overrides.insert(overrides.end(),
                   {"warmup_ms=600", "faults=[]", fmt::format("duration_ms={}", level_ms),
                    fmt::format("phases=[{}]", format_even_phase(workload, 0, level.actions_per_s)),
                    fmt::format("checks.rate_per_s={}", level.checks_per_s)});
  for (std::size_t group = 0; group < workload.sensors.size(); ++group) {
    overrides.push_back(fmt::format("sensors.{}.rate_hz={:#}", group,
                                    workload.sensors[group].rate_hz * level.reading_scale));
  }
}

std::string format_counters(sim::Counters counters) {
  return fmt::format(
      "Protocol         {} leader changes, {} messages between sites, {} relayed, {} revocations, "
      "{} witness ballots\n",
      counters["firmdb_leaderships_total"], counters["site_messages"],
      counters["firmdb_relayed_messages_total"], counters["firmdb_revocations_total"],
      counters["firmdb_witness_ballots_total"]);
}

int run_simulation(const SimulationArguments& arguments) {
  auto [source, workload] = load_trace_source(arguments.run);
  if (arguments.level) {
    add_level_overrides(workload, *arguments.level, arguments.level_ms, source.overrides);
  }
  const Trace trace = checker::regenerate_trace(source);
  const RunOptions& options = arguments.run.options;
  TraceSimulation simulation(
      trace, {options.schema, read_engine_overrides(options.test_cluster.engine_overrides),
              Duration(arguments.work_cost_us), arguments.imitates_servers});
  std::optional<CostMeter> meter;
  if (arguments.level) {
    server::enable_block_cache();
    server::prefault_heap(kPrefaultedHeapBytes);
    meter.emplace(trace, simulation);
  }
  checker::History history = simulation.run_trace();
  history.source = source;

  Json run = evaluate_run(trace, history);
  if (meter) {
    run["cost"] = meter->describe_cost(history.sites);
  }
  run["counters"] = simulation.get_counters();
  write_report(arguments.run.output.report_file, {run});
  std::cout << format_counters(simulation.get_counters()) << format_run(run) << std::flush;
  // Destroying the cluster would take seconds.
  std::quick_exit(run["verdict"] == "pass" ? kExitPassed : kExitFailed);
}

int run_program(int argument_count, char** argument_values) {
  CLI::App program("Runs a workload on a simulated cluster, scores it and checks its history.",
                   "firmdb-simbench");
  SimulationArguments arguments;
  add_workload_options(program, arguments.run);
  add_trace_options(program, arguments.run);
  program.add_option("--report", arguments.run.output.report_file, "Write the report as JSON");
  program
      .add_option("--engine", arguments.run.options.test_cluster.engine_overrides,
                  "Set an [engine] key: key=value")
      ->allow_extra_args(false);
  program.add_option("--work-cost-us", arguments.work_cost_us, "Simulated time of a unit of work")
      ->capture_default_str();
  program.add_flag("--imitate-servers", arguments.imitates_servers,
                   "Add the delays of a local cluster's transport, event loops and disk");
  CLI::Option* const level =
      program
          .add_option_function<std::tuple<std::uint32_t, std::uint32_t, double>>(
              "--level",
              [&](const auto& rates) {
                const auto [actions_per_s, checks_per_s, reading_scale] = rates;
                arguments.level = {actions_per_s, checks_per_s, reading_scale};
              },
              "Replace the phases and faults by even load, and add its cost to the report")
          ->delimiter(',')
          ->type_name("ACTIONS_PER_S,CHECKS_PER_S,READING_SCALE");
  program.add_option("--level-ms", arguments.level_ms, "Measured time")
      ->needs(level)
      ->capture_default_str();
  return parse_and_run(program, argument_count, argument_values,
                       [&] { return run_simulation(arguments); });
}

}  // namespace
}  // namespace firmdb::bench

int main(int argc, char** argv) { return firmdb::bench::run_program(argc, argv); }
