// Threads for background work. A task gets an idle thread, so that a long compilation does not
// delay a short one. One thread calls the methods.
#pragma once

#include <algorithm>
#include <deque>

#include "net/task_thread.h"

namespace firmdb::net {

class WorkerPool {
 public:
  struct Worker {
    /// The caller counts the tasks that it has posted and that have not finished.
    std::size_t task_count = 0;
    TaskThread thread{"firmdb-worker"};
  };

  /// Starts a thread if all are busy. The result is valid for the pool's lifetime.
  Worker& choose_worker() {
    const auto least_busy = std::ranges::min_element(workers_, {}, &Worker::task_count);
    const bool needs_thread =
        workers_.empty() || (least_busy->task_count > 0 && workers_.size() < kMaxThreadCount);
    return needs_thread ? workers_.emplace_back() : *least_busy;
  }

 private:
  static constexpr std::size_t kMaxThreadCount = 8;

  std::deque<Worker> workers_;
};

}  // namespace firmdb::net
