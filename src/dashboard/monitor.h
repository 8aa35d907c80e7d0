// Polls every node on its own thread, so the load on the cluster does not depend on the number of
// viewers. The public methods are thread-safe and do not wait for the cluster.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "config/cluster_config.h"
#include "dashboard/action_sampler.h"
#include "dashboard/activity.h"
#include "dashboard/json.h"
#include "launcher/replica_list_watcher.h"

namespace firmdb::dashboard {

struct MonitorOptions {
  ClientOptions client;
  /// Also the timeout after which a node is unreachable.
  unsigned poll_interval_ms = 500;
};

class Monitor {
 public:
  static constexpr std::size_t kMaxHistorySize = 240;

  /// Blocks for the first poll. `sampler` must outlive this object. Throws
  /// std::runtime_error.
  Monitor(MonitorOptions options, ActionSampler& sampler);

  /// The JSON document that the page renders.
  [[nodiscard]] std::string get_state() const;
  [[nodiscard]] std::vector<launcher::NodeReport> get_reports() const;

 private:
  using Clock = std::chrono::steady_clock;

  void run_polling_loop(const std::stop_token& stop_token);
  void poll_cluster();
  void record_activity(const Activity& activity, Milliseconds duration);
  [[nodiscard]] Json describe_sites(const std::vector<launcher::NodeReport>& reports) const;

  const MonitorOptions options_;
  ActionSampler& sampler_;
  const Clock::time_point started_at_ = Clock::now();

  // Owned by the polling thread.
  launcher::ReplicaListWatcher watcher_;
  const config::ClusterConfig& config_ = watcher_.get_config();
  const launcher::StatusProbe probe_;
  ActivityTracker tracker_;
  std::deque<Json> history_;
  Clock::time_point polled_at_ = started_at_;
  /// The Unix time of the latest poll that a node answered; null before it.
  Json updated_at_ms_;
  /// For each site, its latest interval that had a reading.
  std::map<SiteId, Json> latest_readings_;

  mutable std::mutex mutex_;
  std::string state_;
  std::vector<launcher::NodeReport> reports_;

  std::jthread thread_;
};

}  // namespace firmdb::dashboard
