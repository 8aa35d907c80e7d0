#include "bench/simulation/trace_simulation.h"

#include "bench/driver/database_setup.h"
#include "bench/simulation/simulated_client.h"

namespace firmdb::bench {
namespace {

using namespace std::chrono_literals;

/// For the first elections and the clients' sessions.
constexpr Duration kStartupTime = 300ms;
/// For the subscriptions, which start one after the other.
constexpr Duration kSubscriptionTimePerSite = 5ms;

Duration convert_milliseconds(double milliseconds) {
  return Duration(std::llround(milliseconds * 1000));
}

sim::ClusterOptions make_cluster_options(const Trace& trace, const EngineOptions& engine) {
  const Workload& workload = trace.workload;
  sim::LinkOptions links{.local_round_trip = convert_milliseconds(workload.network.local_rtt_ms),
                         .mean_jitter = convert_milliseconds(workload.network.jitter_mean_ms),
                         .loss_ratio = workload.network.loss_ratio};
  for (const std::vector<double>& row : workload.network.rtt_ms) {
    std::ranges::transform(row, std::back_inserter(links.round_trips.emplace_back()),
                           convert_milliseconds);
  }
  return {.seed = trace.seed,
          .site_count = workload.cluster.site_count,
          .replica_count = workload.cluster.replica_count,
          .placement = workload.cluster.spans_sites ? sim::Placement::kNearestSites
                                                    : sim::Placement::kSameSite,
          .neighbor_count = workload.cluster.site_count,
          .links = std::move(links),
          .sync_delay = std::max(workload.cluster.fsync_time, sim::ClusterOptions().sync_delay),
          .max_clock_offset = workload.cluster.clock_skew,
          .engine = engine};
}

}  // namespace

TraceSimulation::TraceSimulation(const Trace& trace, const SimulationOptions& options)
    : trace_(trace),
      options_(options),
      cluster_(make_cluster_options(trace, options.engine)),
      thread_(std::make_shared<SimulatedThread>(cluster_.get_scheduler())) {
  for (const Fault& fault : trace.workload.faults) {
    if (fault.kind != FaultKind::kFeedStall) {
      throw WorkloadError(fmt::format("a fault of kind {} cannot be simulated",
                                      kFaultKindNames[static_cast<std::size_t>(fault.kind)]));
    }
  }
  for (SiteId site = 0; site < cluster_.get_site_count(); ++site) {
    connections_.push_back({thread_, create_simulated_client(cluster_, *thread_, site)});
  }
  thread_->sleep_until(thread_->get_steady_time() + kStartupTime);
  install_schema(*connections_.front().client, trace.workload, options.schema, 0);
  for (const SiteConnection& connection : connections_) {
    load_site_rows(*connection.client, trace, [] {});
  }
  epoch_ = cluster_.get_time() + kSubscriptionTimePerSite * cluster_.get_site_count() +
           trace.workload.warmup;
}

checker::History TraceSimulation::run_trace() {
  const RunClock clock(epoch_, *thread_);
  std::deque<SiteDriver> drivers;
  for (SiteConnection& connection : connections_) {
    const SiteId site = connection.client->get_home_site();
    drivers
        .emplace_back(trace_, clock, std::move(connection), allocate_record(trace_, site),
                      FeedCursor(trace_, site))
        .follow_streams();
  }
  for (sim::Node& node : cluster_.get_nodes()) {
    node.get_process().add_work_cost(options_.work_cost - 1us);
  }
  const ProbePlan probes = plan_lock_probes(trace_);
  for (SiteDriver& driver : drivers) {
    driver.start_run(probes);
  }
  clock.sleep_until(get_quiet_time(trace_));

  checker::History history{.epoch = epoch_, .coupling = options_.schema.coupling};
  for (SiteDriver& driver : drivers) {
    history.sites.push_back(driver.finish_run());
  }
  return history;
}

}  // namespace firmdb::bench
