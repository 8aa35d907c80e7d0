#include "server/idle_cpu_probe.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "base/cpu_affinity.h"

namespace firmdb::server {
namespace {

TEST(IdleCpuProbe, DoesNotReportACpuWithABusyThread) {
  const int cpu = list_allowed_cpus().front();
  std::latch started(1);
  const std::jthread busy_thread([&](const std::stop_token& stop) {
    set_allowed_cpus({cpu});
    started.count_down();
    while (!stop.stop_requested()) {
    }
  });
  started.wait();
  IdleCpuProbe probe(cpu);
  for (int count = 0; count < 50; ++count) {
    EXPECT_FALSE(probe.poll());
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

}  // namespace
}  // namespace firmdb::server
