// Threads for background work. Tasks wait in one queue, by criticality, for the next idle thread.
// The event loop's thread calls the methods.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "net/poller.h"
#include "net/task_thread.h"

namespace firmdb::net {

class WorkerPool {
 public:
  /// A task cannot be preempted, so one that is more critical than all running ones gets a thread
  /// beyond this count.
  static constexpr std::size_t kSharedThreadCount = 8;

  /// `nice_increment` is that of TaskThread.
  WorkerPool(Poller& poller, int nice_increment)
      : poller_(poller), nice_increment_(nice_increment) {}

  /// Runs `work`, and then posts `completion` to the poller.
  void submit_work(Criticality criticality, std::function<void()> work,
                   std::function<void()> completion);
  /// Waits for the running tasks and discards the others. The poller must run no completion
  /// afterwards.
  void stop_threads() {
    idle_threads_.clear();
    threads_.clear();
  }

 private:
  struct Task {
    std::function<void()> work;
    std::function<void()> completion;
  };

  void start_tasks();

  Poller& poller_;
  const int nice_increment_;
  /// The most critical first, and then the oldest.
  std::multimap<Criticality, Task, std::greater<>> waiting_tasks_;
  std::multiset<Criticality> running_criticalities_;
  std::vector<TaskThread*> idle_threads_;
  std::deque<TaskThread> threads_;
};

}  // namespace firmdb::net
