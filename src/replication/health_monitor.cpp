#include "replication/health_monitor.h"

namespace firmdb::replication {
namespace {

constexpr double kElectionBackoff = 0.5;
constexpr double kSilenceBackoff = 0.25;
/// A stall of up to this many minimum election timeouts delays the open transactions less than an
/// election, which reruns them: journal/stalls.md.
constexpr int kMaxToleratedStallFactor = 4;
constexpr int kWriteSampleCount = 4;
constexpr int kStallLeakDivisor = 5;
/// The timeout rises once heartbeats are late for more than this fraction of the time.
constexpr int kSilenceLeakDivisor = 50;
/// How long a slow write disqualifies a successor.
constexpr Duration kSlowDiskPenalty = std::chrono::seconds(2);
/// Short, because it delays the replica's candidacy even if no other replica can lead.
constexpr Duration kStalledDiskPenalty = std::chrono::milliseconds(100);
constexpr Duration kFirstContentionPenalty = std::chrono::milliseconds(250);
constexpr Duration kContentionPenalty = std::chrono::seconds(2);
/// Long, because the cause may be the leader's load, which a handover only moves.
constexpr Duration kStarvationPenalty = std::chrono::seconds(30);
constexpr Duration kBusySampleInterval = std::chrono::milliseconds(1);
constexpr Duration kBusySamplingPeriod = std::chrono::milliseconds(250);

}  // namespace

HealthMonitor::HealthMonitor(const ReplicaOptions& options)
    : options_(options), backoff_(options.timeout_half_life) {}

void HealthMonitor::advance_time(MonotonicTime now) {
  Duration elapsed = now - last_event_.value_or(now);
  if (elapsed < Duration::zero()) {
    return;
  }
  last_event_ = now;
  const Duration lateness = std::min(elapsed, now - std::min(now, expected_poll_));
  const bool is_late = lateness > options_.stall_threshold;
  const Duration tolerance = options_.stall_threshold / 4;
  const bool is_heartbeat_late =
      std::min(lateness, elapsed - options_.heartbeat_interval) > tolerance;
  const Duration busy_time = sample_busy_time(now, is_late || is_heartbeat_late);
  if (is_heartbeat_late && elapsed - busy_time > options_.heartbeat_interval + tolerance) {
    record_stall({now - elapsed, now, std::min(lateness, elapsed - busy_time)});
  }
  if (const Duration length = elapsed - busy_time;
      lateness - busy_time > options_.get_reserved_election_timeout() &&
      length <= kMaxToleratedStallFactor * options_.min_election_timeout) {
    long_stalls_.add_stall(length, now);
    recurring_stall_time_ = long_stalls_.get_recurring_length(now);
  } else if (recurring_stall_time_ > Duration()) {
    recurring_stall_time_ = long_stalls_.get_recurring_length(now);
  }
  if (is_late) {
    // Some time must pass, or the timers of a continually stalled process would never expire.
    elapsed = std::min(elapsed, options_.heartbeat_interval);
    recent_stall_time_ += std::min(lateness, options_.min_election_timeout);
    recent_starved_time_ +=
        std::clamp(lateness - busy_time, Duration(), options_.min_election_timeout);
    record_silence(lateness);
    if (recent_stall_time_ > 2 * options_.stall_threshold) {
      record_contention();
    }
  }
  const auto leak_bucket = [&](Duration& bucket, int divisor, int max_timeout_count) {
    const Duration leaked = (running_time_ + elapsed).time_since_epoch() / divisor -
                            running_time_.time_since_epoch() / divisor;
    bucket =
        std::clamp(bucket - leaked, Duration(), max_timeout_count * options_.min_election_timeout);
  };
  leak_bucket(recent_stall_time_, kStallLeakDivisor, 10);
  leak_bucket(recent_starved_time_, kStallLeakDivisor, 10);
  leak_bucket(recent_silence_time_, kSilenceLeakDivisor, 3);
  running_time_ += elapsed;
  backoff_.advance_time(elapsed);
}

void HealthMonitor::record_contention() {
  const bool is_repeated =
      running_time_ < std::exchange(last_contention_at_, running_time_) + kContentionPenalty;
  const Duration penalty = is_repeated ? kContentionPenalty : kFirstContentionPenalty;
  recent_stalls_until_ = std::max(
      recent_stalls_until_, running_time_ + (is_cpu_starved() ? kStarvationPenalty : penalty));
}

// A single stall is over when it is noticed. Consecutive ones predict more, and every step of a
// decision would wait for one.
void HealthMonitor::record_stall(const Stall& stall) {
  const Duration lateness = stall.lateness + last_stall_.value_or(Stall()).lateness;
  if (last_stall_ && stall.begin - last_stall_->end < lateness / 2 &&
      lateness > 3 * options_.stall_threshold / 2) {
    cpu_starved_until_ = running_time_ + (10 * options_.min_election_timeout);
    recent_stalls_until_ = running_time_ + kStarvationPenalty;
  }
  last_stall_ = stall;
}

Duration HealthMonitor::sample_busy_time(MonotonicTime now, bool is_late) {
  if (is_late && options_.read_busy_time) {
    busy_sampling_end_ = now + kBusySamplingPeriod;
  }
  if (now >= busy_sampling_end_) {
    busy_time_.reset();
  } else if (is_late || now >= next_busy_sample_) {
    next_busy_sample_ = now + kBusySampleInterval;
    const Duration total = options_.read_busy_time();
    return total - std::exchange(busy_time_, total).value_or(total);
  }
  return {};
}

MonotonicTime HealthMonitor::schedule_poll(RunningTime deadline) {
  expected_poll_ = *last_event_ + (deadline - running_time_);
  return expected_poll_;
}

void HealthMonitor::record_disk_progress(WriteSequence flushed, WriteSequence durable) {
  if (durable >= watched_write_) {
    if (std::exchange(is_write_pending_, flushed > durable)) {
      // The cap keeps one stall from moving the mean far.
      const Duration sample =
          std::min(running_time_ - watched_since_, (2 * write_time_) + options_.heartbeat_interval);
      write_time_ += (sample - write_time_) / kWriteSampleCount;
    }
    watched_write_ = flushed;
    watched_since_ = running_time_;
  }
  const Duration delay = running_time_ - watched_since_;
  if (delay > options_.disk_stall_timeout / 2) {
    disk_slow_until_ = running_time_ + kSlowDiskPenalty;
  }
  if (delay > options_.disk_stall_timeout) {
    disk_stalled_until_ = running_time_ + kStalledDiskPenalty;
  }
}

void HealthMonitor::record_silence(Duration silence) {
  if (const Duration lateness = silence - options_.heartbeat_interval;
      lateness > options_.stall_threshold / 2) {
    recent_silence_time_ += std::min(lateness, options_.min_election_timeout);
  }
  // Silences never start the backoff. They prolong it, so that its decay causes no election.
  if (backoff_.get_factor() > 1 && silence > get_silence_timeout() * 3 / 4) {
    backoff_.raise_level(kSilenceBackoff);
  }
}

void HealthMonitor::record_election() { backoff_.raise_level(kElectionBackoff); }

Duration HealthMonitor::get_silence_timeout() const {
  const Duration min_timeout = options_.min_election_timeout;
  const Duration base_timeout =
      recent_silence_time_ > min_timeout ? options_.get_reserved_election_timeout() : min_timeout;
  const auto backoff_timeout =
      std::chrono::duration_cast<Duration>(min_timeout * backoff_.get_factor());
  // This replica would be no better a leader than one that stalls as long as it does itself. The
  // leadership thus moves to the replica that stalls least, and stays there.
  const Duration stall_timeout =
      std::min(3 * recurring_stall_time_ / 2, kMaxToleratedStallFactor * min_timeout);
  return std::min(std::max({base_timeout, backoff_timeout, stall_timeout}),
                  std::max(min_timeout, options_.max_election_timeout));
}

bool HealthMonitor::is_cpu_starved() const {
  return recent_starved_time_ > 2 * options_.min_election_timeout ||
         running_time_ < cpu_starved_until_;
}

}  // namespace firmdb::replication
