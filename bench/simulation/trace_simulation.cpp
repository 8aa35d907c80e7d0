#include "bench/simulation/trace_simulation.h"

#include "bench/driver/database_setup.h"
#include "bench/simulation/simulated_client.h"
#include "bench/simulation/simulated_faults.h"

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

sim::ClusterOptions make_cluster_options(const Trace& trace, const SimulationOptions& options) {
  const Workload& workload = trace.workload;
  sim::LinkOptions links{.local_round_trip = convert_milliseconds(workload.network.local_rtt_ms),
                         .mean_jitter = convert_milliseconds(workload.network.jitter_mean_ms),
                         .loss_ratio = workload.network.loss_ratio};
  for (const std::vector<double>& row : workload.network.rtt_ms) {
    std::ranges::transform(row, std::back_inserter(links.round_trips.emplace_back()),
                           convert_milliseconds);
  }
  sim::ClusterOptions cluster{.seed = trace.seed,
                              .site_count = workload.cluster.site_count,
                              .replica_count = workload.cluster.replica_count,
                              .placement = workload.cluster.spans_sites
                                               ? sim::Placement::kNearestSites
                                               : sim::Placement::kSameSite,
                              .neighbor_count = workload.cluster.site_count,
                              .links = std::move(links),
                              .max_clock_offset = workload.cluster.clock_skew,
                              .engine = options.engine,
                              .shard_counts = workload.cluster.shard_counts};
  if (options.imitates_servers) {
    cluster.sync_delay = 800us;
    cluster.replication.leader_sync_interval = 20ms;
    cluster.links.linger = 3ms;
    cluster.links.get_bandwidth_mbps = [&workload](const sim::Host& first,
                                                   const sim::Host& second) {
      return first.location != second.location ? workload.network.bandwidth_mbps : 0;
    };
  }
  cluster.sync_delay = std::max(cluster.sync_delay, workload.cluster.fsync_time);
  return cluster;
}

}  // namespace

TraceSimulation::TraceSimulation(const Trace& trace, const SimulationOptions& options)
    : trace_(trace),
      options_(options),
      cluster_(make_cluster_options(trace, options)),
      thread_(std::make_shared<SimulatedThread>(cluster_.get_scheduler())) {
  for (SiteId site = 0; site < cluster_.get_site_count(); ++site) {
    connections_.push_back({thread_, create_simulated_client(cluster_, *thread_, site)});
  }
  thread_->sleep_until(thread_->get_steady_time() + kStartupTime);
  install_schema(*connections_.front().client, trace.workload, options.schema, 0);
  for (const SiteConnection& connection : connections_) {
    load_site_rows(*connection.client, trace, false, [] {});
  }
  epoch_ = cluster_.get_time() + kSubscriptionTimePerSite * cluster_.get_site_count() +
           trace.workload.warmup;
}

void TraceSimulation::count_site_messages() {
  auto& observer = cluster_.get_world().send_observer;
  observer = [&count = counters_["site_messages"], next_observer = std::move(observer)](
                 const sim::Host& sender, ByteView message) {
    count += static_cast<Channel>(message.front()) == Channel::kSite ? 1 : 0;
    if (next_observer) {
      next_observer(sender, message);
    }
  };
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
    node.get_process().set_min_iteration_interval(options_.imitates_servers ? 400us : 0us);
  }
  sim::Scheduler& scheduler = cluster_.get_scheduler();
  sim::Counters initial_counters;
  scheduler.schedule_at(epoch_, [&] {
    initial_counters = cluster_.collect_counters();
    count_site_messages();
  });
  for (const Fault& fault : trace_.workload.faults) {
    scheduler.schedule_at(epoch_ + fault.start,
                          [this, &fault] { inject_simulated_fault(cluster_, injector_, fault); });
  }
  const ProbePlan probes = plan_lock_probes(trace_);
  for (SiteDriver& driver : drivers) {
    driver.start_run(probes);
  }
  clock.sleep_until(get_quiet_time(trace_));
  for (const auto& [name, count] : cluster_.collect_counters()) {
    counters_[name] = count - initial_counters[name];
  }

  checker::History history{.epoch = epoch_, .coupling = options_.schema.coupling};
  for (SiteDriver& driver : drivers) {
    history.sites.push_back(driver.finish_run());
  }
  return history;
}

}  // namespace firmdb::bench
