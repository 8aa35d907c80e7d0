// Reports outcome_unknown for a firing whose handoff is unconfirmed at its deadline. Its home may
// know nothing of it, or may have committed it, so no site can tell more until the repair.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sched/timer_queue.h"
#include "site/leader_port.h"
#include "state/firing.h"

namespace firmdb::rules {

class OverdueHandoffMonitor {
 public:
  /// `port` must outlive the monitor.
  explicit OverdueHandoffMonitor(site::LeaderPort& port) : port_(port) {}

  /// Ignores a `firing` that its home has logged with its vote, and so answers on time itself.
  void watch_handoff(const state::Firing& firing);
  void confirm_handoff(const TransactionId& id) { start_times_.erase(id); }
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  site::LeaderPort& port_;
  /// When this leader first sent each unconfirmed handoff.
  absl::flat_hash_map<TransactionId, MonotonicTime> start_times_;
  sched::TimerQueue<TransactionId> timers_;
};

}  // namespace firmdb::rules
