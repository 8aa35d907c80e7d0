// Applies a CpuPlacement as the node's role and load change, and detects a shortage of CPUs. The
// shard's thread makes all calls.
#pragma once

#include <functional>

#include "base/cpu_pressure.h"
#include "server/cpu_balancer.h"
#include "server/idle_cpu_probe.h"
#include "server/pin_schedule.h"
#include "server/stall_watchdog.h"
#include "server/thread_time.h"

namespace firmdb::server {

class CpuGovernor {
 public:
  CpuGovernor(CpuPlacement placement, std::function<void(const CpuList&)> confine_log_thread);

  void set_leader(bool is_leader, MonotonicTime now);
  /// Returns true if it took a sample.
  bool poll(MonotonicTime now);

  [[nodiscard]] CpuPressure get_pressure() const;

 private:
  [[nodiscard]] bool is_contended() const { return sampled_at_ < contended_until_; }
  [[nodiscard]] bool is_host_saturated() const { return sampled_at_ < saturated_until_; }
  void update_pin(MonotonicTime now);
  void update_pressure(double utilization, MonotonicTime now);
  /// Returns CpuBalance::utilization.
  double rebalance_node(MonotonicTime now);

  const CpuPlacement placement_;
  const std::function<void(const CpuList&)> confine_log_thread_;

  PinSchedule pin_schedule_;
  std::optional<IdleCpuProbe> leader_cpu_probe_;
  std::optional<StallWatchdog> watchdog_;
  /// The node leads, and has a CPU reserved for that.
  bool has_leader_cpu_ = false;
  bool is_pinned_ = false;
  /// These two are used with CpuPlacement::first_balanced_cpu.
  std::optional<HostLoad> host_load_;
  std::optional<int> balanced_cpu_;

  MonotonicTime sampled_at_;
  ThreadTimes times_;
  /// The recent shares of time that the thread ran, and waited for a CPU.
  double run_share_ = 0;
  double wait_share_ = 0;
  MonotonicTime contended_until_;
  MonotonicTime saturated_until_;
};

}  // namespace firmdb::server
