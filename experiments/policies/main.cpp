// Simulates one trace and prints, as JSON, the score of the direct actions of its storm phases.
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "bench/record/firing_index.h"
#include "bench/score/score.h"
#include "bench/simulation/trace_simulation.h"
#include "bench/workload/workload_file.h"

namespace firmdb::experiments {
namespace {

struct ActionScore {
  std::uint64_t offered_count = 0;
  std::uint64_t guard_failure_count = 0;
  /// Commits that were decided after a reading of their check had expired.
  std::uint64_t expired_commit_count = 0;
  /// From the event to the outcome's arrival at the client, for the on-time commits.
  std::vector<Duration> latencies;

  /// `fired` is nullptr if the action has no outcome. `interval` is from its event to its deadline.
  void add_action(const bench::FiredRecord* fired, bench::Interval interval, Duration expiry) {
    ++offered_count;
    if (fired == nullptr) {
      return;
    }
    const bench::AnswerRecord& answer = fired->answer;
    const bool is_committed = answer.status == Status::kCommitted;
    expired_commit_count += is_committed && answer.decided_at > expiry ? 1 : 0;
    if (answer.answered_at > interval.end) {
      return;
    }
    if (is_committed) {
      latencies.push_back(answer.answered_at - interval.begin);
    } else if (answer.reason == Reason::kConstraintViolation ||
               answer.reason == Reason::kRaisedException) {
      ++guard_failure_count;
    }
  }
};

void to_json(nlohmann::json& json, const ActionScore& score) {
  std::vector<Duration> latencies = score.latencies;
  const bench::Percentiles percentiles = bench::compute_percentiles(latencies);
  json = {{"offered", score.offered_count},
          {"on_time", percentiles.count},
          {"guard_failures", score.guard_failure_count},
          {"expired_commits", score.expired_commit_count},
          {"p50_us", percentiles.p50.count()},
          {"p99_us", percentiles.p99.count()}};
}

/// Returns the earliest expiry of the reading that fired `check` and of those that it used.
Duration find_earliest_expiry(const bench::Trace& trace, const bench::RunRecord& record,
                              const bench::FiredRecord* check) {
  if (check == nullptr) {
    return Duration::max();
  }
  const bench::AnswerRecord& answer = check->answer;
  Duration expiry = check->event_time + get_sensor_group(trace, check->subject).ttl;
  for (const bench::ReadingRecord& reading :
       std::span(record[answer.id.get_home()].readings)
           .subspan(answer.first_reading, answer.reading_count)) {
    expiry = std::min(expiry, reading.sampled_at + get_sensor_group(trace, reading.sensor).ttl);
  }
  return expiry;
}

nlohmann::json score_storm(const bench::Trace& trace, const checker::History& history) {
  const bench::Workload& workload = trace.workload;
  const bench::FiringIndex firings = index_firings(trace, history.sites, history.coupling);
  std::vector<ActionScore> classes(workload.classes.size());
  ActionScore total;
  for (std::size_t index = 0; index < trace.events.size(); ++index) {
    const bench::Event& event = trace.events[index];
    const bench::Rule& rule = trace.rules[event.rule];
    if (rule.rolls_back || workload.phases[workload.get_phase_index(event.t0)].is_calm) {
      continue;
    }
    const Duration expiry = find_earliest_expiry(trace, history.sites, firings.checks[index]);
    for (std::uint32_t position = 0; position < rule.direct_count; ++position) {
      const Duration deadline =
          get_action_deadline(trace, event, trace.actions[rule.first_action + position]);
      for (ActionScore* score : {&classes[event.class_index], &total}) {
        score->add_action(firings.actions[event.first_instance + position], {event.t0, deadline},
                          expiry);
      }
    }
  }
  return {{"classes", classes}, {"total", total}};
}

}  // namespace
}  // namespace firmdb::experiments

int main(int argc, char** argv) {
  using namespace firmdb;
  const std::map<std::string, Coupling> couplings{{"parallel", Coupling::kParallel},
                                                  {"sequential", Coupling::kSequential},
                                                  {"immediate", Coupling::kImmediate},
                                                  {"deferred", Coupling::kDeferred}};
  const std::map<std::string, SchedulingPolicy> policies{
      {"criticality", SchedulingPolicy::kCriticality},
      {"edf", SchedulingPolicy::kEarliestDeadline},
      {"fifo", SchedulingPolicy::kFifo}};
  std::string workload_path;
  std::vector<std::string> overrides;
  std::string coupling_name = "parallel";
  std::uint64_t seed = 1;
  std::uint32_t work_cost_us = 1;
  bench::SimulationOptions options;

  CLI::App app("Runs one benchmark trace in simulated time and prints its score as JSON.");
  app.add_option("FILE", workload_path, "Workload file")->required();
  app.add_option("--set", overrides, "Override a workload field: path.to.field=value");
  app.add_option("--seed", seed, "Seed of the trace and of the network");
  app.add_option("--work-cost-us", work_cost_us, "Simulated CPU time of one unit of work");
  app.add_option("--coupling", coupling_name, "Coupling of all actions")
      ->check(CLI::IsMember(couplings));
  app.add_option("--scheduling", options.engine.scheduling_policy, "Order of the run queue")
      ->transform(CLI::CheckedTransformer(policies));
  app.add_option("--reserved-failovers", options.engine.reserved_failover_count,
                 "Failovers for which every deadline reserves time");
  app.add_flag("--inherit-criticality", options.schema.inherits_criticality,
               "Fire every rule at one criticality");
  app.add_flag("!--no-intents", options.engine.use_intents, "Use plain 2PL-HP");
  CLI11_PARSE(app, argc, argv);
  options.schema.coupling = couplings.at(coupling_name);
  options.work_cost = Duration(work_cost_us);

  const bench::Trace trace = generate_trace(bench::load_workload(workload_path, overrides), seed);
  bench::TraceSimulation simulation(trace, options);
  nlohmann::json score = experiments::score_storm(trace, simulation.run_trace());
  score["counters"] = simulation.get_counters();
  fmt::print("{}\n", score.dump());
}
