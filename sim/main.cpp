// firmdb-sim: seeded fault simulation. docs/simulator.md is its manual.
#include <CLI/CLI.hpp>

#include <thread>

#include "sim/catalog_simulation.h"
#include "sim/recovery_simulation.h"
#include "sim/scale.h"
#include "sim/seed_runner.h"

namespace firmdb::sim {
namespace {

constexpr int kUsageExitCode = 2;
constexpr std::size_t kMaxPrintedViolations = 3;
/// Indexed by Variant.
constexpr std::array kVariantNames{
    "standard",     "dense_faults",       "full_blocks", "contended_guards", "protection_schemes",
    "partitions",   "one_fault",          "two_faults",  "retries",          "sensor_retirement",
    "history",      "speculative_guards", "membership",  "upgrade",          "wide_sheds",
    "live_sensors", "site_recovery",      "signals",     "catalog_moves",    "unwritten_sites"};

struct CommandOptions {
  std::string seeds;
  Variant variant = Variant::kStandard;
  double sharded_ratio = kDefaultShardedRatio;
  SiteId scale_site_count = 0;
  unsigned job_count = std::max(1U, std::thread::hardware_concurrency());
  std::int64_t duration_ms = kDefaultLoadDuration / 1ms;
  std::size_t max_failure_count = 1;
  bool is_tracing = false;
  bool prints_hashes = false;
};

void print_result(const CommandOptions& options, std::uint64_t seed,
                  const SimulationResult& result) {
  if (options.prints_hashes) {
    fmt::print("seed {}: trace hash {:016x}\n", seed, result.trace_hash);
  }
  const std::size_t count = std::min(result.violations.size(), kMaxPrintedViolations);
  for (const Violation& violation : std::span(result.violations).first(count)) {
    fmt::print("seed {}: {}: {}\n", seed, violation.check, violation.description);
  }
}

int run_seed_range(const CommandOptions& options) {
  const std::optional<SeedRange> seeds = parse_seed_range(options.seeds);
  if (!seeds) {
    fmt::print(stderr, "--seeds must be SEED or FIRST..LAST with FIRST <= LAST, not \"{}\"\n",
               options.seeds);
    return kUsageExitCode;
  }
  Counters counters;
  std::uint64_t seed_count = 0;
  std::set<std::uint64_t> failed_seeds;
  const auto run_seed = [&](std::uint64_t seed) {
    Scenario scenario =
        draw_scenario(seed, options.duration_ms * 1ms, options.variant, options.sharded_ratio);
    scenario.cluster.is_tracing = options.is_tracing;
    if (options.variant == Variant::kCatalogMoves) {
      return CatalogSimulation(scenario).run();
    }
    return options.variant == Variant::kSiteRecovery || options.variant == Variant::kUnwrittenSites
               ? RecoverySimulation(scenario).run()
               : Simulation(scenario).run();
  };
  const auto on_result = [&](std::uint64_t seed, const SimulationResult& result) {
    print_result(options, seed, result);
    ++seed_count;
    for (const auto& [name, count] : result.counters) {
      counters[name] += count;
    }
    if (!result.violations.empty()) {
      failed_seeds.insert(seed);
    }
    return failed_seeds.size() < options.max_failure_count;
  };
  run_seeds({*seeds, options.is_tracing ? 1 : options.job_count,
             std::chrono::seconds(60 + options.duration_ms / 20), run_seed, on_result});

  for (const auto& [name, count] : counters) {
    fmt::print("{:>14} {}\n", count, name);
  }
  if (failed_seeds.empty()) {
    fmt::print("{} seeds passed\n", seed_count);
    return 0;
  }
  fmt::print(
      "{} of {} seeds failed; reproduce with: firmdb-sim --seeds {} --variant {} --duration-ms {} "
      "--sharded-ratio {} --trace\n",
      failed_seeds.size(), seed_count, *failed_seeds.begin(),
      kVariantNames.at(static_cast<std::size_t>(options.variant)), options.duration_ms,
      options.sharded_ratio);
  return 1;
}

void add_variant_option(CLI::App& app, Variant& variant) {
  const auto set_variant = [&variant](const std::string& name) {
    variant = static_cast<Variant>(std::ranges::find(kVariantNames, name) - kVariantNames.begin());
  };
  app.add_option_function<std::string>("--variant", set_variant, "How to change each scenario")
      ->check(CLI::IsMember(std::vector<std::string>(kVariantNames.begin(), kVariantNames.end())));
}

void print_traffic(std::string_view label, const TrafficReport& traffic) {
  fmt::print(
      "{}: {:.0f} messages/s per node (max {:.0f}), {:.1f} sessions (max {:.0f}), {:.1f}% "
      "committed\n",
      label, traffic.messages_per_second.mean, traffic.messages_per_second.max,
      traffic.session_count.mean, traffic.session_count.max, 100 * traffic.commit_share);
}

void print_scale_report(const ScaleReport& report) {
  fmt::print("catalog change: {} ms to reach every node, {} sessions at its client\n",
             report.catalog_delay / 1ms, report.definer_session_count);
  fmt::print("memory: {} KiB per node\n", report.memory_bytes_per_node >> 10U);
  print_traffic("load between neighbors", report.neighbor_traffic);
  print_traffic("after one query of all sites", report.traffic_after_global_query);
}

}  // namespace
}  // namespace firmdb::sim

int main(int argc, char** argv) {
  firmdb::sim::CommandOptions options;
  CLI::App app("Runs FirmDB under simulated faults and checks its promises.");
  CLI::App* mode = app.add_option_group("Mode")->require_option(1);
  mode->add_option("--seeds", options.seeds, "SEED or FIRST..LAST");
  mode->add_option("--scale", options.scale_site_count,
                   "Report the cost per node of this many sites")
      ->check(CLI::Range(2U, firmdb::kMaxSiteCount));
  firmdb::sim::add_variant_option(app, options.variant);
  app.add_option("--sharded-ratio", options.sharded_ratio,
                 "Share of the seeds whose sites have 1 to 4 shards")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  app.add_option("--jobs", options.job_count, "Number of processes")->check(CLI::Range(1, 1'000));
  app.add_option("--duration-ms", options.duration_ms, "Simulated time under load for each seed")
      ->check(CLI::Range(1, 3'600'000))
      ->capture_default_str();
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--trace", options.is_tracing, "Print every message and fault");
  app.add_flag("--hashes", options.prints_hashes, "Print the trace hash of each seed");
  CLI11_PARSE(app, argc, argv);
  if (options.scale_site_count != 0) {
    firmdb::sim::print_scale_report(firmdb::sim::measure_scale(options.scale_site_count));
    return 0;
  }
  // Output must not be lost in the buffer of a process that aborts.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  return firmdb::sim::run_seed_range(options);
}
