#include "server/cpu_leases.h"

#include <fcntl.h>

#include <utility>

namespace firmdb::server {
namespace {

struct flock make_lock(short type, int cpu) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = cpu, .l_len = 1};
}

}  // namespace

CpuLeases::CpuLeases(const std::filesystem::path& lock_file, std::vector<int> leasable_cpus)
    : file_(::open(lock_file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR),
            "open " + lock_file.string()),
      leasable_cpus_(std::move(leasable_cpus)) {}

void CpuLeases::try_acquire_cpu() {
  for (const int cpu : leasable_cpus_) {
    if (auto lock = make_lock(F_WRLCK, cpu);
        !own_cpu_ && ::fcntl(file_.get(), F_OFD_SETLK, &lock) == 0) {
      own_cpu_ = cpu;
    }
  }
}

void CpuLeases::release_cpu() {
  if (const std::optional<int> cpu = std::exchange(own_cpu_, std::nullopt)) {
    auto lock = make_lock(F_UNLCK, *cpu);
    ::fcntl(file_.get(), F_OFD_SETLK, &lock);
  }
}

void CpuLeases::remove_leased_cpus(std::vector<int>& cpus) const {
  for (const int cpu : leasable_cpus_) {
    if (auto lock = make_lock(F_WRLCK, cpu);
        cpu == own_cpu_ ||
        (::fcntl(file_.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK)) {
      std::erase(cpus, cpu);
    }
  }
}

}  // namespace firmdb::server
