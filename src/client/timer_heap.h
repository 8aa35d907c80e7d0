// Timers for the entries of a map, with lazy cancellation.
#pragma once

#include <optional>
#include <queue>
#include <utility>
#include <vector>

#include "base/actor.h"

namespace firmdb::client {

/// A timer is live while its key is in the map and that entry's `wake_time` equals the timer's.
template <typename Map>
class TimerHeap {
 public:
  using Key = typename Map::key_type;

  explicit TimerHeap(const Map& entries) : entries_(entries) {}

  /// Replaces the timer of `entry`, which is stored under `key`.
  void set_timer(const Key& key, typename Map::mapped_type& entry, MonotonicTime time) {
    entry.wake_time = time;
    timers_.emplace(time, key);
  }

  MonotonicTime get_next_time() {
    for (; !timers_.empty(); timers_.pop()) {
      const auto found = entries_.find(timers_.top().second);
      if (found != entries_.end() && found->second.wake_time == timers_.top().first) {
        return timers_.top().first;
      }
    }
    return MonotonicTime::max();
  }

  /// The caller must erase the entry or give it a timer after `now`.
  std::optional<Key> pop_due_key(MonotonicTime now) {
    if (timers_.empty() || timers_.top().first > now || get_next_time() > now) {
      return std::nullopt;
    }
    const Key key = timers_.top().second;
    timers_.pop();
    return key;
  }

 private:
  using Timer = std::pair<MonotonicTime, Key>;

  const Map& entries_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
};

}  // namespace firmdb::client
