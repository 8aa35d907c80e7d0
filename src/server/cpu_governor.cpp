#include "server/cpu_governor.h"

#include <unistd.h>

#include "base/cpu_affinity.h"

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 10ms;
/// An allowance for the log's thread, which runs on the same CPU.
constexpr double kLogRunShare = 0.03;
/// A thread this busy would also use the time that it waits, so it claims that too.
constexpr double kBusyRunShare = 0.5;

constexpr double kContendedWaitShare = 0.15;
constexpr double kStillContendedWaitShare = 0.08;
constexpr double kSaturatedUtilization = 0.68;
constexpr double kStillSaturatedUtilization = 0.6;
constexpr double kContendedUtilization = 0.55;
constexpr double kStillContendedUtilization = 0.4;
constexpr Duration kContentionHoldTime = 100ms;

}  // namespace

CpuGovernor::CpuGovernor(CpuPlacement placement,
                         std::function<void(const CpuList&)> confine_log_thread)
    : placement_(std::move(placement)), confine_log_thread_(std::move(confine_log_thread)) {
  if (!placement_.leader_cpus.empty()) {
    leader_cpu_probe_.emplace(placement_.leader_cpus.front());
    watchdog_.emplace(placement_.shared_cpus);
  }
  if (placement_.first_balanced_cpu) {
    host_load_.emplace("/firmdb-load-" + std::to_string(::geteuid()));
  }
}

void CpuGovernor::set_leader(bool is_leader, MonotonicTime now) {
  has_leader_cpu_ = is_leader && !placement_.leader_cpus.empty();
  pin_schedule_.set_leader(has_leader_cpu_, now);
  if (leader_cpu_probe_) {
    leader_cpu_probe_->reset();
  }
  if (has_leader_cpu_ && std::exchange(balanced_cpu_, std::nullopt)) {
    confine_log_thread_(placement_.shared_cpus);
    set_allowed_cpus(placement_.shared_cpus);
  }
}

CpuPressure CpuGovernor::get_pressure() const {
  if (is_host_saturated()) {
    return CpuPressure::kSaturated;
  }
  return is_contended() ? CpuPressure::kContended : CpuPressure::kNone;
}

void CpuGovernor::update_pin(MonotonicTime now) {
  if (watchdog_->take_migration()) {
    // The thread returns like a new leader, once its CPU is idle.
    is_pinned_ = false;
    balanced_cpu_.reset();
    set_leader(has_leader_cpu_, now);
  }
  if (pin_schedule_.awaits_idle_cpu(now) && leader_cpu_probe_->poll()) {
    pin_schedule_.record_idle_cpu(now);
  }
  // A migration would keep a revocable pin from ever being suspended.
  if (pin_schedule_.should_pin(now) && !placement_.is_pin_revocable) {
    watchdog_->record_progress(now);
  }
  if (pin_schedule_.should_pin(now) != is_pinned_) {
    is_pinned_ = !is_pinned_;
    set_allowed_cpus(is_pinned_ ? placement_.leader_cpus : placement_.shared_cpus);
  }
}

bool CpuGovernor::poll(MonotonicTime now) {
  if (!placement_.leader_cpus.empty()) {
    update_pin(now);
  }
  if (now < sampled_at_ + kSampleInterval) {
    return false;
  }
  const std::chrono::duration<double> elapsed = now - std::exchange(sampled_at_, now);
  const ThreadTimes previous = std::exchange(times_, read_thread_times());
  // It rises faster than it falls, because a burst is over within 200 ms.
  const double run_change = ((times_.run_time - previous.run_time) / elapsed) - run_share_;
  run_share_ += run_change / (run_change > 0 ? 2 : 4);
  wait_share_ += (((times_.wait_time - previous.wait_time) / elapsed) - wait_share_) / 6;
  if (placement_.is_pin_revocable && wait_share_ > kContendedWaitShare) {
    pin_schedule_.record_contention(now);
  }
  const double utilization = host_load_ && !has_leader_cpu_ ? rebalance_node(now) : 0;
  // Waits among the followers say nothing about a leader that has, or is about to get, its own CPU.
  if (placement_.leader_cpus.empty() || pin_schedule_.is_pin_suspended(now)) {
    update_pressure(utilization, now);
  }
  return true;
}

void CpuGovernor::update_pressure(double utilization, MonotonicTime now) {
  if (utilization > (is_host_saturated() ? kStillSaturatedUtilization : kSaturatedUtilization)) {
    saturated_until_ = now + kContentionHoldTime;
  }
  if (wait_share_ > (is_contended() ? kStillContendedWaitShare : kContendedWaitShare) ||
      utilization > (is_contended() ? kStillContendedUtilization : kContendedUtilization)) {
    contended_until_ = now + kContentionHoldTime;
  }
}

double CpuGovernor::rebalance_node(MonotonicTime now) {
  const double demand = run_share_ + (run_share_ > kBusyRunShare ? wait_share_ : 0);
  const NodeLoad own{balanced_cpu_.value_or(*placement_.first_balanced_cpu), demand + kLogRunShare};
  const CpuBalance balance =
      balance_cpus(placement_.shared_cpus, own, host_load_->list_other_loads(now));
  host_load_->publish_load({balance.cpu, own.run_share}, now);
  if (std::exchange(balanced_cpu_, balance.cpu) != balance.cpu) {
    confine_log_thread_({balance.cpu});
    set_allowed_cpus({balance.cpu});
  }
  return balance.utilization;
}

}  // namespace firmdb::server
