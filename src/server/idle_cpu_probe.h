// Finds out whether a CPU is idle, without risking the calling thread on it.
#pragma once

#include <atomic>

#include "net/task_thread.h"

namespace firmdb::server {

/// One thread uses an instance.
class IdleCpuProbe {
 public:
  explicit IdleCpuProbe(int cpu);

  /// Returns true if a probe has found the CPU idle since the last reset(). Otherwise starts one,
  /// unless one is running. A probe takes 8 ms on an idle CPU.
  bool poll();
  void reset() { is_idle_ = false; }

 private:
  std::atomic<bool> is_running_ = false;
  std::atomic<bool> is_idle_ = false;
  net::TaskThread thread_{"firmdb-probe"};
};

}  // namespace firmdb::server
