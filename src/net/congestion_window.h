// Limits the bytes in flight on a link that is too narrow for its load, so that messages wait in
// the sender's priority queue instead of the link's FIFO queue. No I/O; not thread-safe.
//
// There is no slow start, because a storm must get the full link at once. The limit engages while
// the link's queue grows, or on heavy loss together with extra delay: loss alone is a noisy link,
// and constant delay a longer route. An idle session keeps its limit for the next burst.
#pragma once

#include "net/queue_growth_detector.h"

namespace firmdb::net {

class CongestionWindow {
 public:
  static constexpr std::size_t kMaxBytes = std::size_t{4} << 20U;

  /// From one acknowledgement.
  struct Sample {
    Duration round_trip{};
    /// When the echoed packet was sent and when it arrived, each on that end's clock.
    Duration departure{};
    Duration arrival{};
    /// Chunks wait for the window.
    bool is_blocked = false;
  };

  void add_outcomes(std::size_t delivered_bytes, std::size_t lost_bytes);
  void add_sample(const Sample& sample, MonotonicTime now);
  /// `byte_count` bytes were acknowledged `duration` after the first of them left. That is a lower
  /// bound on the link's rate, and lifts a limit that a stalled host has caused.
  void add_flight(std::size_t byte_count, Duration duration);

  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }
  /// The bytes that the limit lets pass in `duration`; nullopt unless it is engaged.
  [[nodiscard]] std::optional<std::size_t> get_capacity_bytes(Duration duration) const;

 private:
  /// The observations of about one round trip.
  struct Round {
    std::optional<MonotonicTime> start;
    Duration min_round_trip = Duration::max();
    std::size_t delivered_bytes = 0;
    std::size_t lost_bytes = 0;
    bool is_blocked = false;
  };

  void update_base(MonotonicTime now);
  void update_limit(Duration elapsed);
  void reduce_limit(double rate);
  void engage_limit(double link_rate);
  [[nodiscard]] std::size_t compute_limit(double rate) const;

  Round round_;
  /// The least of the previous round.
  Duration previous_round_trip_{};
  QueueGrowthDetector queue_growth_;
  /// The round trip without queueing, and when it was last observed.
  Duration base_round_trip_ = Duration::max();
  MonotonicTime base_time_;
  /// How long a queue has remained at the least limit.
  Duration unexplained_time_{};
  /// The delivery rate when the limit engaged, or of a faster flight since, in bytes per
  /// microsecond.
  double link_rate_ = 0;
  std::size_t limit_bytes_ = kMaxBytes;
};

}  // namespace firmdb::net
