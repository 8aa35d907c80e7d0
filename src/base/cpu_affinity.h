// The CPUs that a thread may run on.
#pragma once

#include <sched.h>

#include <vector>

namespace firmdb {

inline cpu_set_t make_cpu_set(const std::vector<int>& cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) {
    CPU_SET(cpu, &set);
  }
  return set;
}

/// Confines a thread (0: the caller), and those that it starts later. Returns false, and changes
/// nothing, if none of `cpus` is available.
inline bool set_allowed_cpus(const std::vector<int>& cpus, pid_t thread_id = 0) {
  const cpu_set_t set = make_cpu_set(cpus);
  return ::sched_setaffinity(thread_id, sizeof set, &set) == 0;
}

/// The CPUs that the calling thread may run on, in increasing order.
inline std::vector<int> list_allowed_cpus() {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

}  // namespace firmdb
