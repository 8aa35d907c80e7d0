#include "server/idle_cpu_probe.h"

#include <gtest/gtest.h>

#include "tests/server/busy_thread.h"

namespace firmdb::server {
namespace {

TEST(IdleCpuProbe, DoesNotReportACpuWithABusyThread) {
  const int cpu = list_allowed_cpus().front();
  const std::jthread busy_thread = start_busy_thread(cpu);
  IdleCpuProbe probe(cpu);
  for (int count = 0; count < 50; ++count) {
    EXPECT_FALSE(probe.poll());
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

}  // namespace
}  // namespace firmdb::server
