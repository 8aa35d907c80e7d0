// The implementation of IoThread: one thread that drives several endpoints and a task queue.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/actor.h"
#include "firmdb/client.h"
#include "net/descriptor.h"

namespace firmdb::client {

/// What the loop drives. Its methods run on the loop thread.
class IoSource {
 public:
  virtual ~IoSource() = default;

  [[nodiscard]] virtual int get_descriptor() const = 0;
  /// True if run_iteration() has work that neither the descriptor nor its last result announces.
  /// Whoever makes it true calls IoLoop::wake() afterwards.
  [[nodiscard]] virtual bool has_queued_work() const = 0;
  /// Never blocks. Returns the time by which it must run again.
  virtual MonotonicTime run_iteration() = 0;
};

class IoLoop final : public IoThread {
 public:
  /// Throws std::system_error if the process is out of descriptors or threads.
  IoLoop();
  ~IoLoop() override;

  void schedule_task(std::chrono::steady_clock::time_point time,
                     std::function<void()> task) override;
  /// Runs `task` on the loop thread and waits for it. Must not be called on that thread.
  void run_and_wait(const std::function<void()>& task);
  /// Thread-safe. Makes a system call only if the loop is blocked.
  void wake();

  /// Only from a task.
  void add_source(IoSource& source);
  void remove_source(const IoSource& source);

 private:
  struct SourceEntry {
    IoSource* source = nullptr;
    MonotonicTime next_time;
  };

  void run_loop();
  void run_due_tasks();
  void wait_for_events();

  net::Descriptor wake_descriptor_;
  std::atomic<bool> is_blocked_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::vector<SourceEntry> sources_;
  std::mutex tasks_mutex_;
  std::multimap<MonotonicTime, std::function<void()>> tasks_;
  std::thread thread_;
};

}  // namespace firmdb::client
