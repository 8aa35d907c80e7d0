#include "bench/deploy/host_run.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <ostream>
#include <set>

#include "base/cpu_affinity.h"
#include "bench/deploy/bare_probe.h"
#include "bench/deploy/bundle.h"
#include "bench/driver/host_usage.h"
#include "bench/driver/site_driver.h"
#include "bench/score/criteria.h"
#include "launcher/cluster_health.h"
#include "net/clocks.h"

namespace firmdb::bench {
namespace {

/// The node whose clock every host compares its own with.
constexpr NodeId kReferenceNode{0, 0};
constexpr int kClockSampleCount = 16;
/// How long the bare probe runs before the warm-up.
constexpr Duration kIdleProbeTime = std::chrono::seconds(2);

CpuAssignment assign_host_cpus(const DeploymentPlan& plan, const HostPlan& host,
                               const std::filesystem::path& cluster_file) {
  const std::vector<int> cpus = list_allowed_cpus();
  if (plan.server_core_count == 0 || host.generated_sites.empty() ||
      config::load_cluster_config(cluster_file).list_host_nodes(host.name).empty()) {
    return {cpus, cpus};
  }
  return assign_cpus(cpus, plan.server_core_count);
}

/// Without [network], no process reads the table, and plan_cluster() has refused the faults that
/// need it.
std::shared_ptr<net::LinkEmulation> open_emulation(const config::ClusterConfig& config,
                                                   const Workload& workload) {
  return config.network ? net::LinkEmulation::open_file(config.get_emulation_file())
                        : net::LinkEmulation::create_in_memory(workload.network);
}

}  // namespace

HostRun::HostRun(const DeploymentPlan& plan, const HostPlan& host, const Trace& trace,
                 HostRunOptions options, std::ostream& log)
    : plan_(plan),
      host_(host),
      trace_(trace),
      options_(std::move(options)),
      log_(log),
      clock_(options_.start_time + trace.workload.warmup),
      cpus_(assign_host_cpus(plan, host, options_.cluster_file)),
      cluster_({.cluster_file = options_.cluster_file,
                .cpus = cpus_.server_cpus,
                .host = launcher::HostSelection{host.name, kHostRole}}),
      // The hosts' real clock offsets take the place of cluster.clock_skew_ms.
      emulated_faults_(trace, open_emulation(cluster_.get_config(), trace.workload),
                       /*skews_clocks=*/false),
      record_{.name = host.name, .emulates_network = cluster_.get_config().network.has_value()} {}

HostRun::~HostRun() {
  is_generator_cancelled_ = true;
  cluster_.get_processes().stop_nodes(cluster_.get_local_nodes());
  if (!plan_.keeps_data) {
    for (const NodeId node : cluster_.get_local_nodes()) {
      std::error_code ignored;
      std::filesystem::remove_all(cluster_.get_config().get_node_directory(node), ignored);
    }
  }
}

checker::History HostRun::perform_run() {
  log_ << fmt::format("Starting {} nodes and the generator of {} sites in {}\n",
                      cluster_.get_local_nodes().size(), host_.generated_sites.size(),
                      options_.cluster_file.parent_path().string())
       << std::flush;
  const Duration probe_start = -trace_.workload.warmup - kIdleProbeTime;
  const Duration probe_end = get_quiet_time(trace_);
  BareProbe probe(
      cluster_.get_config(),
      {.host = host_.name,
       .port = plan_.collector_port,
       .log_file = options_.cluster_file.parent_path() / "bare-probe.log",
       .start_time = clock_.get_epoch() + probe_start,
       .round_count = static_cast<std::size_t>((probe_end - probe_start) / kBareRoundInterval),
       .neighbor_count = trace_.workload.actions.neighbors});
  cluster_.start_nodes();
  wait_until_ready();
  record_clock_offset();
  FaultInjector injector(trace_, clock_, cluster_, emulated_faults_);
  if (!host_.generated_sites.empty()) {
    start_generator();
  }
  wait_until([&] { return clock_.get_time() >= -trace_.workload.warmup; });
  const Duration initial_steal_time = sample_host({}).steal_time;
  wait_until([&] { return clock_.get_time() >= get_quiet_time(trace_); });
  record_.steal_time = sample_host({}).steal_time - initial_steal_time;
  wait_until([&] { return !generator_.valid(); });

  history_.source = plan_.source;
  history_.epoch = clock_.get_epoch();
  history_.coupling = plan_.schema.coupling;
  history_.fault_intervals = injector.wait_for_faults();
  history_.stalls = injector.get_stalls();
  record_.fault_targets = injector.get_targets();
  record_clock_offset();
  record_.bare_records = probe.finish_records();
  for (BareRecord& record : record_.bare_records) {
    record.start = probe_start;
  }
  history_.hosts = {record_};
  return std::move(history_);
}

WallTime HostRun::get_record_deadline() const {
  return clock_.get_epoch() + get_quiet_time(trace_) +
         std::chrono::seconds(plan_.record_timeout_seconds);
}

void HostRun::wait_until(const std::function<bool()>& condition) {
  while (!condition()) {
    options_.poll_events();
    check_nodes();
    if (generator_.valid() && generator_.wait_for(Duration{}) == std::future_status::ready) {
      history_ = generator_.get();
    }
  }
}

void HostRun::wait_until_ready() {
  std::set<SiteId> sites(host_.generated_sites.begin(), host_.generated_sites.end());
  // The generator of site 0 creates the schema, for which the other generators wait.
  const bool needs_all_sites = sites.contains(0);
  for (const NodeId node : cluster_.get_local_nodes()) {
    sites.insert(node.site);
  }
  const config::ClusterConfig& config = cluster_.get_config();
  std::vector<NodeId> nodes = config.list_nodes();
  std::erase_if(nodes, [&](NodeId node) {
    return !needs_all_sites && !sites.contains(node.site) && node != kReferenceNode;
  });
  // A probe of its own, so that no session with every node lasts through the run.
  const launcher::StatusProbe probe(options_.cluster_file, kHostRole,
                                    launcher::StatusProbe::kDefaultTimeout, *sites.begin());
  wait_until([&] {
    std::vector<std::string> problems;
    for (const launcher::NodeReport& report : probe.query_nodes(nodes)) {
      if (report.get_role() == "leader" || report.get_role() == "follower") {
        std::erase(nodes, report.node);
      } else {
        problems.push_back(fmt::format(
            "{} ({}) is {}", config::format_node(report.node),
            config::format_address(config.get_replica(report.node).address), report.get_role()));
      }
    }
    if (net::read_wall_clock() > options_.start_time) {
      check_nodes();
      throw std::runtime_error(fmt::format("the nodes were not ready before --start-at{}{}",
                                           problems.empty() ? "" : ": ",
                                           fmt::join(problems, ", ")));
    }
    return nodes.empty();
  });
  // Opens the sessions through which a fault's target is resolved.
  nodes = config.list_nodes();
  std::erase_if(nodes, [&](NodeId node) {
    return std::ranges::count(cluster_.get_local_nodes(), node.site, &NodeId::site) == 0;
  });
  std::ignore = cluster_.get_status_probe().query_nodes(nodes);
}

void HostRun::start_generator() {
  const ScopedAffinity affinity(cpus_.generator_cpus);
  generator_ = std::async(std::launch::async, [this] {
    return run_trace(trace_,
                     {.schema = plan_.schema,
                      .cluster_file = options_.cluster_file,
                      .has_external_faults = true,
                      .sites = host_.generated_sites,
                      .start_time = options_.start_time,
                      .is_interrupted = &is_generator_cancelled_},
                     log_);
  });
}

/// Keeps the sample with the shortest round trip. Records nothing if the node does not answer.
void HostRun::record_clock_offset() {
  const launcher::StatusProbe probe(options_.cluster_file, kHostRole, std::chrono::seconds(5));
  std::vector<Interval> samples;
  while (samples.size() < kClockSampleCount) {
    const auto offset = launcher::measure_clock_offset(probe.query_nodes({kReferenceNode}).front());
    if (!offset) {
      log_ << "The clock offset is unknown, because node 0.0 does not answer\n" << std::flush;
      return;
    }
    samples.push_back({-offset->maximum, -offset->minimum});
  }
  const Interval best =
      std::ranges::min(samples, {}, [](Interval sample) { return sample.end - sample.begin; });
  record_.clock_offsets.push_back(best);
  log_ << fmt::format("The clock offset from node 0.0 is between {:+.2f} and {:+.2f} ms\n",
                      to_milliseconds(best.begin), to_milliseconds(best.end))
       << std::flush;
}

}  // namespace firmdb::bench
