#include "participant/delayed_write_monitor.h"

#include <ranges>

namespace firmdb::participant {
namespace {

/// A row is examined at most this often, because that takes time for each of its intents.
constexpr Duration kMinCheckInterval = std::chrono::milliseconds(5);
/// For the log writes, batching and queueing of an attempt, or of a preemption.
constexpr Duration kProcessingTime = std::chrono::milliseconds(20);

}  // namespace

DelayedWriteMonitor::DelayedWriteMonitor(site::LeaderPort& port, IntentIndex& intents,
                                         ConflictManager& conflicts)
    : port_(port), intents_(intents), conflicts_(conflicts) {
  intents_.get_blocks().visit_all(
      [&](const IntentIndex::Block& block) { watch_commits(block, state::kAllSlots); });
}

void DelayedWriteMonitor::watch_commits(const IntentIndex::Block& block, SlotMask slots) {
  for (const std::unique_ptr<PreparedVote>& vote : block.votes) {
    for (const Slot slot : state::SlotRange(slots & vote->logged.yes_slots)) {
      const PreparedAttempt& attempt = vote->get_attempt(slot);
      if (attempt.stage != PreparedAttempt::Stage::kCommitted) {
        continue;
      }
      for (const Intent& intent : attempt.intents) {
        RowIntents* row = intent.row != nullptr ? intent.row_intents : nullptr;
        if (row != nullptr && intent.operation.kind && row->scheduled_count < row->entries.size() &&
            row->entries[row->scheduled_count].timestamp <= attempt.timestamp) {
          arm_timer(*row, port_.node.now.monotonic);
        }
      }
    }
  }
}

void DelayedWriteMonitor::arm_timer(RowIntents& row, MonotonicTime time) {
  time = std::max(time, port_.node.now.monotonic + kMinCheckInterval);
  if (time < row.check_at) {
    row.check_at = time;
    timers_.add_timer(time, program::Key(row.entries.front().intent->operation.key));
  }
}

// An attempt that nothing delays is proposed within two round trips, and a preemption before that
// would restart work for little gain.
MonotonicTime DelayedWriteMonitor::find_preemption_time(const PreparedAttempt& blocker,
                                                        const AttemptHeader& committed) const {
  const AttemptHeader& header = blocker.header;
  const bool is_less_critical = header.criticality < committed.criticality;
  if (!is_less_critical && (header.criticality > committed.criticality ||
                            header.deadline <= committed.deadline + kAnswerGrace)) {
    return MonotonicTime::max();
  }
  const ShardId home = header.get_home();
  const Duration round_trip =
      home == port_.get_shard() ? Duration() : port_.router.get_round_trip(home);
  const MonotonicTime overdue_at = blocker.vote->voted_at + (2 * round_trip) + kProcessingTime;
  const MonotonicTime needed_at =
      port_.node.to_monotonic(committed.deadline) - round_trip - kProcessingTime;
  return is_less_critical ? std::min(overdue_at, needed_at) : std::max(overdue_at, needed_at);
}

void DelayedWriteMonitor::check_row(RowIntents& row) {
  const MonotonicTime now = port_.node.now.monotonic;
  MonotonicTime check_at = MonotonicTime::max();
  // The highest-ranked committed write after the current entry.
  const AttemptHeader* committed = nullptr;
  for (const RowIntents::Entry& entry :
       std::span(row.entries).subspan(row.scheduled_count) | std::views::reverse) {
    if (entry.is_committed && entry.intent->operation.kind) {
      const AttemptHeader& header = entry.intent->owner->header;
      if (committed == nullptr || std::tie(header.criticality, committed->deadline) >
                                      std::tie(committed->criticality, header.deadline)) {
        committed = &header;
      }
    } else if (!entry.is_committed && committed != nullptr) {
      const MonotonicTime time = find_preemption_time(*entry.intent->owner, *committed);
      if (time <= now) {
        conflicts_.preempt_blocker(entry.intent->owner->header.id, committed->criticality,
                                   entry.intent->operation.key);
      }
      check_at = std::min(check_at, time <= now ? now + kPreemptionInterval : time);
    }
  }
  row.check_at = MonotonicTime::max();
  arm_timer(row, check_at);
}

MonotonicTime DelayedWriteMonitor::poll() {
  const MonotonicTime now = port_.node.now.monotonic;
  timers_.run_due_timers(now, [&](const program::Key& key) {
    if (RowIntents* row = intents_.find_row_intents(key); row != nullptr && row->check_at <= now) {
      check_row(*row);
    }
  });
  return timers_.get_next_time();
}

}  // namespace firmdb::participant
