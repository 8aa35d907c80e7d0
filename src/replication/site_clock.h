// Probes the peers and computes site time: the median of the voters' wall clocks and this one.
//
// A peer's clock is kept as an offset from the local monotonic clock, so a step of the local wall
// clock changes only one input of the median. A peer without a recent measurement counts as the
// previous site time, and one that has never replied as the site time of a caught-up peer.
//
// Invariant: a delay is no evidence about a clock. Unless a measurement contradicts what is known
// whatever its two delays were, it moves site time by at most max_clock_error, which is no step.
#pragma once

#include "replication/context.h"

namespace firmdb::replication {

class SiteClock {
 public:
  explicit SiteClock(Context& context);

  /// Sends the probes that are due. Recovery needs their replies too: `is_urgent` repeats them
  /// quickly.
  void send_probes(Instant now, bool is_urgent, ReplicaSet promised_respondents);
  void on_probe(ReplicaIndex peer, const Probe& probe);
  /// Returns false if `reply` answers a probe of another incarnation.
  bool on_probe_reply(ReplicaIndex peer, const ProbeReply& reply, Instant now);

  [[nodiscard]] WallTime get_site_time(Instant now) const;
  /// The local wall clock differs from site time by more than 2 x max_clock_error.
  [[nodiscard]] bool is_local_clock_wrong(Instant now) const;
  /// The local clock was right so recently that the others may be about to make the same step, or
  /// it theirs, as in a leap second.
  [[nodiscard]] bool may_peers_follow_step() const;

 private:
  /// The peer's wall clock minus the local monotonic clock was within `error` of `offset`.
  struct Sample {
    Duration offset{};
    Duration error{};
    Duration peer_clock_base{};
    RunningTime measured_at;
    /// It has contradicted the previous estimate, so that some clock is wrong or has stepped.
    bool is_correction = false;
  };
  struct PeerClock {
    std::optional<Sample> sample;
    RunningTime next_probe;
    bool has_replied = false;
    /// The least error of any measurement. It grows with its age, because a route can change.
    std::optional<Duration> min_error;
    RunningTime min_error_at;
  };

  void record_sample(PeerClock& clock, Sample sample, Duration round_trip, Duration site_offset);
  [[nodiscard]] Duration get_site_offset(Instant now) const;
  /// A peer that has never replied counts as `unheard_offset`.
  void update_bounds(Instant now, Duration unheard_offset);
  [[nodiscard]] bool has_stepped(Duration old_base, Duration new_base) const;

  Context& context_;
  std::uint64_t incarnation_;
  PerReplica<PeerClock> peer_clocks_{};
  /// The two middle offsets of the peers. Clamping the local clock to them gives the median.
  std::optional<std::pair<Duration, Duration>> bounds_;
  /// A caught-up peer has replied, so site time is more than the local clock.
  bool has_settled_ = false;
  Duration announced_base_{};
  RunningTime local_clock_right_at_;
};

/// The wall clock minus the monotonic clock.
inline Duration get_clock_base(Instant now) {
  return now.wall.time_since_epoch() - now.monotonic.time_since_epoch();
}

}  // namespace firmdb::replication
