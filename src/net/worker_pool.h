// Threads for background work. A task gets an idle thread, so that a long compilation does not
// delay a short one. The event loop's thread calls the methods.
#pragma once

#include <deque>

#include "net/poller.h"
#include "net/task_thread.h"

namespace firmdb::net {

class WorkerPool {
 public:
  /// `nice_increment` is that of TaskThread.
  WorkerPool(Poller& poller, int nice_increment)
      : poller_(poller), nice_increment_(nice_increment) {}

  /// Runs `work`, and then posts `completion` to the poller.
  void submit_work(std::function<void()> work, std::function<void()> completion);
  /// Waits for the running tasks and discards the others. The poller must run no completion
  /// afterwards.
  void stop_threads() { workers_.clear(); }

 private:
  struct Worker {
    explicit Worker(int nice_increment) : thread("firmdb-worker", nice_increment) {}

    /// Tasks that have been posted and have not completed.
    std::size_t task_count = 0;
    TaskThread thread;
  };

  /// Starts a thread if all are busy.
  Worker& choose_worker();

  Poller& poller_;
  const int nice_increment_;
  std::deque<Worker> workers_;
};

}  // namespace firmdb::net
