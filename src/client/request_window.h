// Extends a leader's credits to a client, so that excess transactions wait here and cost the site
// nothing: docs/overload.md. It has no effect until the leader reports a backlog or refuses one.
#pragma once

#include <deque>

#include "base/actor.h"

namespace firmdb::client {

/// Counts the unanswered first requests of one procedure and criticality.
class RequestWindow {
 public:
  struct Waiter {
    TransactionId id;
    MonotonicTime queued_at;
  };

  /// Counts one more request, unless that exceeds the limit.
  bool try_take_slot(MonotonicTime now);
  void release_slot() { --held_count_; }
  /// Sets the limit to `excess_count` less than the slots that are held. It then grows again.
  void reduce_limit(std::size_t excess_count, MonotonicTime now);

  /// Oldest first. The owner removes those that have ended.
  std::deque<Waiter>& get_waiters() { return waiters_; }
  /// Removes the oldest waiter, or the newest if the oldest has waited over sched::kMaxQueueDelay.
  TransactionId take_next_waiter(MonotonicTime now);

 private:
  [[nodiscard]] bool is_full(MonotonicTime now) const;

  std::size_t held_count_ = 0;
  std::size_t reduced_limit_ = 0;
  MonotonicTime reduced_at_ = MonotonicTime::min();
  std::deque<Waiter> waiters_;
};

}  // namespace firmdb::client
