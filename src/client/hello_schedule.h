// Decides when a ShardSession sends its next round of Hellos: journal/many-clients.md.
//
// A session is active while it watches the leader for a transaction or a stream, and always if the
// site has so few clients that it allows protocol::kMinHelloInterval. It then sends a round at that
// interval, and sooner while it has no leader. A passive session sends one at the site's interval,
// and otherwise only as a probe for a waiting request, with exponential backoff and jitter.
#pragma once

#include <optional>
#include <random>

#include "protocol/client_messages.h"

namespace firmdb::client {

class HelloSchedule {
 public:
  explicit HelloSchedule(std::uint64_t random_seed) : random_(random_seed) {}

  [[nodiscard]] bool is_active() const { return is_site_quiet() || watched_at_ >= last_round_at_; }
  /// Keeps the session active until the first round after `now`.
  void record_watch(MonotonicTime now) { watched_at_ = now; }
  /// See protocol::LeaderInfo::hello_interval.
  void set_idle_interval(Duration interval);
  [[nodiscard]] Duration get_idle_interval() const { return idle_interval_; }

  /// Makes the next round of an active session due at once.
  void request_active_round() { is_active_round_requested_ = true; }
  /// The same, and returns to the shortest interval between the rounds without a leader.
  void restart_search();
  /// Makes a passive session send a round after a random delay from half of `max_delay` to all.
  void request_passive_round(MonotonicTime now, Duration max_delay);
  /// Makes a passive session send a round after its backoff. Returns true if no request had waited
  /// for a long time, so that the site may have changed.
  bool request_probe(MonotonicTime now);

  [[nodiscard]] MonotonicTime get_next_round_time() const;
  /// The scheduled time for which the session has awaited a reply, if it sends a round `now`.
  [[nodiscard]] Duration get_waiting_time(MonotonicTime now) const;
  void record_round(MonotonicTime now, bool has_leader);
  /// Cancels the probe. The backoff remains, or repeated elections would multiply the probes.
  void record_leader_reply();

 private:
  static constexpr Duration kFirstSearchInterval = std::chrono::milliseconds(4);

  [[nodiscard]] bool is_site_quiet() const { return idle_interval_ == protocol::kMinHelloInterval; }
  [[nodiscard]] Duration get_active_interval() const;
  void schedule_probe(MonotonicTime now);
  /// Returns a uniformly distributed duration from half of `max_delay` to all of it.
  Duration draw_delay(Duration max_delay);

  std::minstd_rand random_;
  Duration idle_interval_ = protocol::kMinHelloInterval;
  MonotonicTime last_round_at_;
  MonotonicTime watched_at_ = MonotonicTime::min();

  bool is_active_round_requested_ = true;
  /// After the last round, and after the next one that has no leader.
  Duration active_interval_{};
  Duration search_interval_ = kFirstSearchInterval;

  /// The time from the last round to the next one of a passive session is this percentage of
  /// `idle_interval_` or `startup_interval_`, whichever is shorter.
  int jitter_percent_ = 100;
  /// The first rounds follow each other sooner, because they improve the estimate of site time.
  Duration startup_interval_ = protocol::kMinHelloInterval;
  MonotonicTime requested_round_time_ = MonotonicTime::max();

  MonotonicTime probe_requested_at_ = MonotonicTime::min();
  MonotonicTime probe_time_ = MonotonicTime::max();
  /// From the request of the next probe to `probe_time_`, and its bound for the one after that.
  Duration probe_delay_{};
  Duration probe_backoff_ = protocol::kMinHelloInterval;
};

}  // namespace firmdb::client
