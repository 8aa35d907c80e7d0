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
  /// With `has_ready_tasks`, the time until the next poll is CPU time.
  void end_poll(bool has_ready_tasks) { is_saturated_ = has_ready_tasks; }

 private:
  std::uint64_t work_limit_ = kMaxWorkCount;
  bool is_saturated_ = false;
  MonotonicTime last_poll_at_;
  std::uint64_t last_work_count_ = 0;
};

}  // namespace firmdb::sched
