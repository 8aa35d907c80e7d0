#include "server/cpu_governor.h"

#include <gtest/gtest.h>

#include "base/cpu_affinity.h"
#include "net/clocks.h"
#include "tests/server/busy_thread.h"

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;

/// The highest pressure of a follower that shares `cpu` with a busy thread.
CpuPressure measure_pressure(int cpu, const CpuPlacement& placement) {
  const std::jthread busy_thread = start_busy_thread(cpu);
  CpuPressure pressure = CpuPressure::kNone;
  std::jthread([&] {
    CpuGovernor governor(placement, [](const CpuList&) {});
    set_allowed_cpus({cpu});
    const MonotonicTime end_time = net::read_monotonic_clock() + 500ms;
    while (net::read_monotonic_clock() < end_time) {
      governor.poll(net::read_monotonic_clock());
      pressure = std::max(pressure, governor.get_pressure());
    }
  }).join();
  return pressure;
}

TEST(CpuGovernor, WaitsAreContentionOnlyWithoutAReservedLeaderCpu) {
  const int cpu = list_allowed_cpus().front();
  EXPECT_EQ(measure_pressure(cpu, {}), CpuPressure::kContended);
  EXPECT_EQ(measure_pressure(cpu, {.leader_cpus = {cpu}, .shared_cpus = {cpu}}),
            CpuPressure::kNone);
}

}  // namespace
}  // namespace firmdb::server
