#include "bench/driver/cpu_assignment.h"

#include <sched.h>

#include <algorithm>

#include "base/assert.h"
#include "launcher/resource_usage.h"

namespace firmdb::bench {
namespace {

void set_affinity(const std::vector<int>& cpus) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int cpu : cpus) {
    CPU_SET(cpu, &set);
  }
  const int result = sched_setaffinity(0, sizeof set, &set);
  FIRMDB_ASSERT(result == 0);
}

}  // namespace

CpuAssignment assign_cpus(const std::vector<int>& cpus, std::size_t max_server_cores) {
  if (max_server_cores >= cpus.size()) {
    return {cpus, cpus, std::max<std::size_t>(1, cpus.size() / 4)};
  }
  const auto boundary = cpus.begin() + static_cast<std::ptrdiff_t>(max_server_cores);
  return {{cpus.begin(), boundary}, {boundary, cpus.end()}, cpus.size() - max_server_cores};
}

ScopedAffinity::ScopedAffinity(const std::vector<int>& cpus)
    : previous_cpus_(launcher::list_allowed_cpus()) {
  set_affinity(cpus);
}

ScopedAffinity::~ScopedAffinity() { set_affinity(previous_cpus_); }

}  // namespace firmdb::bench
