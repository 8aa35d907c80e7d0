#include "net/loop_lease.h"

#include <thread>

#include "net/clocks.h"

namespace firmdb::net {
namespace {

/// Half of the time that a leader's poll spends on tasks.
constexpr Duration kLeaseTime = std::chrono::microseconds(250);

}  // namespace

void LoopLease::run_exclusively(const std::function<void()>& function) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) {
    return;
  }
  if (read_monotonic_clock() < expires_at_) {
    function();
    return;
  }
  waiting_functions_.push_back(&function);
  if (waiting_functions_.size() == 1) {
    poller_.post_function([this] { grant_lease(); });
  }
  granted_.wait(lock, [this, count = grant_count_] { return is_stopped_ || grant_count_ > count; });
}

void LoopLease::grant_lease() {
  std::unique_lock lock(mutex_);
  for (const auto* function : std::exchange(waiting_functions_, {})) {
    (*function)();
  }
  ++grant_count_;
  expires_at_ = read_monotonic_clock() + kLeaseTime;
  lock.unlock();
  granted_.notify_all();
  std::this_thread::sleep_for(kLeaseTime);
  lock.lock();
  expires_at_ = {};
}

void LoopLease::stop_grants() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  waiting_functions_.clear();
  granted_.notify_all();
}

}  // namespace firmdb::net
