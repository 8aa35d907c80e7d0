#include "bench/overload/overload.h"

#include <fmt/ostream.h>
#include <fmt/ranges.h>

#include <deque>
#include <map>
#include <numeric>
#include <thread>

#include "base/cpu_affinity.h"
#include "bench/driver/cpu_assignment.h"
#include "bench/driver/database_setup.h"
#include "bench/driver/host_usage.h"
#include "bench/overload/load_source.h"
#include "bench/overload/trip_source.h"
#include "firmdb/blocking.h"
#include "launcher/status_probe.h"

namespace firmdb::bench {
namespace {

using namespace std::chrono_literals;
using Clock = ArrivalThread::Clock;
using Seconds = std::chrono::duration<double>;

constexpr double kRoundTripMs = 10;
constexpr double kLocalRoundTripMs = 0.2;
constexpr std::uint32_t kRowsPerInsert = 1000;

/// Goodput is measured from this time after a change of the rate. Trips and late answers count from
/// the change itself.
constexpr Duration kSettlingTime = 2 * kLoadTimeout;
/// The search multiplies the rate until goodput stops following it, for two steps.
constexpr double kSearchFactor = 1.5;
constexpr double kMinSearchGain = 1.1;
constexpr Seconds kSearchStepTime = 600ms;
/// A step of a slow operation is extended to this many, but not beyond a step of the overload.
constexpr double kMinSearchOperationCount = 100;
/// The load after an overload, as a share of the peak, and its duration.
constexpr double kRecoveryFactor = 0.1;
constexpr Duration kRecoveryTime = 1500ms;

constexpr double kMinOnTimeTripRatio = 0.999;
constexpr double kMinGoodputRatio = 0.8;
constexpr Duration kMaxRecoveryTime = 1s;

config::ClusterConfig make_config(const Scenario& scenario) {
  NetworkModel network{.local_rtt_ms = kLocalRoundTripMs,
                       .bandwidth_mbps = scenario.bandwidth_mbps};
  for (SiteId site = 0; site < kOverloadSiteCount; ++site) {
    network.rtt_ms.emplace_back(kOverloadSiteCount, kRoundTripMs)[site] = 0;
  }
  return config::make_local_config({.site_count = kOverloadSiteCount, .first_port = 0}, network);
}

struct Sample {
  Clock::time_point time = Clock::now();
  std::uint64_t offered_count = 0;
  std::uint64_t success_count = 0;
  Duration steal_time = sample_host({}).steal_time;
};

struct ClusterSample {
  Clock::time_point time = Clock::now();
  /// Of all shards.
  std::uint64_t term_sum = 0;
  /// By replica of site 0.
  std::map<NodeId, double> waiting_seconds;
  std::optional<NodeId> leader;
};

class ScenarioRun {
 public:
  ScenarioRun(const Scenario& scenario, const OverloadArguments& arguments,
              const std::atomic<bool>& is_interrupted)
      : scenario_(scenario), arguments_(arguments), is_interrupted_(is_interrupted) {
    cluster_.get_cluster().start_nodes();
    cluster_.get_cluster().wait_until_ready();
    const std::filesystem::path& cluster_file = cluster_.get_cluster().get_cluster_file();
    const ScopedAffinity affinity(cpus_.generator_cpus);
    load_rows(*get_or_throw(Client::connect({.cluster_file = cluster_file}), "connect"));
    trips_.emplace(cluster_file, arguments.seed);
    const auto source_count = static_cast<std::uint32_t>(
        std::min<std::size_t>(arguments.thread_count, cpus_.generator_thread_count));
    for (std::uint32_t index = 0; index < source_count; ++index) {
      sources_.emplace_back(scenario, cluster_file, LoadSource::Share{index, source_count},
                            arguments.seed, counters_);
    }
  }

  double find_peak_rate() {
    double peak_rate_per_s = 0;
    trips_->start_trips();
    double rate_per_s = scenario_.first_rate_per_s;
    for (int flat_count = 0; flat_count < 2; rate_per_s *= kSearchFactor) {
      const Seconds time = std::max(
          kSearchStepTime,
          Seconds(std::min(kMinSearchOperationCount / rate_per_s, arguments_.step_seconds)));
      const double goodput_per_s = offer_load(rate_per_s, time).goodput_per_s;
      flat_count = goodput_per_s > kMinSearchGain * peak_rate_per_s ? 0 : flat_count + 1;
      peak_rate_per_s = std::max(peak_rate_per_s, goodput_per_s);
    }
    offer_load(0, kRecoveryTime - kSettlingTime);
    trips_->stop_trips();
    return peak_rate_per_s;
  }

  OverloadStep run_step(double peak_rate_per_s, double factor) {
    const ClusterSample first = sample_cluster();
    counters_.late_count = 0;
    trips_->start_trips();
    OverloadStep step = offer_load(factor * peak_rate_per_s, Seconds(arguments_.step_seconds));
    const Clock::time_point end_time = Clock::now();
    set_rate(kRecoveryFactor * peak_rate_per_s);
    const ClusterSample last = sample_cluster();
    std::this_thread::sleep_until(end_time + kRecoveryTime);
    set_rate(0);
    const TripSource::Counts trips = trips_->stop_trips();
    std::this_thread::sleep_for(kSettlingTime);

    step.peak_rate_per_s = peak_rate_per_s;
    step.on_time_trip_ratio =
        static_cast<double>(trips.on_time_count) / static_cast<double>(trips.offered_count);
    step.late_count = counters_.late_count + trips.late_count;
    step.recovery_time = std::chrono::ceil<Duration>(
        std::max(counters_.last_failure_time.load(), end_time) - end_time);
    step.election_count = last.term_sum - std::min(first.term_sum, last.term_sum);
    if (last.leader && first.waiting_seconds.contains(*last.leader)) {
      step.busy_ratio =
          1 - ((last.waiting_seconds.at(*last.leader) - first.waiting_seconds.at(*last.leader)) /
               Seconds(last.time - first.time).count());
    }
    return step;
  }

  bool verify_trips() { return trips_->verify_rows(); }

 private:
  void load_rows(Client& client) const {
    get_or_throw(BlockingClient(client).apply_definitions(scenario_.make_definitions()),
                 "define the load");
    for (SiteId site = 0; site < kOverloadSiteCount; ++site) {
      for (std::uint32_t first = 0; first < kItemCount; first += kRowsPerInsert) {
        query_rows(client, fmt::format("DO $$ BEGIN FOR i IN {}..{} LOOP "
                                       "INSERT INTO item VALUES ({}, i, 0, ''); END LOOP; END $$",
                                       first, first + kRowsPerInsert - 1, site));
      }
    }
  }

  void set_rate(double rate_per_s) {
    for (LoadSource& source : sources_) {
      source.set_rate(rate_per_s);
    }
  }

  Sample sample_after(Seconds time) {
    std::this_thread::sleep_for(time);
    if (is_interrupted_) {
      throw std::runtime_error("interrupted");
    }
    return {.offered_count = counters_.offered_count, .success_count = counters_.success_count};
  }

  /// Returns the rates and the steal time. The load continues.
  OverloadStep offer_load(double rate_per_s, Seconds measured_time) {
    set_rate(rate_per_s);
    const Sample first = sample_after(kSettlingTime);
    const Sample last = sample_after(measured_time);
    const double seconds = Seconds(last.time - first.time).count();
    return {
        .offered_rate_per_s =
            static_cast<double>(last.offered_count - first.offered_count) / seconds,
        .goodput_per_s = static_cast<double>(last.success_count - first.success_count) / seconds,
        .steal_core_count = Seconds(last.steal_time - first.steal_time).count() / seconds};
  }

  ClusterSample sample_cluster() {
    const launcher::LocalCluster& cluster = cluster_.get_cluster();
    const std::vector<launcher::NodeReport> reports =
        cluster.get_status_probe().query_nodes(cluster.get_local_nodes());
    ClusterSample sample{.leader = launcher::find_reported_leader(reports, get_first_shard(0))};
    std::array<std::uint32_t, kOverloadSiteCount> terms{};
    for (const launcher::NodeReport& report : reports) {
      if (const auto* status = std::get_if<NodeStatus>(&report.status)) {
        terms.at(report.node.site) = std::max(terms.at(report.node.site), status->term);
        for (const NodeStatus::Metric& metric : status->metrics) {
          if (metric.name == "firmdb_loop_waiting_seconds_total") {
            sample.waiting_seconds[report.node] = metric.value;
          }
        }
      }
    }
    sample.term_sum = std::reduce(terms.begin(), terms.end());
    return sample;
  }

  const Scenario& scenario_;
  const OverloadArguments& arguments_;
  const std::atomic<bool>& is_interrupted_;
  const CpuAssignment cpus_ = assign_cpus(list_allowed_cpus(), arguments_.server_core_count);
  TestCluster cluster_{make_config(scenario_), arguments_.cluster, cpus_.server_cpus};
  LoadCounters counters_;
  std::optional<TripSource> trips_;
  std::deque<LoadSource> sources_;
};

void print_step(const Scenario& scenario, const OverloadStep& step, std::ostream& log) {
  const std::vector<std::string> missed_goals = step.list_missed_goals();
  fmt::print(log,
             "{:<11} {:<23} {:>8.0f} {:>6.1f} {:>7.2f} {:>9.0f} {:>7} {:>10.2f} {:>6.0f} {:>9} "
             "{:>5.2f}  {}\n",
             scenario.name, scenario.resource, step.peak_rate_per_s,
             step.offered_rate_per_s / step.peak_rate_per_s, 100 * step.on_time_trip_ratio,
             100 * step.goodput_per_s / step.peak_rate_per_s, step.late_count,
             Seconds(step.recovery_time).count(), 100 * step.busy_ratio, step.election_count,
             step.steal_core_count,
             missed_goals.empty() ? "-" : fmt::to_string(fmt::join(missed_goals, ",")));
  log.flush();
}

}  // namespace

std::vector<std::string> OverloadStep::list_missed_goals() const {
  std::vector<std::string> goals;
  for (const auto& [name, is_met] :
       {std::pair("trips", on_time_trip_ratio >= kMinOnTimeTripRatio),
        std::pair("goodput",
                  goodput_per_s > 0 && goodput_per_s >= kMinGoodputRatio * peak_rate_per_s),
        std::pair("late", late_count == 0),
        std::pair("recovery", recovery_time <= kMaxRecoveryTime)}) {
    if (!is_met) {
      goals.emplace_back(name);
    }
  }
  return goals;
}

bool run_overload(const OverloadArguments& arguments, const std::atomic<bool>& is_interrupted,
                  std::ostream& log) {
  log << "row         resource                  peak/s   load trips % goodput %    late recovery s "
         "busy % elections steal  missed\n";
  std::size_t step_count = 0;
  std::size_t passed_count = 0;
  std::size_t violation_count = 0;
  for (const Scenario& scenario : list_scenarios()) {
    if (!arguments.rows.empty() && std::ranges::count(arguments.rows, scenario.name) == 0) {
      continue;
    }
    ScenarioRun run(scenario, arguments, is_interrupted);
    const double peak_rate_per_s =
        arguments.peak_rate_per_s > 0 ? arguments.peak_rate_per_s : run.find_peak_rate();
    for (const double factor : arguments.factors) {
      const OverloadStep step = run.run_step(peak_rate_per_s, factor);
      print_step(scenario, step, log);
      ++step_count;
      passed_count += step.list_missed_goals().empty() ? 1 : 0;
    }
    if (!run.verify_trips()) {
      fmt::print(log, "violation: the sites have different trips after {}\n", scenario.name);
      ++violation_count;
    }
  }
  fmt::print(log, "{} of {} steps passed; {} violations\n", passed_count, step_count,
             violation_count);
  return passed_count == step_count && violation_count == 0;
}

}  // namespace firmdb::bench
