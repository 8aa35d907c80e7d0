#include "replication/site_clock.h"

namespace firmdb::replication {
namespace {

/// A sample's error grows by its age over this, which is twice the largest slew rate of NTP.
constexpr int kDriftDivisor = 1000;
constexpr int kSampleLifetimeProbes = 20;
/// How far apart the clocks of a site make a common step.
constexpr Duration kMaxStepSkew = std::chrono::milliseconds(100);
/// Keeps the arithmetic on a received time from overflowing.
constexpr Duration kMaxWallTime = Duration::max() / 8;

}  // namespace

SiteClock::SiteClock(Context& context) : context_(context), incarnation_(context.draw_nonce()) {}

void SiteClock::send_probes(Instant now, bool is_urgent, ReplicaSet promised_respondents) {
  const ReplicaOptions& options = context_.options;
  if (!is_local_clock_wrong(now)) {
    local_clock_right_at_ = context_.get_time();
  }
  const bool must_announce_step = has_stepped(announced_base_, get_clock_base(now));
  for (const ReplicaIndex peer : context_.get_peers()) {
    PeerClock& clock = peer_clocks_[peer];
    if (must_announce_step || context_.get_time() >= clock.next_probe) {
      announced_base_ = get_clock_base(now);
      context_.send_message(
          peer, Probe{incarnation_, now.monotonic, announced_base_,
                      is_urgent ? std::optional(context_.log.get_last_position()) : std::nullopt,
                      promised_respondents});
      clock.next_probe = context_.get_time() +
                         (is_urgent ? options.min_election_timeout : options.clock_probe_interval);
      update_bounds(now, get_site_offset(now));
    }
  }
}

void SiteClock::on_probe(ReplicaIndex peer, const Probe& probe) {
  PeerClock& clock = peer_clocks_[peer];
  if (clock.sample && has_stepped(clock.sample->peer_clock_base, probe.clock_base)) {
    clock.sample.reset();
    clock.next_probe = {};
  }
}

bool SiteClock::on_probe_reply(ReplicaIndex peer, const ProbeReply& reply, Instant now) {
  const auto is_in_range = [](Duration time) {
    return time > -kMaxWallTime && time < kMaxWallTime;
  };
  const MonotonicTime sent_at = reply.probe.sent_at;
  if (reply.probe.incarnation != incarnation_ || sent_at > now.monotonic ||
      !is_in_range(sent_at.time_since_epoch()) || !is_in_range(reply.clock_base) ||
      !is_in_range(reply.site_time_offset) || !is_in_range(reply.wall_time.time_since_epoch())) {
    return false;
  }
  context_.record_round_trip(peer, now.monotonic - sent_at, reply.max_round_trip);
  const Duration error = (now.monotonic - sent_at) / 2;
  const Duration offset = get_clock_base({sent_at + error, reply.wall_time});
  PeerClock& clock = peer_clocks_[peer];
  record_sample(clock, {offset, error, reply.clock_base, context_.get_time()},
                context_.get_round_trip(peer), get_site_offset(now));
  if (!std::exchange(clock.has_replied, true) && !clock.sample) {
    // A delayed reply can complete the recovery while site time is still only the local clock. Its
    // error interval corrects a wrong local clock and leaves a correct one unchanged.
    const Duration estimate = std::clamp(get_site_offset(now), offset - error, offset + error);
    clock.sample = {estimate, 2 * error, reply.clock_base, context_.get_time(),
                    estimate != get_site_offset(now)};
  }
  // After a start, the previous site time is only the local clock, which must not count twice.
  const Duration reported_offset = offset + reply.site_time_offset;
  update_bounds(now, reply.is_caught_up ? std::clamp(get_site_offset(now), reported_offset - error,
                                                     reported_offset + error)
                                        : get_site_offset(now));
  has_settled_ = has_settled_ || (reply.is_caught_up && clock.sample);
  return true;
}

void SiteClock::record_sample(PeerClock& clock, Sample sample, Duration round_trip,
                              Duration site_offset) {
  const Duration max_clock_error = context_.options.max_clock_error;
  const RunningTime now = sample.measured_at;
  const Duration min_error =
      std::min(sample.error, clock.min_error.value_or(sample.error) +
                                 ((now - clock.min_error_at) / kDriftDivisor / 2));
  if (min_error == sample.error) {
    clock.min_error = min_error;
    clock.min_error_at = now;
  }
  const Sample known = clock.sample.value_or(Sample{site_offset, {}, sample.peer_clock_base, now});
  const Duration known_error = known.error + ((now - known.measured_at) / kDriftDivisor);
  const Duration change = sample.offset - known.offset;
  sample.is_correction = has_stepped(known.peer_clock_base, sample.peer_clock_base) ||
                         std::chrono::abs(change) > sample.error + known_error;
  // The typical round trip includes a lasting queue, so only a correction may be that imprecise.
  const bool is_precise =
      sample.error <= (sample.is_correction ? round_trip / 2 : min_error) + (max_clock_error / 2);
  if (!is_precise && (sample.is_correction || !clock.sample)) {
    clock.sample.reset();
    if (sample.is_correction || !clock.has_replied) {
      clock.next_probe = std::min(clock.next_probe, now + context_.options.min_election_timeout);
    }
    return;
  }
  if (!sample.is_correction && clock.sample && (!is_precise || known_error < sample.error)) {
    return;
  }
  if (!sample.is_correction && !known.is_correction) {
    const Duration remainder = change - std::clamp(change, -max_clock_error, max_clock_error);
    sample.offset -= remainder;
    sample.error += std::chrono::abs(remainder);
  }
  clock.sample = sample;
}

Duration SiteClock::get_site_offset(Instant now) const {
  return get_clock_base({now.monotonic, get_site_time(now)});
}

void SiteClock::update_bounds(Instant now, Duration unheard_offset) {
  const Duration site_offset = get_site_offset(now);
  const RunningTime oldest_valid =
      context_.get_time() - kSampleLifetimeProbes * context_.options.clock_probe_interval;
  std::vector<Duration> offsets;
  for (const ReplicaIndex peer : context_.get_other_voters()) {
    std::optional<Sample>& sample = peer_clocks_[peer].sample;
    if (sample && sample->measured_at < oldest_valid) {
      sample.reset();
    }
    const Duration default_offset = peer_clocks_[peer].has_replied ? site_offset : unheard_offset;
    offsets.push_back(sample ? sample->offset : default_offset);
  }
  if (offsets.empty()) {
    bounds_.reset();
    return;
  }
  // An even number of clocks has no median, so the previous site time is added.
  if (offsets.size() % 2 == 1) {
    offsets.push_back(has_settled_ ? site_offset : unheard_offset);
  }
  std::sort(offsets.begin(), offsets.end());
  bounds_ = {offsets[offsets.size() / 2 - 1], offsets[offsets.size() / 2]};
}

bool SiteClock::has_stepped(Duration old_base, Duration new_base) const {
  const Duration tolerance = context_.options.max_clock_error;
  return new_base < old_base - tolerance || new_base > old_base + tolerance;
}

WallTime SiteClock::get_site_time(Instant now) const {
  if (!bounds_) {
    return now.wall;
  }
  return WallTime(now.monotonic.time_since_epoch() +
                  std::clamp(get_clock_base(now), bounds_->first, bounds_->second));
}

bool SiteClock::is_local_clock_wrong(Instant now) const {
  return std::chrono::abs(now.wall - get_site_time(now)) > 2 * context_.options.max_clock_error;
}

bool SiteClock::may_peers_follow_step() const {
  return context_.get_time() < local_clock_right_at_ + kMaxStepSkew;
}

}  // namespace firmdb::replication
