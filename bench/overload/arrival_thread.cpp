#include "bench/overload/arrival_thread.h"

#include <future>

#include "bench/driver/database_setup.h"

namespace firmdb::bench {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr Duration kTickInterval = 250us;
constexpr Duration kMaxTickTime = 500us;
/// An arrival that is overdue by this time is dropped.
constexpr Seconds kMaxLag = 20ms;

}  // namespace

ArrivalThread::ArrivalThread(Random random, std::function<void()> submit)
    : random_(random), submit_(std::move(submit)) {
  thread_->schedule_task({}, [this] { submit_due_arrivals(); });
}

ArrivalThread::~ArrivalThread() {
  std::promise<void> stopped;
  thread_->schedule_task({}, [&] {
    *is_stopped_ = true;
    stopped.set_value();
  });
  stopped.get_future().wait();
}

Client& ArrivalThread::add_client(const std::filesystem::path& cluster_file, SiteId home) {
  return *clients_.emplace_back(get_or_throw(
      Client::connect({.cluster_file = cluster_file, .home_site = home, .io_thread = thread_}),
      "connect"));
}

void ArrivalThread::submit_due_arrivals() {
  const Clock::time_point now = Clock::now();
  const double rate_per_s = rate_per_s_;
  due_count_ = std::min(due_count_ + (rate_per_s * Seconds(now - ticked_at_).count()),
                        rate_per_s * kMaxLag.count());
  ticked_at_ = now;
  while (rate_per_s > 0 && due_count_ >= 0 && Clock::now() < now + kMaxTickTime) {
    due_count_ -= random_.draw_exponential();
    submit_();
  }
  thread_->schedule_task(Clock::now() + kTickInterval, [this, is_stopped = is_stopped_] {
    if (!*is_stopped) {
      submit_due_arrivals();
    }
  });
}

}  // namespace firmdb::bench
