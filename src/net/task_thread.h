// A thread that runs tasks in order, with all signals blocked. Thread-safe. Callers bound the
// number of tasks. An exception in a task terminates the process.
#pragma once

#include <functional>
#include <memory>

#include "firmdb/types.h"

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace firmdb::net {

class TaskThread {
 public:
  /// `nice_increment` lowers the priority of the thread and of those that it starts: see nice(2).
  explicit TaskThread(const char* name, int nice_increment = 0);
  /// Waits for the running task and discards the others.
  ~TaskThread();

  void post_task(std::function<void()> task);
  void post_delayed_task(Duration delay, std::function<void()> task);

 private:
  std::unique_ptr<boost::asio::thread_pool> pool_;
};

/// Runs `task` on a new thread with all signals blocked, for which nobody waits. Throws
/// std::system_error.
void start_detached_task(std::function<void()> task);

}  // namespace firmdb::net
