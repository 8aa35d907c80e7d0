// Decides what each host of a deployed run does. These functions contact no host, and throw
// std::runtime_error for a workload that cannot run on the given hosts.
#pragma once

#include "bench/checker/history.h"
#include "bench/schema/schema.h"
#include "config/cluster_config.h"

namespace firmdb::bench {

struct LayoutOptions {
  /// Empty: the workload's layout, with default tunables.
  std::filesystem::path cluster_file;
  /// If not empty, these replace the addresses. With one for each node, they are in node order.
  /// Otherwise a node runs on the host whose index is its location modulo their number.
  std::vector<std::string> node_hosts;
  /// The nodes of each of `node_hosts` use consecutive ports.
  std::uint16_t first_port = 7400;
  /// A site's generator runs on the host whose index is the site modulo their number.
  /// Empty: on the host of the site's first replica.
  std::vector<std::string> generator_hosts;
  bool emulates_network = false;
  /// Subtracted from each emulated round trip.
  double lan_rtt_ms = 0;
};

struct HostPlan {
  std::string name;
  /// In increasing order. Empty: the host has no generator.
  std::vector<SiteId> generated_sites;
};

/// What all hosts must agree on, apart from the cluster file and the start time.
struct DeploymentPlan {
  /// Unique, and usable as a file name.
  std::string run_name;
  checker::TraceSource source;
  SchemaOptions schema;
  /// The first runs node 0.0, and merges the records.
  std::vector<HostPlan> hosts;
  /// TCP on the first host, and UDP on every host for the BareProbe.
  std::uint16_t collector_port = 7300;
  /// On a host with nodes and a generator, the nodes' share of the CPUs. 0: they share all.
  std::uint32_t server_core_count = 0;
  /// From the last deadline until the first host has all records.
  std::uint32_t record_timeout_seconds = 180;
  /// nullopt: as measured.
  std::optional<double> clock_tolerance_ms;
  bool keeps_data = false;
  bool keeps_record = false;
};

/// The result has the default directories, whatever `options.cluster_file` says.
config::ClusterConfig plan_cluster(const Workload& workload, const LayoutOptions& options);
/// The hosts of the nodes in node order, then those that only generate load.
std::vector<HostPlan> plan_hosts(const config::ClusterConfig& config, const LayoutOptions& options);

}  // namespace firmdb::bench
