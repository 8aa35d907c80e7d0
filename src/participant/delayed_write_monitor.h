// A committed write is applied, and reaches the change stream, only after the undecided intents
// before it are decided. This preempts those of lower rank that take too long.
#pragma once

#include "participant/conflict_manager.h"
#include "participant/intent_index.h"

namespace firmdb::participant {

class DelayedWriteMonitor {
 public:
  /// Watches the commits of earlier terms. The references must outlive the monitor.
  DelayedWriteMonitor(site::LeaderPort& port, IntentIndex& intents, ConflictManager& conflicts);

  /// Ignores those of `slots` that are not committed.
  void watch_commits(const IntentIndex::Block& block, SlotMask slots);
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  void arm_timer(state::RowEntry& row, MonotonicTime time);
  void check_row(state::RowEntry& row);
  /// Requires that the write of `committed` outranks `blocker`.
  [[nodiscard]] MonotonicTime find_preemption_time(const PreparedAttempt& blocker,
                                                   const RowIntents::Entry& committed) const;

  site::LeaderPort& port_;
  IntentIndex& intents_;
  ConflictManager& conflicts_;
  /// A row's memory may have been freed or reused since. RowIntents::check_at tells.
  sched::TimerQueue<state::RowEntry*> timers_;
};

}  // namespace firmdb::participant
