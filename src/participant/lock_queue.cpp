#include "participant/lock_queue.h"

namespace firmdb::participant {

LockQueue::Map::iterator LockQueue::find_first(const Position& position) {
  const auto found = waiters_.lower_bound(position);
  return found != waiters_.end() && found->first.criticality == position.criticality &&
                 found->first.is_local == position.is_local
             ? found
             : waiters_.end();
}

void LockQueue::add_waiter(std::shared_ptr<Waiter> waiter, WallTime lock_deadline, bool is_local,
                           WallTime now) {
  const Position first{waiter->criticality, is_local, WallTime::min()};
  for (auto oldest = find_first(first); oldest != waiters_.end() && oldest->second->deadline < now;
       oldest = find_first(first)) {
    waiters_.erase(oldest);
  }
  waiters_.emplace(Position{first.criticality, is_local, lock_deadline}, std::move(waiter));
}

sched::RunQueue::Task LockQueue::take_next(WallTime now) {
  const Criticality criticality = get_max_criticality();
  const bool prefers_local = local_grant_count_ < kMaxLocalGrants;
  auto next = find_first({criticality, prefers_local, now});
  if (next == waiters_.end()) {
    next = find_first({criticality, !prefers_local, now});
  }
  if (next == waiters_.end()) {
    // All are late. The last one has the best chance.
    next = std::prev(waiters_.end());
  }
  sched::RunQueue::Task retry = std::exchange(next->second->retry, nullptr);
  if (retry) {
    local_grant_count_ = next->first.is_local ? local_grant_count_ + 1 : 0;
  }
  waiters_.erase(next);
  return retry;
}

}  // namespace firmdb::participant
