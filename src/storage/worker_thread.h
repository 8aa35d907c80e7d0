// A thread that runs blocking tasks in order. Thread-safe. Callers bound the number of tasks.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

namespace firmdb::storage {

/// The first failure of a store, and its way to wake the event loop. Thread-safe.
class StoreSignals {
 public:
  explicit StoreSignals(std::function<void()> wake) : wake_(std::move(wake)) {}

  void wake_event_loop() const;
  void report_failure(std::string cause);
  /// Runs `operation` and reports its I/O error, if any, as the failure.
  void run_guarded(const std::function<void()>& operation);
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] std::string get_failure() const { return has_failed_ ? failure_ : ""; }

 private:
  std::function<void()> wake_;
  std::once_flag first_failure_;
  std::string failure_;
  std::atomic<bool> has_failed_ = false;
};

class WorkerThread {
 public:
  /// An exception in a task is reported to `signals`. No task starts after any reported failure.
  WorkerThread(const char* name, StoreSignals& signals);
  ~WorkerThread() { stop_and_join(); }

  void post_task(std::function<void()> task);
  /// Waits for the running task and drops the others.
  void stop_and_join();
  /// For use in a task. Returns false at once if the thread is being stopped.
  bool sleep_until(std::chrono::steady_clock::time_point time);
  [[nodiscard]] StoreSignals& get_signals() const { return signals_; }

 private:
  void run_tasks();

  StoreSignals& signals_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> tasks_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace firmdb::storage
