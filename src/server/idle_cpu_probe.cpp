#include "server/idle_cpu_probe.h"

#include <chrono>
#include <thread>

#include "base/cpu_affinity.h"

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

/// Longer than a time slice, because a yield does not run threads of other scheduling groups.
constexpr auto kProbeTime = 8ms;
/// A yield that takes longer has run another thread, or the hypervisor has stopped the CPU.
constexpr auto kMaxYieldTime = 1ms;

bool is_own_cpu_idle() {
  const auto start = steady_clock::now();
  for (auto previous = start; previous - start < kProbeTime;) {
    std::this_thread::yield();
    const auto now = steady_clock::now();
    if (now - previous > kMaxYieldTime) {
      return false;
    }
    previous = now;
  }
  return true;
}

}  // namespace

IdleCpuProbe::IdleCpuProbe(int cpu) {
  thread_.post_task([cpu] { set_allowed_cpus({cpu}); });
}

bool IdleCpuProbe::poll() {
  if (!is_idle_ && !is_running_.exchange(true)) {
    thread_.post_task([this] {
      if (is_own_cpu_idle()) {
        is_idle_ = true;
      }
      is_running_ = false;
    });
  }
  return is_idle_;
}

}  // namespace firmdb::server
