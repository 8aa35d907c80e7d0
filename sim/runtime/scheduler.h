// The event queue and true time of one simulation. Not thread-safe, like all of the simulator.
#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "firmdb/types.h"

namespace firmdb::sim {

using namespace std::chrono_literals;

/// True time at the start of every simulation.
inline constexpr WallTime kStartTime{std::chrono::seconds(1'800'000'000)};

class Scheduler {
 public:
  using Callback = std::function<void()>;

  /// True time, which no clock fault affects.
  [[nodiscard]] WallTime get_time() const { return now_; }

  /// Events with equal times run in the order of scheduling. A past `time` means now.
  void schedule_at(WallTime time, Callback callback);
  void schedule_after(Duration delay, Callback callback) {
    schedule_at(now_ + delay, std::move(callback));
  }

  void run_for(Duration duration);
  /// Runs events until `condition` holds. Returns false if `timeout` passes first.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

 private:
  struct Event {
    WallTime time;
    std::uint64_t sequence = 0;
    std::size_t slot = 0;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  /// Returns false, having advanced the time to `limit`, if no event is due by then.
  bool run_next_event(WallTime limit);

  WallTime now_ = kStartTime;
  std::uint64_t next_sequence_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Callback> callbacks_;
  std::vector<std::size_t> free_slots_;
};

}  // namespace firmdb::sim
