// How the scheduler has treated the calling thread since it started.
#pragma once

#include <ctime>

#include "firmdb/types.h"

namespace firmdb::server {

Duration read_thread_cpu_time();
/// `clock` is from pthread_getcpuclockid(3).
Duration read_cpu_time(clockid_t clock);

struct ThreadTimes {
  Duration run_time{};
  /// Spent waiting for a CPU; 0 if the kernel does not report it.
  Duration wait_time{};
};

ThreadTimes read_thread_times();

inline Duration read_thread_runnable_time() {
  const ThreadTimes times = read_thread_times();
  return times.run_time + times.wait_time;
}

}  // namespace firmdb::server
