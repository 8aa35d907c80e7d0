#include "storage/worker_thread.h"

#include <pthread.h>

namespace firmdb::storage {

void StoreSignals::wake_event_loop() const {
  if (wake_) {
    wake_();
  }
}

void StoreSignals::report_failure(std::string cause) {
  std::call_once(first_failure_, [&] { failure_ = std::move(cause); });
  has_failed_ = true;
  wake_event_loop();
}

void StoreSignals::run_guarded(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const std::runtime_error& error) {
    report_failure(error.what());
  }
}

WorkerThread::WorkerThread(const char* name, StoreSignals& signals)
    : signals_(signals), thread_([this] { run_tasks(); }) {
  ::pthread_setname_np(thread_.native_handle(), name);
}

void WorkerThread::post_task(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  condition_.notify_one();
}

void WorkerThread::stop_and_join() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
}

bool WorkerThread::sleep_until(std::chrono::steady_clock::time_point time) {
  if (time <= std::chrono::steady_clock::now()) {
    return true;
  }
  std::unique_lock lock(mutex_);
  return !condition_.wait_until(lock, time, [this] { return is_stopping_; });
}

void WorkerThread::run_tasks() {
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_ || signals_.has_failed()) {
      return;
    }
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    signals_.run_guarded(task);
  }
}

}  // namespace firmdb::storage
