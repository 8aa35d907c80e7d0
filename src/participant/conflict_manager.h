// Decides who waits and who is aborted when attempts need the same rows (2PL-HP).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "participant/ended_readers.h"
#include "participant/lock_queue.h"
#include "participant/lock_table.h"
#include "sched/timer_queue.h"
#include "site/leader_port.h"

namespace firmdb::participant {

using site::Cause;

/// Which prepared attempts a waiting request asks their homes to abort.
enum class Preemption : std::uint8_t {
  kNone,
  /// For a waiter that no other attempt can be waiting for, so no deadlock is possible.
  kLessCritical,
  /// The same, and equally critical ones with over twice as much time left, and 250 ms more. For a
  /// contended row.
  kLessUrgent,
  /// All that rank lower by (criticality, deadline, id), which is a total order.
  kOutranked,
};

/// A victim whose home has not ended it after this time is reported again.
inline constexpr Duration kPreemptionInterval = std::chrono::milliseconds(50);

class ConflictManager {
 public:
  using WaitHandle = std::weak_ptr<Waiter>;

  ConflictManager(site::LeaderPort& port, sched::RunQueue& queue) : port_(port), queue_(queue) {}

  [[nodiscard]] bool has_capacity(Criticality criticality) const {
    return queue_.has_capacity(criticality);
  }
  void push_task(Criticality criticality, WallTime deadline, sched::RunQueue::Task task) {
    queue_.push_task(criticality, deadline, port_.node.now.monotonic, std::move(task));
  }

  /// Queues `task` at the attempt's criticality, or rejects the attempt if the queue is full.
  /// It is ordered by the earlier of `due_at` and the attempt's deadline.
  void schedule_request(const AttemptHeader& header, sched::RunQueue::Task task,
                        WallTime due_at = WallTime::max());
  /// Returns false after rejecting an attempt that is overdue.
  bool check_deadline(const AttemptHeader& header);
  /// The same, and also false for a reader that home has ended.
  bool check_active(const AttemptHeader& header) {
    return check_deadline(header) && !ended_readers_.is_ended(header.id);
  }
  /// Returns false after rejecting a reader whose locks this leader has taken away, or whose home
  /// has a later leader.
  bool check_locks(const AttemptHeader& header);
  /// `rows` is as in site::Rejection.
  void reject_attempt(const AttemptId& attempt, Cause cause, Criticality criticality,
                      program::KeyRange rows = {});

  /// Aborts, as `preemption` allows, the holders of locks that conflict with the range (as
  /// in LockTable). Appends the others to `blockers`. Returns the result of
  /// LockTable::find_conflicts().
  std::size_t clear_lock_conflicts(const AttemptHeader& requester, ByteView begin, ByteView end,
                                   LockMode mode, Preemption preemption, Blockers& blockers,
                                   program::ColumnMask columns = program::kAllColumns);
  void add_lock(const AttemptHeader& header, const program::KeyRange& range, LockMode mode,
                program::ColumnMask columns = program::kAllColumns);

  /// Aborts those of LockTable::list_timestamp_conflicts() that `preemption` allows. Returns the
  /// others.
  Blockers revoke_timestamp_locks(const AttemptHeader& requester, program::KeyRangeView range,
                                  Timestamp timestamp, Preemption preemption);
  void set_locked_timestamp(const AttemptId& attempt, Timestamp timestamp) {
    locks_.set_timestamp(attempt, timestamp);
  }
  /// Releases the locks of `locked.reader`. Returns true if they let `intents` take their place at
  /// `locked.timestamp`, which must happen before any other request is served.
  bool try_convert_locks(const site::LockedTimestamp& locked, std::span<const Intent> intents);

  /// Records on the row `key` that a vote waits for its intents, so that a stream of lower-ranked
  /// attempts cannot starve it. These get no promise there, and with kExclusive no vote.
  void reserve_row(const AttemptHeader& waiter, ByteView key, LockMode mode);
  [[nodiscard]] bool has_reservation(const AttemptId& attempt) const {
    return reservations_.get_holders().contains(attempt);
  }
  /// Lists the reservations of `key` that outrank `requester` and conflict with `mode`.
  [[nodiscard]] Blockers list_reservations(const AttemptHeader& requester, ByteView key,
                                           LockMode mode) const;
  void release_reservations(const BlockId& block, SlotMask slots);
  [[nodiscard]] bool has_reservations() const { return !reservations_.empty(); }

  /// Releases the attempt's locks and reservations, and resumes the requests that wait for it.
  void release_attempt(AttemptId attempt);
  void release_slots(const BlockId& block, SlotMask slots);
  void handle_unlock(const site::Unlock& message);
  void release_locks_before_term(ShardId home, state::Term term);

  /// Schedules `retry` when release_attempt() is next called for any of `blockers`. `keys` has the
  /// row of each of them, or one for all. It may be empty if `preemption` is kNone.
  WaitHandle wait_for(const AttemptHeader& waiter, const Blockers& blockers, Preemption preemption,
                      sched::RunQueue::Task retry, std::span<const ByteView> keys = {});
  /// For a waiter without locks: runs `retry` when the row `key` is free and its LockQueue selects
  /// it.
  WaitHandle wait_for_lock(const AttemptHeader& waiter, ByteView key, WallTime lock_deadline,
                           const Blockers& blockers, sched::RunQueue::Task retry);
  [[nodiscard]] bool has_lock_queue(ByteView key) const { return queued_rows_.contains(key); }
  /// Schedules the `retry` of wait_for() now, unless it has been scheduled.
  void resume_waiter(const WaitHandle& handle);
  /// Asks the home of the prepared attempt `victim` to abort it, for work of `criticality` on the
  /// row `key`.
  void preempt_blocker(const AttemptId& victim, Criticality criticality, ByteView key);

  /// Until the deadline of `header`, wait_for() tells its home of each wait of its transaction.
  void report_waits(const AttemptHeader& header);

  /// Revokes locks whose deadline has passed, and the timestamp locks of silent homes. Returns
  /// when to call it again.
  MonotonicTime expire_locks();
  [[nodiscard]] const LockTable& get_locks() const { return locks_; }

 private:
  struct QueuedRow {
    LockQueue queue;
    /// Waits for the row's holders on behalf of `queue`, so that a release resumes one request.
    WaitHandle proxy;
  };
  struct WaitList {
    std::vector<std::shared_ptr<Waiter>> waiters;
    std::optional<MonotonicTime> preempted_at;
  };

  [[nodiscard]] bool should_preempt(const AttemptHeader& requester, const AttemptHeader& holder,
                                    Preemption preemption) const;
  void preempt_attempt(const AttemptId& victim, Criticality criticality, program::KeyRange rows);
  /// Aborts `holder` if `preemption` allows that, and otherwise returns false.
  bool try_revoke_locks(const AttemptHeader& requester, const AttemptHeader& holder,
                        program::KeyRangeView range, Preemption preemption);
  /// `rows` are those that another attempt needs, if any.
  void revoke_locks(const AttemptHeader& holder, const program::KeyRange& rows = {});
  void revoke_locks_of_silent_homes();
  /// Tells home of the wait if it has asked for that.
  std::shared_ptr<Waiter> make_waiter(const AttemptHeader& header, sched::RunQueue::Task retry);
  void add_waiter(const std::shared_ptr<Waiter>& waiter, const Blockers& blockers);
  void watch_holders(ByteView key, QueuedRow& row, const Blockers& holders);
  /// Runs the waiters of `key` until one of them has the row to itself, or waits again.
  void serve_lock_queue(const program::Key& key);

  site::LeaderPort& port_;
  sched::RunQueue& queue_;
  EndedReaders ended_readers_{port_.node};
  /// From release_locks_before_term().
  absl::btree_map<ShardId, state::Term> home_terms_;
  LockTable locks_;
  LockTable reservations_;
  sched::TimerQueue<AttemptId> lock_expiries_;
  MonotonicTime silence_check_at_;
  absl::flat_hash_map<AttemptId, WaitList> wait_lists_;
  absl::btree_map<program::Key, QueuedRow, std::less<>> queued_rows_;
  absl::flat_hash_set<TransactionId> reported_waiters_;
  sched::TimerQueue<TransactionId> report_expiries_;
};

}  // namespace firmdb::participant
