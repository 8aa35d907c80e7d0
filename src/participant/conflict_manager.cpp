#include "participant/conflict_manager.h"

#include <tuple>

namespace firmdb::participant {
namespace {

bool should_preempt(const AttemptHeader& requester, const AttemptHeader& holder,
                    Preemption preemption) {
  // Invariant: a parent outranks its children, which cannot commit without it.
  if (holder.parent == requester.transaction || requester.parent == holder.transaction) {
    return holder.parent == requester.transaction;
  }
  if (preemption == Preemption::kOutranked && requester.criticality == holder.criticality) {
    return std::tie(requester.deadline, requester.transaction, holder.id) <
           std::tie(holder.deadline, holder.transaction, requester.id);
  }
  return preemption != Preemption::kNone && requester.criticality > holder.criticality;
}

}  // namespace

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

bool ConflictManager::check_locks(const AttemptHeader& header) {
  if (revoked_readers_.find(header.deadline, header.id) != nullptr) {
    reject_attempt(header.id, Cause::kConflict, header.criticality);
    return false;
  }
  return true;
}

void ConflictManager::revoke_locks(const AttemptHeader& holder) {
  revoked_readers_.insert(holder.deadline, holder.id);
  release_attempt(holder.id);
}

void ConflictManager::reject_attempt(const AttemptId& attempt, Cause cause,
                                     Criticality criticality) {
  port_.send_completion(attempt.block.home, site::Rejection{attempt, cause, port_.log.get_clock()},
                        criticality);
}

void ConflictManager::preempt_attempt(const AttemptId& victim, Criticality criticality) {
  port_.node.metrics.increment(site::Counter::kPreemptions);
  reject_attempt(victim, Cause::kConflict, criticality);
}

void ConflictManager::preempt_blocker(const AttemptId& victim, Criticality criticality) {
  const MonotonicTime now = port_.node.now.monotonic;
  std::optional<MonotonicTime>& preempted_at = wait_lists_[victim].preempted_at;
  if (!preempted_at || now - *preempted_at >= kPreemptionInterval) {
    preempted_at = now;
    preempt_attempt(victim, criticality);
  }
}

std::size_t ConflictManager::clear_lock_conflicts(const AttemptHeader& requester, ByteView begin,
                                                  ByteView end, LockMode mode, bool can_preempt,
                                                  Blockers& blockers) {
  if (locks_.empty()) {
    return 0;
  }
  Blockers conflicts;
  const std::size_t examined_count =
      locks_.find_conflicts(requester.transaction, begin, end, mode, conflicts);
  for (const AttemptHeader* holder : conflicts) {
    if (can_preempt && should_preempt(requester, *holder, Preemption::kOutranked)) {
      preempt_attempt(holder->id, 0);
      revoke_locks(*holder);
    } else {
      blockers.push_back(holder);
    }
  }
  return examined_count;
}

void ConflictManager::add_lock(const AttemptHeader& header, const program::KeyRange& range,
                               LockMode mode) {
  if (locks_.add_lock(header, range, mode, port_.log.get_clock())) {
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
    push_task(waiter->criticality, waiter->deadline, std::exchange(waiter->retry, nullptr));
  }
}

void ConflictManager::release_slots(const BlockId& block, SlotMask slots) {
  for (const Slot slot : state::SlotRange(wait_lists_.empty() ? 0 : slots)) {
    release_attempt({block, slot});
  }
}

void ConflictManager::handle_unlock(const site::Unlock& message) {
  if (port_.node.is_plausible_deadline(message.deadline)) {
    ended_readers_.insert(message.deadline, message.attempt);
  }
  release_attempt(message.attempt);
}

void ConflictManager::release_locks_before_term(ShardId home, state::Term term) {
  const auto& holders = locks_.get_holders();
  auto holder = holders.lower_bound({{home}});
  while (holder != holders.end() && holder->first.block < BlockId{home, term}) {
    revoke_locks((holder++)->second.header);
  }
}

ConflictManager::WaitHandle ConflictManager::wait_for(const AttemptHeader& waiter,
                                                      const Blockers& blockers,
                                                      Preemption preemption,
                                                      sched::RunQueue::Task retry) {
  if (reported_waiters_.contains(waiter.transaction)) [[unlikely]] {
    reject_attempt(waiter.id, Cause::kWaiting, waiter.criticality);
  }
  const auto shared_waiter =
      std::make_shared<Waiter>(Waiter{waiter.criticality, waiter.deadline, std::move(retry)});
  for (const AttemptHeader* blocker : blockers) {
    WaitList& list = wait_lists_[blocker->id];
    if (list.waiters.size() == list.waiters.capacity()) {
      std::erase_if(list.waiters, [&](const std::shared_ptr<Waiter>& other) {
        return !other->retry || other->deadline < port_.node.now.wall;
      });
      list.waiters.reserve(2 * list.waiters.size());
    }
    list.waiters.push_back(shared_waiter);
    if (should_preempt(waiter, *blocker, preemption)) {
      preempt_blocker(blocker->id, waiter.criticality);
    }
  }
  return shared_waiter;
}

void ConflictManager::report_waits(const AttemptHeader& header) {
  if (reported_waiters_.insert(header.transaction).second) {
    report_expiries_.add_timer(port_.node.to_monotonic(header.deadline), header.transaction);
  }
}

MonotonicTime ConflictManager::expire_locks() {
  report_expiries_.run_due_timers(port_.node.now.monotonic,
                                  [&](const TransactionId& id) { reported_waiters_.erase(id); });
  ended_readers_.drop_expired(port_.node.now.wall);
  revoked_readers_.drop_expired(port_.node.now.wall);
  lock_expiries_.run_due_timers(port_.node.now.monotonic,
                                [&](const AttemptId& attempt) { release_attempt(attempt); });
  return lock_expiries_.get_next_time();
}

}  // namespace firmdb::participant
