#include "server/process_tuning.h"

#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifdef FIRMDB_USE_MIMALLOC
#include <mimalloc.h>
#endif

#include <cstdint>
#include <cstring>

#include <vector>

#include "base/cpu_affinity.h"

namespace firmdb::server {
namespace {

/// struct sched_attr of sched_setattr(2), which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = 0;
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

}  // namespace

void set_time_slice(Duration time_slice) {
  SchedulingAttributes attributes;
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) == 0 &&
      attributes.policy == SCHED_OTHER) {
    attributes.runtime_ns = std::chrono::nanoseconds(time_slice).count();
    ::syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

void set_default_thread_cpus(const std::vector<int>& cpus) {
  const cpu_set_t set = make_cpu_set(cpus);
  pthread_attr_t attributes;
  ::pthread_getattr_default_np(&attributes);
  ::pthread_attr_setaffinity_np(&attributes, sizeof set, &set);
  ::pthread_setattr_default_np(&attributes);
  ::pthread_attr_destroy(&attributes);
}

void prefault_heap([[maybe_unused]] std::size_t byte_count) {
#ifdef FIRMDB_USE_MIMALLOC
  constexpr std::size_t kBlockBytes = std::size_t{64} << 10U;
  mi_option_disable(mi_option_allow_decommit);
  // The heap's first segment exists already and ignores allow_decommit, but it obeys the delay.
  mi_option_set(mi_option_decommit_delay,
                std::chrono::milliseconds(std::chrono::years(100)).count());
  // Without reserved huge pages, mimalloc asks for transparent ones.
  mi_option_enable(mi_option_large_os_pages);
  std::vector<void*> blocks(byte_count / kBlockBytes);
  // The first segment precedes that option too, and the allocator fills it first.
  constexpr std::size_t kSegmentBytes = std::size_t{32} << 20U;
  if (auto* const address = reinterpret_cast<char*>(blocks.data()); address != nullptr) {
    ::madvise(address - (reinterpret_cast<std::uintptr_t>(address) % kSegmentBytes), kSegmentBytes,
              MADV_HUGEPAGE);
  }
  for (void*& block : blocks) {
    block = std::memset(mi_new(kBlockBytes), 0, kBlockBytes);
  }
  // A few blocks stay allocated, because mimalloc gives an empty segment to any thread that grows.
  constexpr std::size_t kBlocksPerKeptBlock = 128;
  for (std::size_t index = 0; index + 1 < blocks.size(); ++index) {
    if (index % kBlocksPerKeptBlock != 0) {
      mi_free(blocks[index]);
    }
  }
  // A later fault of a huge page would stall a thread for about an election timeout.
  ::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
#endif
}

}  // namespace firmdb::server
