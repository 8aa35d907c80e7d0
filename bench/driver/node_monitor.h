// Samples the resource usage and the status of the nodes of this generator's sites.
#pragma once

#include <map>
#include <mutex>

#include "bench/record/site_record.h"
#include "firmdb/client.h"
#include "launcher/local_cluster.h"

namespace firmdb::bench {

/// Converts one node's metrics, which start at 0 in each process, to cumulative samples.
class UsageSampler {
 public:
  /// Ignores a status that is older than the last sample.
  void append_sample(const NodeStatus& status, Duration time, std::vector<UsageSample>& samples);

 private:
  double last_cpu_seconds_ = 0;
  UsageSample before_restart_;
};

/// Not thread-safe. The clients and the cluster must stay valid while its methods are called.
class NodeMonitor {
 public:
  /// If `cluster` is nullptr, usage is taken from the nodes' metrics instead of the operating
  /// system. With `samples_roles`, every sample asks each node for its role.
  NodeMonitor(launcher::LocalCluster* cluster, bool samples_roles, Interval peak)
      : cluster_(cluster), samples_roles_(samples_roles), peak_(peak) {}

  /// Adds the nodes of the client's home site.
  void add_site(Client& client, const ClusterSpec& spec);

  /// Does not wait for any node. The first call also records each node's initial status, and
  /// those at both ends of the peak its status then.
  void sample_nodes(Duration time);
  /// Waits for the final status of each node, and returns the records by site.
  std::map<SiteId, std::vector<NodeRecord>> finish_records();

 private:
  /// Shared with status callbacks, which may outlive the monitor.
  struct Node {
    NodeId id;
    Client* client = nullptr;
    std::mutex mutex;
    UsageSampler sampler;
    NodeRecord record;
  };

  launcher::LocalCluster* cluster_;
  bool samples_roles_;
  Interval peak_;
  std::vector<std::shared_ptr<Node>> nodes_;
  bool is_first_sample_ = true;
};

}  // namespace firmdb::bench
