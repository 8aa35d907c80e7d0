#include "server/cpu_governor.h"

#include "base/cpu_affinity.h"
#include "server/process_tuning.h"
#include "server/thread_time.h"

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 15ms;
/// The cause of an election may be that the leader's CPU is stalled.
constexpr Duration kPinDelay = 30ms;
/// A leader leases a CPU above the first share, and keeps it for kLeaseTime after the second.
constexpr double kBusyCpuShare = 0.6;
constexpr double kStillBusyCpuShare = 0.5;
constexpr Duration kLeaseTime = 100ms;
constexpr double kContendedWaitShare = 0.15;
constexpr double kStillContendedWaitShare = 0.08;

}  // namespace

CpuGovernor::CpuGovernor(CpuPlacement placement, const std::filesystem::path& data_directory)
    : placement_(std::move(placement)) {
  if (!placement_.leasable_cpus.empty()) {
    leases_.emplace(data_directory / "cpus.lock", placement_.leasable_cpus);
  }
}

void CpuGovernor::set_leader(bool is_leader, MonotonicTime now) {
  pin_time_ = is_leader ? now + kPinDelay : MonotonicTime::max();
}

bool CpuGovernor::poll(MonotonicTime now) {
  if (now < sampled_at_ + kSampleInterval) {
    return false;
  }
  sample_load(now);
  place_threads(now);
  return true;
}

void CpuGovernor::sample_load(MonotonicTime now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(sampled_at_, now);
  const Duration previous_cpu_time = std::exchange(cpu_time_, read_thread_cpu_time());
  const Duration previous_runnable_time =
      std::exchange(runnable_time_, read_thread_runnable_time());
  const Duration used = cpu_time_ - previous_cpu_time;
  cpu_share_ += ((used / elapsed) - cpu_share_) / 2;
  wait_share_ += (((runnable_time_ - previous_runnable_time - used) / elapsed) - wait_share_) / 4;
  is_contended_ = wait_share_ > (is_contended_ ? kStillContendedWaitShare : kContendedWaitShare);
  if (cpu_share_ > (now < busy_until_ ? kStillBusyCpuShare : kBusyCpuShare)) {
    busy_until_ = now + kLeaseTime;
  }
}

void CpuGovernor::place_threads(MonotonicTime now) {
  const bool may_pin = now >= pin_time_;
  std::vector<int> shared_cpus = placement_.shared_cpus;
  std::vector<int> own_cpus = may_pin ? placement_.leader_cpus : std::vector<int>();
  if (leases_) {
    if (may_pin && now < busy_until_) {
      leases_->try_acquire_cpu();
    } else {
      leases_->release_cpu();
    }
    leases_->remove_leased_cpus(shared_cpus);
    if (const std::optional<int> cpu = leases_->get_own_cpu()) {
      own_cpus = {*cpu};
    }
  }
  if (shared_cpus != shared_cpus_ || own_cpus != own_cpus_) {
    shared_cpus_ = std::move(shared_cpus);
    own_cpus_ = std::move(own_cpus);
    confine_other_threads(shared_cpus_);
    set_allowed_cpus(own_cpus_.empty() ? shared_cpus_ : own_cpus_);
  }
}

}  // namespace firmdb::server
