#include "client/hello_schedule.h"

#include <algorithm>

namespace firmdb::client {
namespace {

using namespace std::chrono_literals;
using protocol::kMaxHelloInterval;
using protocol::kMinHelloInterval;

constexpr Duration kMaxProbeBackoff = 1s;
/// A request that waits asks for a probe whenever it is due to be sent again, which is sooner.
constexpr Duration kProbeRequestLifetime = 500ms;
/// Without a request for this long, the backoff starts again.
constexpr Duration kProbeResetTime = 2s;
/// The search interval is at least this fraction of the idle one, so that the rounds of many active
/// clients do not delay an election.
constexpr int kSearchIntervalDivisor = 100;

}  // namespace

void HelloSchedule::set_idle_interval(Duration interval) {
  idle_interval_ = std::clamp(interval, kMinHelloInterval, kMaxHelloInterval);
}

void HelloSchedule::restart_search() {
  search_interval_ = kFirstSearchInterval;
  request_active_round();
}

void HelloSchedule::request_passive_round(MonotonicTime now, Duration max_delay) {
  requested_round_time_ = std::min(requested_round_time_, now + draw_delay(max_delay));
}

bool HelloSchedule::request_probe(MonotonicTime now) {
  if (is_active()) {
    return false;
  }
  const bool is_first = std::exchange(probe_requested_at_, now) < now - kProbeResetTime;
  if (is_first) {
    probe_backoff_ = kMinHelloInterval;
  }
  if (probe_time_ == MonotonicTime::max()) {
    schedule_probe(now);
  }
  return is_first;
}

void HelloSchedule::schedule_probe(MonotonicTime now) {
  probe_delay_ = draw_delay(probe_backoff_);
  probe_time_ = now + probe_delay_;
}

void HelloSchedule::record_leader_reply() { probe_time_ = MonotonicTime::max(); }

Duration HelloSchedule::get_active_interval() const {
  const Duration min_interval = idle_interval_ / kSearchIntervalDivisor;
  return std::min(std::max(active_interval_, min_interval), kMinHelloInterval);
}

MonotonicTime HelloSchedule::get_next_round_time() const {
  if (is_active()) {
    const int percent = is_site_quiet() ? 100 : jitter_percent_;
    return is_active_round_requested_ ? MonotonicTime::min()
                                      : last_round_at_ + (get_active_interval() * percent / 100);
  }
  const Duration interval = std::min(idle_interval_, startup_interval_) * jitter_percent_ / 100;
  return std::min({last_round_at_ + interval, requested_round_time_, probe_time_});
}

Duration HelloSchedule::get_waiting_time(MonotonicTime now) const {
  if (is_active()) {
    return is_site_quiet() ? active_interval_
                           : std::min(get_active_interval(), now - last_round_at_);
  }
  return now >= probe_time_ ? probe_delay_ : Duration();
}

void HelloSchedule::record_round(MonotonicTime now, bool has_leader) {
  last_round_at_ = now;
  is_active_round_requested_ = false;
  active_interval_ = has_leader ? kMinHelloInterval : search_interval_;
  search_interval_ = std::min(search_interval_ * 3 / 2, kMinHelloInterval);

  jitter_percent_ = 75 + static_cast<int>(random_() % 26);
  if (has_leader || !is_site_quiet()) {
    startup_interval_ = std::min(startup_interval_ * 4, kMaxHelloInterval);
  }
  requested_round_time_ = MonotonicTime::max();
  if (now >= probe_time_) {
    probe_backoff_ = std::min(2 * probe_backoff_, kMaxProbeBackoff);
    probe_time_ = MonotonicTime::max();
    if (now < probe_requested_at_ + kProbeRequestLifetime) {
      schedule_probe(now);
    }
  }
}

// The standard distributions differ between libraries, and a simulation must not.
Duration HelloSchedule::draw_delay(Duration max_delay) {
  return max_delay - Duration(random_() % (static_cast<std::uint64_t>(max_delay.count() / 2) + 1));
}

}  // namespace firmdb::client
