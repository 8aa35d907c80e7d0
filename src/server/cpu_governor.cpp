#include "server/cpu_governor.h"

#include "base/cpu_affinity.h"
#include "server/thread_time.h"

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 15ms;
/// The cause of an election may be that the leader's CPU is stalled.
constexpr Duration kPinDelay = 30ms;

constexpr double kContendedWaitShare = 0.15;
constexpr double kStillContendedWaitShare = 0.08;
constexpr Duration kContentionHoldTime = 100ms;

}  // namespace

void CpuGovernor::set_leader(bool is_leader, MonotonicTime now) {
  pin_time_ = is_leader ? now + kPinDelay : MonotonicTime::max();
  if (!is_leader) {
    set_allowed_cpus(placement_.shared_cpus);
  }
}

bool CpuGovernor::poll(MonotonicTime now) {
  if (now >= pin_time_) {
    pin_time_ = MonotonicTime::max();
    set_allowed_cpus(placement_.leader_cpus);
  }
  if (now < sampled_at_ + kSampleInterval) {
    return false;
  }
  const std::chrono::duration<double> elapsed = now - std::exchange(sampled_at_, now);
  const Duration previous_wait_time = std::exchange(wait_time_, read_thread_wait_time());
  wait_share_ += (((wait_time_ - previous_wait_time) / elapsed) - wait_share_) / 4;
  if (wait_share_ > (is_contended() ? kStillContendedWaitShare : kContendedWaitShare)) {
    contended_until_ = now + kContentionHoldTime;
  }
  return true;
}

}  // namespace firmdb::server
