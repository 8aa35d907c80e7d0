// Limits the bytes in flight on a link whose queue overflows, so that messages wait in the sender's
// priority queue instead of the link's FIFO queue. No I/O; not thread-safe.
//
// There is no slow start, because a storm must get the full link at once. The limit engages only on
// heavy loss together with extra delay: loss alone is a noisy link, and delay alone a longer route.
#pragma once

#include "base/actor.h"

namespace firmdb::net {

class CongestionWindow {
 public:
  static constexpr std::size_t kMaxBytes = std::size_t{4} << 20U;

  void add_outcomes(std::size_t delivered_bytes, std::size_t lost_bytes);
  void add_round_trip(Duration round_trip, MonotonicTime now);

  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }

 private:
  /// The observations of about one round trip.
  struct Round {
    std::optional<MonotonicTime> start;
    Duration min_round_trip = Duration::max();
    std::size_t delivered_bytes = 0;
    std::size_t lost_bytes = 0;
  };

  void update_base(MonotonicTime now);
  void update_limit(Duration elapsed);

  Round round_;
  /// The round trip without queueing, and when it was last observed.
  Duration base_round_trip_ = Duration::max();
  MonotonicTime base_time_;
  /// The delivery rate when the limit engaged, in bytes per microsecond.
  double link_rate_ = 0;
  std::size_t limit_bytes_ = kMaxBytes;
};

}  // namespace firmdb::net
