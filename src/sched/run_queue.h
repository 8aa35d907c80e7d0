// The tasks that wait for a shard's thread, ordered by criticality and then deadline.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <vector>

#include "base/engine_options.h"
#include "sched/load_policy.h"
#include "sched/peak_level.h"

namespace firmdb::sched {

class RunQueue {
 public:
  using Task = std::function<void()>;

  explicit RunQueue(SchedulingPolicy policy) : policy_(policy) {}

  void push_task(Criticality criticality, WallTime deadline, MonotonicTime now, Task task);
  /// Requires a non-empty queue.
  Task pop_task();

  /// Until `time`, only tasks more critical than the one last popped are ready.
  void pause_last_level(MonotonicTime time);
  /// When the next task is ready; MonotonicTime::max() if there is none.
  [[nodiscard]] MonotonicTime get_ready_time() const {
    if (empty()) {
      return MonotonicTime::max();
    }
    return (occupied_levels_ >> paused_level_) > 1 ? MonotonicTime::min() : paused_until_;
  }

  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t size() const { return size_; }

  /// The highest criticality of the last minute's tasks.
  [[nodiscard]] Criticality get_top_criticality() const { return top_criticality_.get_level(); }
  /// The same for the last second.
  [[nodiscard]] Criticality get_recent_criticality() const {
    return recent_criticality_.get_level();
  }
  /// True if the next task has the top criticality, or if the policy ignores criticalities.
  [[nodiscard]] bool is_next_task_top() const {
    return policy_ != SchedulingPolicy::kCriticality ||
           (occupied_levels_ >> get_top_criticality()) != 0;
  }
  /// -1 if the queue is empty, and 0 if the policy ignores criticalities.
  [[nodiscard]] int get_next_criticality() const {
    return static_cast<int>(std::bit_width(occupied_levels_)) - 1;
  }
  [[nodiscard]] std::size_t count_top_tasks() const {
    return count_tasks(get_recent_criticality());
  }
  [[nodiscard]] std::size_t count_tasks(unsigned min_criticality) const;

  /// One above the highest criticality whose tasks wait for over `max_delay`, or 0.
  [[nodiscard]] AdmissionLevel get_overdue_level(MonotonicTime now, Duration max_delay) const;
  /// The bound on the queue's length, which is higher for more critical work.
  [[nodiscard]] bool has_capacity(Criticality criticality) const;

 private:
  struct Entry {
    Duration order{};
    MonotonicTime enqueued_at;
    std::uint32_t slot = 0;

    bool operator>(const Entry& other) const { return order > other.order; }
  };
  struct Level {
    /// A min-heap.
    std::vector<Entry> entries;
    /// When the level became non-empty, or when the task that it last ran was enqueued.
    MonotonicTime waiting_since;
  };

  SchedulingPolicy policy_;
  PeakLevel top_criticality_{std::chrono::minutes(1)};
  PeakLevel recent_criticality_{std::chrono::seconds(1)};
  /// Indexed by criticality.
  std::array<Level, kMaxCriticality + 1> levels_;
  /// Bit `i` is set if `levels_[i]` is not empty.
  std::uint32_t occupied_levels_ = 0;
  unsigned last_level_ = 0;
  unsigned paused_level_ = 0;
  MonotonicTime paused_until_ = MonotonicTime::min();
  std::vector<Task> tasks_;
  std::vector<std::uint32_t> free_slots_;
  std::size_t size_ = 0;
};

}  // namespace firmdb::sched
