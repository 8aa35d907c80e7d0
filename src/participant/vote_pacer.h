// Makes a shard vote for bulk writes only as fast as it applies them. A wait depends on nothing but
// the shard's own log, so it is part of no deadlock.
#pragma once

#include "participant/conflict_manager.h"
#include "participant/intent_index.h"

namespace firmdb::participant {

class VotePacer {
 public:
  /// The references must outlive it.
  VotePacer(site::LeaderPort& port, const IntentIndex& intents, ConflictManager& conflicts)
      : port_(port), intents_(intents), conflicts_(conflicts) {}

  [[nodiscard]] bool should_delay_vote(const PreparedAttempt& attempt) const {
    return is_bulk(attempt) &&
           (has_waiter(attempt.header.criticality) || has_backlog(attempt.header.criticality));
  }
  /// Schedules `vote` in the turn of `attempt`, unless a copy of its prepare waits already. Rejects
  /// the lowest-ranked attempts if the waiting ones take too much memory.
  void delay_vote(const PreparedAttempt& attempt, sched::RunQueue::Task vote);
  /// Returns when to call it again, unless an entry is applied first.
  MonotonicTime poll();

 private:
  struct Waiter {
    AttemptHeader header;
    std::size_t write_count = 0;
    std::size_t byte_count = 0;
    sched::RunQueue::Task vote;
  };
  /// By negated criticality.
  using Waiters = std::map<std::tuple<int, WallTime, AttemptId>, Waiter>;

  /// These two consider `criticality` and the higher ones.
  [[nodiscard]] bool has_waiter(Criticality criticality) const;
  [[nodiscard]] bool has_backlog(Criticality criticality) const;
  Waiter take_waiter(Waiters::iterator waiter);

  site::LeaderPort& port_;
  const IntentIndex& intents_;
  ConflictManager& conflicts_;
  Waiters waiters_;
  std::size_t waiting_bytes_ = 0;
  /// The writes of a resumed attempt join the backlog only at its commit. Until then, the time that
  /// they take to apply delays the next waiter, unless that is more critical.
  MonotonicTime next_resume_at_;
  Criticality resumed_criticality_ = 0;
};

}  // namespace firmdb::participant
