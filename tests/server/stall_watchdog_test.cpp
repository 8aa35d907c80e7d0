#include "server/stall_watchdog.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "base/cpu_affinity.h"
#include "net/clocks.h"
#include "tests/server/busy_thread.h"

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;

TEST(StallWatchdog, MovesAThreadOffACpuThatAnotherOccupies) {
  const CpuList cpus = list_allowed_cpus();
  if (cpus.size() < 2) {
    GTEST_SKIP() << "requires two CPUs";
  }
  const std::jthread busy_thread = start_busy_thread(cpus[0]);
  const std::jthread watched_thread([&] {
    StallWatchdog watchdog({cpus[1]});
    set_allowed_cpus({cpus[0]});
    ::setpriority(PRIO_PROCESS, ::gettid(), 19);
    const MonotonicTime deadline = net::read_monotonic_clock() + 60s;
    while (!watchdog.take_migration() && net::read_monotonic_clock() < deadline) {
      watchdog.record_progress(net::read_monotonic_clock());
    }
    EXPECT_EQ(list_allowed_cpus(), CpuList{cpus[1]});
  });
}

}  // namespace
}  // namespace firmdb::server
