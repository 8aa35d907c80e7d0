#include "bench/driver/run.h"

#include <absl/algorithm/container.h>

#include <ostream>

#include "base/cpu_affinity.h"
#include "bench/driver/cpu_assignment.h"
#include "bench/driver/database_setup.h"
#include "bench/driver/fault_injector.h"
#include "bench/driver/host_usage.h"
#include "bench/driver/node_monitor.h"
#include "bench/driver/site_driver.h"
#include "bench/record/parallel.h"
#include "bench/schema/rows.h"
#include "net/clocks.h"
#include "server/process_tuning.h"

namespace firmdb::bench {
namespace {

using std::chrono::milliseconds;

/// Time for the drivers to subscribe, between the end of the set-up and the start of warm-up.
constexpr Duration kStartDelay = milliseconds(200);
/// Lets a generator thread that wakes on a shared CPU preempt other processes.
constexpr Duration kTimeSlice = std::chrono::microseconds(200);
/// For each generator thread, so that a burst of readings causes no page fault.
constexpr std::size_t kPrefaultedHeapBytes = std::size_t{32} << 20U;
/// The counters of a progress line.
constexpr std::array kProgressCounters{
    &SiteProgress::reading_count, &SiteProgress::committed_check_count,
    &SiteProgress::failed_check_count, &SiteProgress::committed_action_count,
    &SiteProgress::failed_action_count};

/// Returns no feed for a site with one shard, whose single thread also publishes.
std::vector<FeedCursor> split_feed(const Trace& trace, SiteId site) {
  constexpr unsigned kFeedCount = 2;
  std::vector<FeedCursor> feeds;
  for (unsigned part = 0; part < kFeedCount && trace.workload.cluster.get_shard_count(site) > 1;
       ++part) {
    feeds.emplace_back(trace, site, [&](SensorIndex sensor) {
      return find_sensor_shard(trace, sensor) % kFeedCount == part;
    });
  }
  return feeds;
}

class Runner {
 public:
  Runner(const Trace& trace, const RunOptions& options, std::ostream& log)
      : trace_(trace),
        workload_(trace.workload),
        options_(options),
        log_(log),
        cpus_(assign_cpus(list_allowed_cpus(),
                          options.cluster_file.empty() ? workload_.cluster.max_server_cores : 0)) {}

  checker::History perform_run() {
    const ProbePlan probes = plan_lock_probes(trace_);
    const std::vector<SiteId> sites = options_.sites.empty() ? list_own_sites() : options_.sites;
    // Both take longer than kStartDelay for a long trace.
    RunRecord records(sites.size());
    std::vector<std::optional<FeedCursor>> feeds(sites.size());
    std::vector<ExtraConnections> extras(sites.size());
    run_in_parallel(sites.size(), [&](std::size_t index) {
      records[index] = allocate_record(trace_, sites[index]);
      extras[index].feeds = split_feed(trace_, sites[index]);
      feeds[index].emplace(trace_, sites[index],
                           [&](SensorIndex) { return extras[index].feeds.empty(); });
    });
    if (options_.cluster_file.empty()) {
      start_cluster();
    }
    std::vector<SiteConnection> connections = connect_sites(sites);
    for (std::size_t index = 0; index < sites.size(); ++index) {
      add_connections(sites[index], extras[index]);
    }
    load_database(connections);
    if (options_.start_time && net::read_wall_clock() + kStartDelay > *options_.start_time) {
      throw std::runtime_error(fmt::format(
          "the set-up needs --start-at to be at least {} ms later",
          (net::read_wall_clock() + kStartDelay - *options_.start_time) / milliseconds(1)));
    }
    const RunClock clock(options_.start_time.value_or(net::read_wall_clock() + kStartDelay) +
                         workload_.warmup);
    drivers_.resize(connections.size());
    run_concurrently(drivers_.size(), [&](std::size_t index) {
      drivers_[index] = std::make_unique<SiteDriver>(
          trace_, clock, std::move(connections[index]), std::move(records[index]),
          std::move(*feeds[index]), std::move(extras[index]));
      drivers_[index]->follow_streams();
    });
    // An action changes rows at other sites, so every stream must be live before any load starts.
    run_concurrently(drivers_.size(),
                     [&](std::size_t index) { drivers_[index]->start_run(probes); });
    return observe_run(clock);
  }

  void check_nodes() {
    if (cluster_) {
      check_node_exits(cluster_->get_cluster(), options_.restarts_stopped_nodes);
    }
  }

 private:
  void start_cluster() {
    launcher::LocalCluster& cluster =
        cluster_.emplace(workload_, options_.test_cluster, cpus_.server_cpus).get_cluster();
    log_ << fmt::format("Starting {} sites x {} replicas on {} CPUs in {}\n",
                        workload_.cluster.site_count, workload_.cluster.replica_count,
                        cpus_.server_cpus.size(), cluster.get_cluster_file().parent_path().string())
         << std::flush;
    emulated_faults_.emplace(
        trace_, net::LinkEmulation::open_file(cluster.get_config().get_emulation_file()));
    cluster.start_nodes();
    cluster.wait_until_ready();
  }

  [[nodiscard]] std::vector<SiteId> list_own_sites() const {
    std::vector<SiteId> sites;
    for (std::size_t site = options_.generator_index; site < trace_.sites.size();
         site += options_.generator_count) {
      sites.push_back(static_cast<SiteId>(site));
    }
    return sites;
  }

  std::vector<SiteConnection> connect_sites(const std::vector<SiteId>& sites) {
    const ScopedAffinity affinity(cpus_.generator_cpus);
    server::set_time_slice(kTimeSlice);
    std::vector<std::shared_ptr<IoThread>> threads(std::min<std::size_t>(
        sites.size(),
        options_.thread_count > 0 ? options_.thread_count : cpus_.generator_thread_count));
    absl::c_generate(threads, create_thread);
    std::vector<SiteConnection> connections(sites.size());
    run_concurrently(sites.size(), [&](std::size_t index) {
      connections[index] = connect_site(sites[index], threads[index % threads.size()]);
    });
    return connections;
  }

  void add_connections(SiteId site, ExtraConnections& extra) {
    const ScopedAffinity affinity(cpus_.generator_cpus);
    extra.connections.resize(
        extra.feeds.empty() ? 0 : ExtraConnections::kStreamCount + extra.feeds.size());
    absl::c_generate(extra.connections, [&] { return connect_site(site, create_thread()); });
  }

  static std::shared_ptr<IoThread> create_thread() {
    std::shared_ptr<IoThread> thread = IoThread::create();
    thread->schedule_task({}, [] { server::prefault_heap(kPrefaultedHeapBytes); });
    return thread;
  }

  SiteConnection connect_site(SiteId site, const std::shared_ptr<IoThread>& thread) {
    const ClientOptions client_options{
        .cluster_file =
            cluster_ ? cluster_->get_cluster().get_cluster_file() : options_.cluster_file,
        .home_site = site,
        .io_thread = thread};
    return {thread, get_or_throw(Client::connect(client_options),
                                 fmt::format("connecting to site {}", site))};
  }

  void load_database(const std::vector<SiteConnection>& connections) const {
    log_ << fmt::format("Loading {} rules with {} actions\n", trace_.rules.size(),
                        trace_.actions.size())
         << std::flush;
    const WallTime start_time = options_.start_time.value_or(net::read_wall_clock());
    const std::int64_t run_id = start_time.time_since_epoch().count();
    if (connections.front().client->get_home_site() == 0) {
      install_schema(*connections.front().client, workload_, options_.schema, run_id);
    }
    const auto check_abort = [this] { check_interrupt(options_.is_interrupted); };
    run_concurrently(connections.size(), [&](std::size_t index) {
      wait_for_schema(*connections[index].client, run_id, start_time, check_abort);
      load_site_rows(*connections[index].client, trace_, true, check_abort);
    });
  }

  checker::History observe_run(const RunClock& clock) {
    const ScopedAffinity affinity(cpus_.generator_cpus);
    std::optional<FaultInjector> injector;
    if (cluster_) {
      injector.emplace(trace_, clock, cluster_->get_cluster(), *emulated_faults_);
    }
    NodeMonitor monitor(cluster_ ? &cluster_->get_cluster() : nullptr, options_.samples_roles,
                        find_peak(workload_));
    for (const auto& driver : drivers_) {
      monitor.add_site(driver->get_client(), workload_.cluster);
    }
    follow_progress(clock, monitor);

    checker::History history{.epoch = clock.get_epoch(),
                             .coupling = options_.schema.coupling,
                             .host_samples = std::move(host_samples_)};
    if (injector) {
      history.fault_intervals = injector->wait_for_faults();
      history.stalls = injector->get_stalls();
      history.recoveries = injector->get_recoveries();
    }
    for (const RecoveryRecord& recovery : history.recoveries) {
      log_ << fmt::format(
          "Site {} served {} ms after its new nodes started: {} half lost, {} wholly lost\n",
          recovery.site, recovery.duration / milliseconds(1), recovery.half_lost_ids.size(),
          recovery.lost_ids.size());
    }
    history.sites.resize(drivers_.size());
    run_concurrently(drivers_.size(), [&](std::size_t index) {
      history.sites[index] = drivers_[index]->finish_run();
    });
    std::map<SiteId, std::vector<NodeRecord>> nodes = monitor.finish_records();
    for (SiteRecord& site : history.sites) {
      site.nodes = std::move(nodes[site.site]);
    }
    check_nodes();
    return history;
  }

  void follow_progress(const RunClock& clock, NodeMonitor& monitor) {
    log_ << "  time_s  readings/s    checks/s    failed/s   actions/s    failed/s\n" << std::flush;
    const Duration end = get_quiet_time(trace_);
    const Duration begin = std::min(clock.get_time(), -workload_.warmup);
    for (Duration time = begin / kSampleInterval * kSampleInterval; time < end;
         time += kSampleInterval) {
      clock.sleep_until(time);
      check_interrupt(options_.is_interrupted);
      check_nodes();
      if (time >= Duration{} && time <= workload_.duration) {
        monitor.sample_nodes(time);
        host_samples_.push_back(sample_host(time));
      }
      if (time % std::chrono::seconds(1) == Duration{} && time > -workload_.warmup &&
          time <= workload_.duration) {
        print_progress(time);
      }
    }
    clock.sleep_until(end);
  }

  void print_progress(Duration time) {
    log_ << fmt::format("{:>8}", time / std::chrono::seconds(1));
    for (std::size_t index = 0; index < kProgressCounters.size(); ++index) {
      std::uint64_t total = 0;
      for (const auto& driver : drivers_) {
        total += driver->get_progress(kProgressCounters[index]);
      }
      log_ << fmt::format("{:>12}", total - std::exchange(printed_totals_[index], total));
    }
    log_ << '\n' << std::flush;
  }

  const Trace& trace_;
  const Workload& workload_;
  const RunOptions& options_;
  std::ostream& log_;
  const CpuAssignment cpus_;
  std::optional<TestCluster> cluster_;
  std::optional<EmulatedFaults> emulated_faults_;
  std::vector<std::unique_ptr<SiteDriver>> drivers_;
  std::vector<HostSample> host_samples_;
  std::array<std::uint64_t, kProgressCounters.size()> printed_totals_{};
};

void validate_external_cluster(const Workload& workload, const RunOptions& options) {
  const config::ClusterConfig config = config::load_cluster_config(options.cluster_file);
  const ClusterSpec& spec = workload.cluster;
  if (config.sites.size() < spec.site_count ||
      config.sites[0].shards.front().size() != spec.replica_count) {
    throw WorkloadError(fmt::format("the workload needs {} sites x {} replicas, but {} has {} x {}",
                                    spec.site_count, spec.replica_count,
                                    options.cluster_file.string(), config.sites.size(),
                                    config.sites[0].shards.front().size()));
  }
  for (SiteId site = 0; site < spec.site_count; ++site) {
    if (config.sites[site].shards.size() != spec.get_shard_count(site)) {
      throw WorkloadError(fmt::format("site {0} of {1} has {2} shards: pass --shards {0}={2}", site,
                                      options.cluster_file.string(),
                                      config.sites[site].shards.size()));
    }
  }
  if (options.generator_count > spec.site_count) {
    throw WorkloadError(fmt::format("{} generators are more than the {} sites",
                                    options.generator_count, spec.site_count));
  }
  if (!options.has_external_faults && absl::c_any_of(workload.faults, [](const Fault& fault) {
        return fault.kind != FaultKind::kFeedStall;
      })) {
    throw WorkloadError(
        "[[faults]] cannot be injected into --cluster: inject them externally and pass "
        "--external-faults");
  }
}

}  // namespace

void check_interrupt(const std::atomic<bool>* is_interrupted) {
  if (is_interrupted != nullptr && *is_interrupted) {
    throw std::runtime_error("interrupted");
  }
}

void check_node_exits(launcher::LocalCluster& cluster, bool restarts_stopped_nodes) {
  for (const launcher::NodeExit& exit : cluster.get_processes().collect_exits()) {
    if (!restarts_stopped_nodes || !exit.is_clean) {
      throw std::runtime_error(
          fmt::format("node {} crashed: {}", config::format_node(exit.node), exit.description));
    }
    cluster.get_processes().start_node(exit.node);
  }
}

checker::History run_trace(const Trace& trace, const RunOptions& options, std::ostream& log) {
  if (!options.cluster_file.empty()) {
    validate_external_cluster(trace.workload, options);
  }
  Runner runner(trace, options, log);
  try {
    return runner.perform_run();
  } catch (const std::runtime_error&) {
    // A crashed node explains the failure better than the timeout that it caused.
    runner.check_nodes();
    throw;
  }
}

}  // namespace firmdb::bench
