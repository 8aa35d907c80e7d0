// The requests that wait for the lock of one row and hold no other: journal/returned-values.md.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "sched/run_queue.h"

namespace firmdb::participant {

struct Waiter {
  Criticality criticality = 0;
  WallTime deadline;
  /// Empty once scheduled.
  sched::RunQueue::Task retry;
};

/// The most critical waiter is next. Among equals, one that still has the time to commit precedes
/// one that does not: under overload, the earliest deadline is always about to pass.
class LockQueue {
 public:
  /// A transaction of this site holds the lock for no round trip, so this many of them may precede
  /// each transaction of another site.
  static constexpr unsigned kMaxLocalGrants = 8;

  [[nodiscard]] bool empty() const { return waiters_.empty(); }
  /// `lock_deadline` is as in site::Read. Drops waiters whose deadline has passed.
  void add_waiter(std::shared_ptr<Waiter> waiter, WallTime lock_deadline, bool is_local,
                  WallTime now);
  /// Removes the next waiter, and returns its `retry`. That is empty if it was resumed meanwhile.
  /// Requires !empty().
  sched::RunQueue::Task take_next(WallTime now);
  /// Requires !empty().
  [[nodiscard]] Criticality get_max_criticality() const {
    return waiters_.rbegin()->first.criticality;
  }

 private:
  struct Position {
    Criticality criticality = 0;
    bool is_local = false;
    WallTime lock_deadline;

    auto operator<=>(const Position&) const = default;
  };
  using Map = absl::btree_multimap<Position, std::shared_ptr<Waiter>>;

  /// Returns the first of the group of `position` from there on, or the map's end.
  Map::iterator find_first(const Position& position);

  Map waiters_;
  unsigned local_grant_count_ = 0;
};

}  // namespace firmdb::participant
