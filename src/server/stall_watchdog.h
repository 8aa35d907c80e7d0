// Moves a pinned thread off a CPU that another task occupies, before its followers time out. The
// kernel cannot do that for a pinned thread: journal/cpu-placement.md.
#pragma once

#include <atomic>
#include <ctime>
#include <thread>

#include "net/descriptor.h"
#include "server/cpu_placement.h"

namespace firmdb::server {

/// The watched thread constructs an instance and makes all calls.
class StallWatchdog {
 public:
  /// A stalled thread is moved to `fallback_cpus`.
  explicit StallWatchdog(CpuList fallback_cpus);
  StallWatchdog(const StallWatchdog&) = delete;
  StallWatchdog& operator=(const StallWatchdog&) = delete;
  ~StallWatchdog();

  /// The thread is checked if no further call follows within 3.5 to 4.5 ms.
  void record_progress(MonotonicTime now);
  /// Returns whether the thread has been moved since the previous call.
  bool take_migration() { return has_migrated_ && has_migrated_.exchange(false); }

 private:
  void set_timer(Duration delay);
  void watch_thread(const std::stop_token& stop);
  [[nodiscard]] bool is_thread_waiting_for_cpu() const;

  const CpuList fallback_cpus_;
  const pid_t thread_id_;
  clockid_t cpu_clock_{};
  net::Descriptor timer_;
  MonotonicTime timer_set_at_;
  std::atomic<bool> has_migrated_ = false;
  std::jthread watcher_;
};

}  // namespace firmdb::server
