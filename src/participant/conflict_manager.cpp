#include "participant/conflict_manager.h"

#include <tuple>

namespace firmdb::participant {
namespace {

/// The holder of an overloaded row gets its lock with less time left than this.
constexpr Duration kMinDeadlineGap = std::chrono::milliseconds(250);
constexpr Duration kSilenceCheckInterval = std::chrono::milliseconds(5);

/// Returns one row on which the locks of `holder` conflict with a range, or else that range.
program::KeyRange find_contested_rows(const LockTable::Holder& holder, ByteView begin,
                                      ByteView end) {
  program::KeyRange requested{program::Key(begin), program::Key(end)};
  const auto lock = std::ranges::find_if(holder.locks, [&](const LockTable::Lock& held) {
    return held.range.is_point() && requested.contains(held.range.begin);
  });
  return lock != holder.locks.end() ? lock->range : requested;
}

bool is_waiting(const ConflictManager::WaitHandle& handle) {
  const std::shared_ptr<Waiter> waiter = handle.lock();
  return waiter && waiter->retry;
}

}  // namespace

bool ConflictManager::should_preempt(const AttemptHeader& requester, const AttemptHeader& holder,
                                     Preemption preemption) const {
  if (requester.is_probe()) {
    return false;
  }
  // Invariant: a parent outranks its children, which cannot commit without it.
  if (holder.parent == requester.transaction || requester.parent == holder.transaction) {
    return holder.parent == requester.transaction;
  }
  if (preemption == Preemption::kOutranked && requester.criticality == holder.criticality) {
    return std::tie(requester.deadline, requester.transaction, holder.id) <
           std::tie(holder.deadline, holder.transaction, requester.id);
  }
  if (preemption == Preemption::kLessUrgent && requester.criticality == holder.criticality) {
    return holder.deadline - requester.deadline >
           std::max(requester.deadline - port_.node.now.wall, kMinDeadlineGap);
  }
  return preemption != Preemption::kNone && requester.criticality > holder.criticality;
}

void ConflictManager::schedule_request(const AttemptHeader& header, sched::RunQueue::Task task,
                                       WallTime due_at) {
  if (has_capacity(header.criticality)) {
    push_task(header.criticality, std::min(header.deadline, due_at), std::move(task));
  } else {
    reject_attempt(header.id, Cause::kOverload, header.criticality);
  }
}

bool ConflictManager::check_deadline(const AttemptHeader& header) {
  if (header.deadline <= port_.node.now.wall ||
      !port_.node.is_plausible_deadline(header.deadline)) {
    reject_attempt(header.id, Cause::kDeadlinePassed, header.criticality);
    return false;
  }
  return true;
}

// Invariant: once a reader has lost its locks, this leader neither grants nor confirms any again.
bool ConflictManager::check_locks(const AttemptHeader& header) {
  const program::KeyRange* const rows = ended_readers_.find_revoked_rows(header.id);
  const auto home = home_terms_.find(header.get_home());
  if (rows == nullptr && (home == home_terms_.end() || header.id.block.term >= home->second)) {
    return true;
  }
  reject_attempt(header.id, Cause::kConflict, header.criticality,
                 rows != nullptr ? *rows : program::KeyRange());
  return false;
}

void ConflictManager::revoke_locks(const AttemptHeader& holder, const program::KeyRange& rows) {
  ended_readers_.revoke_reader(holder.id, rows);
  release_attempt(holder.id);
}

void ConflictManager::reject_attempt(const AttemptId& attempt, Cause cause, Criticality criticality,
                                     program::KeyRange rows) {
  port_.send_completion(attempt.block.home,
                        site::Rejection{.attempt = attempt,
                                        .cause = cause,
                                        .timestamp = port_.log.get_clock(),
                                        .rows = std::move(rows)},
                        criticality);
}

void ConflictManager::preempt_attempt(const AttemptId& victim, Criticality criticality,
                                      program::KeyRange rows) {
  port_.node.metrics.increment(site::Counter::kPreemptions);
  reject_attempt(victim, Cause::kConflict, criticality, std::move(rows));
}

void ConflictManager::preempt_blocker(const AttemptId& victim, Criticality criticality,
                                      ByteView key) {
  const MonotonicTime now = port_.node.now.monotonic;
  std::optional<MonotonicTime>& preempted_at = wait_lists_[victim].preempted_at;
  if (!preempted_at || now - *preempted_at >= kPreemptionInterval) {
    preempted_at = now;
    preempt_attempt(victim, criticality, {program::Key(key)});
  }
}

std::size_t ConflictManager::clear_lock_conflicts(const AttemptHeader& requester, ByteView begin,
                                                  ByteView end, LockMode mode,
                                                  Preemption preemption, Blockers& blockers,
                                                  program::ColumnMask columns) {
  if (locks_.empty()) {
    return 0;
  }
  Blockers conflicts;
  const std::size_t examined_count =
      locks_.find_conflicts(requester.transaction, begin, end, mode, conflicts, columns);
  for (const AttemptHeader* holder : conflicts) {
    if (!try_revoke_locks(requester, *holder, {begin, end}, preemption)) {
      blockers.push_back(holder);
    }
  }
  return examined_count;
}

bool ConflictManager::try_revoke_locks(const AttemptHeader& requester, const AttemptHeader& holder,
                                       program::KeyRangeView range, Preemption preemption) {
  if (preemption == Preemption::kNone || !should_preempt(requester, holder, preemption)) {
    return false;
  }
  const program::KeyRange rows =
      find_contested_rows(locks_.get_holders().at(holder.id), range.begin, range.end);
  preempt_attempt(holder.id, 0, rows);
  revoke_locks(holder, rows);
  return true;
}

Blockers ConflictManager::revoke_timestamp_locks(const AttemptHeader& requester,
                                                 program::KeyRangeView range, Timestamp timestamp,
                                                 Preemption preemption) {
  Blockers blockers;
  if (locks_.has_timestamp_locks()) [[unlikely]] {
    for (const AttemptHeader* holder :
         locks_.list_timestamp_conflicts(requester.transaction, range, timestamp)) {
      if (!try_revoke_locks(requester, *holder, range, preemption)) {
        blockers.push_back(holder);
      }
    }
  }
  return blockers;
}

// Invariant (P3): since the grant, no other transaction has had an intent on these rows, or has
// read them at or above the lock's timestamp.
bool ConflictManager::try_convert_locks(const site::LockedTimestamp& locked,
                                        std::span<const Intent> intents) {
  const std::optional<Timestamp> timestamp = locks_.find_locked_timestamp(locked.reader, intents);
  release_attempt(locked.reader);
  return timestamp && *timestamp <= locked.timestamp;
}

void ConflictManager::add_lock(const AttemptHeader& header, const program::KeyRange& range,
                               LockMode mode, program::ColumnMask columns) {
  if (locks_.add_lock(header, range, mode, port_.log.get_clock(), columns)) {
    lock_expiries_.add_timer(port_.node.to_monotonic(header.deadline), header.id);
  }
}

void ConflictManager::reserve_row(const AttemptHeader& waiter, ByteView key, LockMode mode) {
  if (reservations_.add_lock(waiter, {program::Key(key)}, mode)) {
    lock_expiries_.add_timer(port_.node.to_monotonic(waiter.deadline), waiter.id);
  }
}

Blockers ConflictManager::list_reservations(const AttemptHeader& requester, ByteView key,
                                            LockMode mode) const {
  Blockers holders;
  reservations_.find_conflicts(requester.transaction, key, {}, mode, holders);
  const auto outranked = std::ranges::remove_if(holders, [&](const AttemptHeader* holder) {
    return should_preempt(requester, *holder, Preemption::kOutranked);
  });
  holders.erase(outranked.begin(), outranked.end());
  return holders;
}

void ConflictManager::release_reservations(const BlockId& block, SlotMask slots) {
  for (const Slot slot : state::SlotRange(has_reservations() ? slots : 0)) {
    if (has_reservation({block, slot})) {
      release_attempt({block, slot});
    }
  }
}

void ConflictManager::release_attempt(AttemptId attempt) {
  locks_.release_locks(attempt);
  reservations_.release_locks(attempt);
  if (wait_lists_.empty()) {
    return;
  }
  const auto entry = wait_lists_.extract(attempt);
  if (entry.empty()) {
    return;
  }
  for (const std::shared_ptr<Waiter>& waiter : entry.mapped().waiters) {
    resume_waiter(waiter);
  }
}

void ConflictManager::resume_waiter(const WaitHandle& handle) {
  if (const std::shared_ptr<Waiter> waiter = handle.lock(); waiter && waiter->retry) {
    // A proxy has no deadline, and precedes the new requests for its row.
    push_task(waiter->criticality,
              waiter->deadline == WallTime::max() ? port_.node.now.wall : waiter->deadline,
              std::exchange(waiter->retry, nullptr));
  }
}

void ConflictManager::release_slots(const BlockId& block, SlotMask slots) {
  for (const Slot slot : state::SlotRange(wait_lists_.empty() ? 0 : slots)) {
    release_attempt({block, slot});
  }
}

void ConflictManager::handle_unlock(const site::Unlock& message) {
  if (port_.node.is_plausible_deadline(message.deadline)) {
    ended_readers_.end_reader(message.attempt, message.deadline);
  }
  release_attempt(message.attempt);
}

void ConflictManager::release_locks_before_term(ShardId home, state::Term term) {
  home_terms_[home] = term;
  const auto& holders = locks_.get_holders();
  auto holder = holders.lower_bound({{home}});
  while (holder != holders.end() && holder->first.block < BlockId{home, term}) {
    revoke_locks((holder++)->second.header);
  }
}

std::shared_ptr<Waiter> ConflictManager::make_waiter(const AttemptHeader& header,
                                                     sched::RunQueue::Task retry) {
  if (reported_waiters_.contains(header.transaction)) [[unlikely]] {
    reject_attempt(header.id, Cause::kWaiting, header.criticality);
  }
  return std::make_shared<Waiter>(Waiter{header.criticality, header.deadline, std::move(retry)});
}

void ConflictManager::add_waiter(const std::shared_ptr<Waiter>& waiter, const Blockers& blockers) {
  for (const AttemptHeader* blocker : blockers) {
    WaitList& list = wait_lists_[blocker->id];
    if (list.waiters.size() == list.waiters.capacity()) {
      std::erase_if(list.waiters, [&](const std::shared_ptr<Waiter>& other) {
        return !other->retry || other->deadline < port_.node.now.wall;
      });
      list.waiters.reserve(2 * list.waiters.size());
    }
    list.waiters.push_back(waiter);
  }
}

ConflictManager::WaitHandle ConflictManager::wait_for(const AttemptHeader& waiter,
                                                      const Blockers& blockers,
                                                      Preemption preemption,
                                                      sched::RunQueue::Task retry,
                                                      std::span<const ByteView> keys) {
  const std::shared_ptr<Waiter> shared_waiter = make_waiter(waiter, std::move(retry));
  add_waiter(shared_waiter, blockers);
  for (std::size_t index = 0; index < blockers.size(); ++index) {
    if (should_preempt(waiter, *blockers[index], preemption)) {
      preempt_blocker(blockers[index]->id, waiter.criticality,
                      keys.empty() ? ByteView() : keys[std::min(index, keys.size() - 1)]);
    }
  }
  return shared_waiter;
}

ConflictManager::WaitHandle ConflictManager::wait_for_lock(const AttemptHeader& waiter,
                                                           ByteView key, WallTime lock_deadline,
                                                           const Blockers& blockers,
                                                           sched::RunQueue::Task retry) {
  const std::shared_ptr<Waiter> shared_waiter = make_waiter(waiter, std::move(retry));
  QueuedRow& row = queued_rows_[program::Key(key)];
  const bool is_most_critical =
      row.queue.empty() || waiter.criticality > row.queue.get_max_criticality();
  row.queue.add_waiter(shared_waiter, lock_deadline,
                       is_same_site(waiter.get_home(), port_.get_shard()), port_.node.now.wall);
  if (is_most_critical || !is_waiting(row.proxy)) {
    watch_holders(key, row, blockers);
  }
  return shared_waiter;
}

void ConflictManager::watch_holders(ByteView key, QueuedRow& row, const Blockers& holders) {
  if (const std::shared_ptr<Waiter> earlier = row.proxy.lock()) {
    earlier->retry = nullptr;
  }
  const auto proxy =
      std::make_shared<Waiter>(Waiter{row.queue.get_max_criticality(), WallTime::max(),
                                      [this, key = program::Key(key)] { serve_lock_queue(key); }});
  add_waiter(proxy, holders);
  row.proxy = proxy;
}

void ConflictManager::serve_lock_queue(const program::Key& key) {
  // A waiter's task may add a queue, which moves the others.
  for (auto entry = queued_rows_.find(key); entry != queued_rows_.end();
       entry = queued_rows_.find(key)) {
    QueuedRow& row = entry->second;
    if (row.queue.empty()) {
      queued_rows_.erase(entry);
      return;
    }
    if (is_waiting(row.proxy)) {
      return;
    }
    Blockers writers;
    locks_.find_conflicts({}, key, {}, LockMode::kShared, writers);
    if (!writers.empty() && writers.front()->criticality >= row.queue.get_max_criticality()) {
      watch_holders(key, row, writers);
      return;
    }
    if (const sched::RunQueue::Task retry = row.queue.take_next(port_.node.now.wall)) {
      retry();
    }
  }
}

void ConflictManager::report_waits(const AttemptHeader& header) {
  if (reported_waiters_.insert(header.transaction).second) {
    report_expiries_.add_timer(port_.node.to_monotonic(header.deadline), header.transaction);
  }
}

// A timestamp lock stops readers as an intent does, which recovery releases after the same silence.
void ConflictManager::revoke_locks_of_silent_homes() {
  std::vector<AttemptId> holders;
  for (const auto& [id, timestamp] : locks_.get_timestamps()) {
    if (id.block.home != port_.get_shard() && !port_.router.has_heard_recently(id.block.home)) {
      holders.push_back(id);
    }
  }
  for (const AttemptId& id : holders) {
    preempt_attempt(id, 0, {});
    revoke_locks(locks_.get_holders().at(id).header);
  }
}

MonotonicTime ConflictManager::expire_locks() {
  report_expiries_.run_due_timers(port_.node.now.monotonic,
                                  [&](const TransactionId& id) { reported_waiters_.erase(id); });
  ended_readers_.drop_expired();
  lock_expiries_.run_due_timers(port_.node.now.monotonic, [&](const AttemptId& attempt) {
    // After a correction of a clock, the holder may still have time left.
    if (locks_.get_holders().contains(attempt)) {
      ended_readers_.revoke_reader(attempt, {});
    }
    release_attempt(attempt);
  });
  if (!locks_.has_timestamp_locks()) [[likely]] {
    return lock_expiries_.get_next_time();
  }
  if (port_.node.now.monotonic >= silence_check_at_) {
    silence_check_at_ = port_.node.now.monotonic + kSilenceCheckInterval;
    revoke_locks_of_silent_homes();
  }
  return std::min(lock_expiries_.get_next_time(), silence_check_at_);
}

}  // namespace firmdb::participant
