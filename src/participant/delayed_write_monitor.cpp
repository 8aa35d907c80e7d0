#include "participant/delayed_write_monitor.h"

#include <ranges>

namespace firmdb::participant {
namespace {

/// A row is examined at most this often, because that takes time for each of its intents.
constexpr Duration kMinCheckInterval = std::chrono::milliseconds(5);
/// For the log writes, batching and queueing of an attempt, or of a preemption.
constexpr Duration kProcessingTime = std::chrono::milliseconds(20);

/// False if `blocker` may delay the write of `committed` until its own deadline. `Rank` has a
/// criticality and a deadline.
template <typename Rank>
bool outranks(const Rank& committed, const RowIntents::Entry& blocker) {
  return blocker.criticality < committed.criticality ||
         (blocker.criticality == committed.criticality &&
          blocker.deadline > committed.deadline + kAnswerGrace);
}

// An intent never moves to an earlier position, so a committed write gets no further blockers.
bool has_outranked_blocker(const RowIntents& row, const PreparedAttempt& committed) {
  for (const RowIntents::Entry& entry : std::span(row.entries).subspan(row.scheduled_count)) {
    if (entry.timestamp > committed.timestamp) {
      break;
    }
    if (!entry.is_committed && outranks(committed.header, entry)) {
      return true;
    }
  }
  return false;
}

RowIntents& get_intents(const state::RowEntry& row) {
  return *static_cast<RowIntents*>(row.overlay);
}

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
        if (intent.row != nullptr && intent.operation.kind &&
            intent.row_intents->check_at > port_.node.now.monotonic + kMinCheckInterval &&
            has_outranked_blocker(*intent.row_intents, attempt)) {
          arm_timer(*intent.row, port_.node.now.monotonic);
        }
      }
    }
  }
}

void DelayedWriteMonitor::arm_timer(state::RowEntry& row, MonotonicTime time) {
  time = std::max(time, port_.node.now.monotonic + kMinCheckInterval);
  if (RowIntents& intents = get_intents(row); time < intents.check_at) {
    intents.check_at = time;
    timers_.add_timer(time, &row);
  }
}

// An attempt that nothing delays is proposed within two round trips, and a preemption before that
// would restart work for little gain.
MonotonicTime DelayedWriteMonitor::find_preemption_time(const PreparedAttempt& blocker,
                                                        const RowIntents::Entry& committed) const {
  const AttemptHeader& header = blocker.header;
  const bool is_less_critical = header.criticality < committed.criticality;
  const ShardId home = header.get_home();
  const Duration round_trip =
      home == port_.get_shard() ? Duration() : port_.router.get_round_trip(home);
  const MonotonicTime overdue_at = blocker.vote->voted_at + (2 * round_trip) + kProcessingTime;
  const MonotonicTime needed_at =
      port_.node.to_monotonic(committed.deadline) - round_trip - kProcessingTime;
  return is_less_critical ? std::min(overdue_at, needed_at) : std::max(overdue_at, needed_at);
}

void DelayedWriteMonitor::check_row(state::RowEntry& row) {
  RowIntents& intents = get_intents(row);
  const MonotonicTime now = port_.node.now.monotonic;
  MonotonicTime check_at = MonotonicTime::max();
  // The highest-ranked committed write after the current entry.
  const RowIntents::Entry* committed = nullptr;
  for (const RowIntents::Entry& entry :
       std::span(intents.entries).subspan(intents.scheduled_count) | std::views::reverse) {
    if (entry.is_committed && entry.is_write) {
      if (committed == nullptr || std::tie(entry.criticality, committed->deadline) >
                                      std::tie(committed->criticality, entry.deadline)) {
        committed = &entry;
      }
    } else if (!entry.is_committed && committed != nullptr && outranks(*committed, entry)) {
      const MonotonicTime time = find_preemption_time(*entry.intent->owner, *committed);
      if (time <= now) {
        conflicts_.preempt_blocker(entry.intent->owner->header.id, committed->criticality,
                                   entry.intent->operation.key);
      }
      check_at = std::min(check_at, time <= now ? now + kPreemptionInterval : time);
    }
  }
  intents.check_at = MonotonicTime::max();
  arm_timer(row, check_at);
}

MonotonicTime DelayedWriteMonitor::poll() {
  const MonotonicTime now = port_.node.now.monotonic;
  timers_.run_due_timers(now, [&](state::RowEntry* row) {
    if (row->overlay != nullptr && get_intents(*row).check_at <= now) {
      check_row(*row);
    }
  });
  return timers_.get_next_time();
}

}  // namespace firmdb::participant
