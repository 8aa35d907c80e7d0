// Measures a replica's own stalls and disk delay, and adapts the election timeout.
#pragma once

#include <optional>

#include "replication/log_store.h"
#include "replication/replica_options.h"
#include "replication/stall_history.h"
#include "replication/timeout_backoff.h"

namespace firmdb::replication {

/// Monotonic time without the periods in which this process was stalled. All protocol timers use
/// it, so a replica never attributes its own pause to a peer.
struct RunningClock : std::chrono::steady_clock {};
using RunningTime = std::chrono::time_point<RunningClock, Duration>;

class HealthMonitor {
 public:
  explicit HealthMonitor(const ReplicaOptions& options);

  /// Called at each event.
  void advance_time(MonotonicTime now);
  /// Converts `deadline` to monotonic time. An event long after it indicates a stall.
  MonotonicTime schedule_poll(RunningTime deadline);
  void record_disk_progress(WriteSequence flushed, WriteSequence durable);
  /// `silence` is the time between two messages of a leader that is alive.
  void record_silence(Duration silence);
  /// An election was needless or has failed.
  void record_election();

  [[nodiscard]] RunningTime get_running_time() const { return running_time_; }
  /// A running mean of the time until a flushed write is durable.
  [[nodiscard]] Duration get_write_time() const { return write_time_; }
  /// At most ReplicaOptions::get_reserved_election_timeout(), unless elections or long stalls
  /// of this replica have recurred.
  [[nodiscard]] Duration get_silence_timeout() const;
  /// The longest recent stall of this process, if stalls that outlast an election timeout recur.
  [[nodiscard]] Duration get_recurring_stall_time() const { return recurring_stall_time_; }
  /// The process has recently been stalled, and not busy, twice in succession or for more than
  /// about a fifth of the time.
  [[nodiscard]] bool is_cpu_starved() const;
  [[nodiscard]] bool is_disk_stalled() const { return running_time_ < disk_stalled_until_; }
  /// Milder and longer-lasting forms of the two conditions. They disqualify a successor, so that a
  /// problem that all replicas share causes no handover.
  [[nodiscard]] bool has_recent_stalls() const { return running_time_ < recent_stalls_until_; }
  [[nodiscard]] bool is_disk_slow() const { return running_time_ < disk_slow_until_; }

 private:
  /// The interval before a late event, if the thread did no work for over a heartbeat interval.
  struct Stall {
    MonotonicTime begin;
    MonotonicTime end;
    Duration lateness{};
  };

  /// The increase of ReplicaOptions::read_busy_time since about the previous event, if it is known.
  Duration sample_busy_time(MonotonicTime now, bool is_late);
  void record_stall(const Stall& stall);
  void record_contention();

  const ReplicaOptions& options_;
  /// Starts far from zero, so a default RunningTime is long ago.
  RunningTime running_time_{std::chrono::hours(1)};
  std::optional<MonotonicTime> last_event_;
  MonotonicTime expected_poll_ = MonotonicTime::max();
  /// The busy time costs system calls, so it is sampled only for a while after a late event.
  std::optional<Duration> busy_time_;
  MonotonicTime next_busy_sample_;
  MonotonicTime busy_sampling_end_;
  /// Leaky buckets of stalled time, and of its part in which the thread was not busy.
  Duration recent_stall_time_{};
  Duration recent_starved_time_{};
  /// A leaky bucket of the time by which heartbeats were late.
  Duration recent_silence_time_{};
  StallHistory long_stalls_;
  Duration recurring_stall_time_{};
  TimeoutBackoff backoff_;
  WriteSequence watched_write_ = 0;
  RunningTime watched_since_;
  bool is_write_pending_ = false;
  Duration write_time_{};
  std::optional<Stall> last_stall_;
  RunningTime cpu_starved_until_;
  RunningTime last_contention_at_;
  RunningTime recent_stalls_until_;
  RunningTime disk_slow_until_;
  RunningTime disk_stalled_until_;
};

}  // namespace firmdb::replication
