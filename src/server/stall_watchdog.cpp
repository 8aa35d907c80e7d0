#include "server/stall_watchdog.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <fstream>

#include "base/cpu_affinity.h"
#include "server/thread_time.h"

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;

/// Less kTimerUpdateInterval, this exceeds the default heartbeat interval.
constexpr Duration kTimeout = 4500us;
constexpr Duration kTimerUpdateInterval = 1ms;
constexpr Duration kSampleTime = 200us;

}  // namespace

StallWatchdog::StallWatchdog(CpuList fallback_cpus)
    : fallback_cpus_(std::move(fallback_cpus)),
      thread_id_(::gettid()),
      timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "create a timer") {
  ::pthread_getcpuclockid(::pthread_self(), &cpu_clock_);
  watcher_ = std::jthread([this](const std::stop_token& stop) { watch_thread(stop); });
}

StallWatchdog::~StallWatchdog() {
  watcher_.request_stop();
  set_timer(1us);
}

void StallWatchdog::set_timer(Duration delay) {
  const itimerspec time{.it_value = {.tv_nsec = std::chrono::nanoseconds(delay).count()}};
  ::timerfd_settime(timer_.get(), 0, &time, nullptr);
}

void StallWatchdog::record_progress(MonotonicTime now) {
  if (now >= timer_set_at_ + kTimerUpdateInterval) {
    timer_set_at_ = now;
    set_timer(kTimeout);
  }
}

// The state R includes a thread that runs, but its CPU time then advances.
bool StallWatchdog::is_thread_waiting_for_cpu() const {
  const Duration cpu_time = read_cpu_time(cpu_clock_);
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id_)), status);
  std::this_thread::sleep_for(kSampleTime);
  return status.find(") R ") != std::string::npos && read_cpu_time(cpu_clock_) == cpu_time;
}

void StallWatchdog::watch_thread(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "firmdb-watchdog");
  set_allowed_cpus(fallback_cpus_);
  while (!stop.stop_requested()) {
    std::uint64_t expiration_count = 0;
    if (::read(timer_.get(), &expiration_count, sizeof expiration_count) > 0 &&
        !stop.stop_requested() && is_thread_waiting_for_cpu()) {
      set_allowed_cpus(fallback_cpus_, thread_id_);
      has_migrated_ = true;
    }
  }
}

}  // namespace firmdb::server
