// Reports outcome_unknown for a firing whose handoff is unconfirmed at its deadline. Its home may
// know nothing of it, or may have committed it, so no site can tell more until the repair.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "sched/timer_queue.h"
#include "site/leader_port.h"
#include "state/firing.h"

namespace firmdb::rules {

class OverdueHandoffMonitor {
 public:
  /// `port` must outlive the monitor.
  explicit OverdueHandoffMonitor(site::LeaderPort& port)
      : port_(port), predecessor_time_(port.log.get_horizon() + site::kHorizonLag) {}

  /// Ignores a `firing` that its home has logged with its vote, and so answers on time itself.
  void watch_handoff(const state::Firing& firing);
  void confirm_handoff(const TransactionId& id) { start_times_.erase(id); }
  /// Call when the firing leaves the log, so that no later leader watches it.
  void finish_handoff(const TransactionId& id) { unfinished_ids_.erase(id); }
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  /// `time_left` is until the latest report time. `is_inherited`: an earlier leader fired `id`.
  [[nodiscard]] Duration compute_report_delay(const TransactionId& id, Duration time_left,
                                              bool is_inherited) const;

  site::LeaderPort& port_;
  /// The steady time of the last log entry of an earlier leader.
  const WallTime predecessor_time_;
  /// When this leader first sent each unconfirmed handoff.
  absl::flat_hash_map<TransactionId, MonotonicTime> start_times_;
  sched::TimerQueue<TransactionId> report_timers_;
  /// A confirmation is not logged. Instead, a handoff that is unfinished at its latest report time
  /// causes a log entry, whose time tells the next leader that no notice is missing.
  absl::flat_hash_set<TransactionId> unfinished_ids_;
  sched::TimerQueue<TransactionId> entry_timers_;
};

}  // namespace firmdb::rules
