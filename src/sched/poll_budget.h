// Limits the tasks of one poll, so that a slow CPU still sends heartbeats within the election
// timeout. An Actor reads the clock only between polls, so the limit is in units of work.
#pragma once

#include "base/actor.h"

namespace firmdb::sched {

class PollBudget {
 public:
  static constexpr std::uint64_t kMaxWorkCount = 48;

  /// `work_count` is the node's total so far, one for a typical task. Returns the poll's limit.
  std::uint64_t begin_poll(MonotonicTime now, std::uint64_t work_count);
  /// With `has_ready_tasks` or `has_other_work`, the time until the next poll is CPU time.
  void end_poll(bool has_ready_tasks, bool has_other_work = false) {
    is_saturated_ = has_ready_tasks;
    is_busy_ = has_ready_tasks || has_other_work;
  }
  /// The time of a unit of work while more is ready. It includes the thread's other work and its
  /// waits for a CPU. Unlike a rate of completions, it is right before a burst and in a stall.
  [[nodiscard]] std::chrono::nanoseconds get_work_cost() const;
  /// From 1, if every recent poll has finished its work, to 0 if none has.
  [[nodiscard]] double get_slack() const;

 private:
  void measure_cost(Duration interval, std::uint64_t work_count);

  /// Exponentially decaying sums over the intervals after busy polls.
  double busy_time_us_ = 0;
  double busy_work_count_ = 0;
  std::uint64_t work_limit_ = kMaxWorkCount;
  bool is_saturated_ = false;
  bool is_busy_ = false;
  MonotonicTime last_poll_at_;
  std::uint64_t last_work_count_ = 0;
};

}  // namespace firmdb::sched
