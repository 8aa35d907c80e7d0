// Performs one run of a trace against a cluster.
#pragma once

#include <atomic>
#include <iosfwd>

#include "bench/checker/history.h"
#include "bench/driver/test_cluster.h"
#include "bench/schema/schema.h"

namespace firmdb::bench {

struct RunOptions {
  SchemaOptions schema;
  /// The file of a running cluster. Empty: start one, as `test_cluster` describes.
  std::filesystem::path cluster_file;
  TestClusterOptions test_cluster;
  /// With `cluster_file`: the caller injects the workload's faults at their scheduled times.
  bool has_external_faults = false;
  /// This generator drives the sites whose index modulo `generator_count` is `generator_index`.
  std::uint32_t generator_index = 0;
  std::uint32_t generator_count = 1;
  /// If not empty, it drives these sites instead. In increasing order.
  std::vector<SiteId> sites;
  /// Start of warm-up. nullopt: as soon as the set-up is complete.
  std::optional<WallTime> start_time;
  /// Number of I/O threads. 0: one for each CPU that the servers leave.
  std::uint32_t thread_count = 0;
  /// Start a node again that has exited with code 0, as after an operator's SIGTERM.
  bool restarts_stopped_nodes = false;
  /// Record each node's role with every usage sample.
  bool samples_roles = false;
  /// If not null, setting it ends the run with an exception.
  const std::atomic<bool>* is_interrupted = nullptr;
};

/// Throws if `is_interrupted` is not null and is set.
void check_interrupt(const std::atomic<bool>* is_interrupted);
/// Throws if a node has exited other than by an injected fault.
void check_node_exits(launcher::LocalCluster& cluster, bool restarts_stopped_nodes = false);

/// Returns the history of this generator's sites, without its `source`, and writes progress lines
/// to `log`. Throws std::runtime_error if the run cannot be completed, as when a node crashes.
checker::History run_trace(const Trace& trace, const RunOptions& options, std::ostream& log);

}  // namespace firmdb::bench
