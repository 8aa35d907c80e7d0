#include "server/thread_time.h"

#include <ctime>
#include <fstream>

namespace firmdb::server {

using std::chrono::nanoseconds;

Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<Duration>(nanoseconds(time.tv_nsec));
}

Duration read_thread_cpu_time() { return read_cpu_time(CLOCK_THREAD_CPUTIME_ID); }

ThreadTimes read_thread_times() {
  // The file's CPU time lags by up to a scheduler tick.
  std::int64_t lagging_cpu_time_ns = 0;
  std::int64_t wait_time_ns = 0;
  // Opening it costs more than reading it.
  thread_local std::ifstream statistics("/proc/thread-self/schedstat");
  statistics.seekg(0) >> lagging_cpu_time_ns >> wait_time_ns;
  return {read_thread_cpu_time(), std::chrono::floor<Duration>(nanoseconds(wait_time_ns))};
}

}  // namespace firmdb::server
