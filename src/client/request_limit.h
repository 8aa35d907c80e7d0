// Extends a leader's credits to a client, so that excess requests wait there and cost the site
// nothing: docs/overload.md. There is no limit until the leader reports a backlog or refuses one.
#pragma once

#include "base/actor.h"

namespace firmdb::client {

/// Counts the unanswered requests of one procedure and criticality, or of one table.
class RequestLimit {
 public:
  /// The limit also grows between answers, so its waiters are polled at this interval.
  static constexpr Duration kPollInterval = std::chrono::milliseconds(1);

  [[nodiscard]] bool is_reached(MonotonicTime now) const;
  void add_request() { ++request_count_; }
  void remove_request() { --request_count_; }
  /// Sets the limit to `excess_count` less than the present requests. It then grows again.
  void reduce_limit(std::size_t excess_count, MonotonicTime now);

 private:
  std::size_t request_count_ = 0;
  std::size_t reduced_limit_ = 0;
  MonotonicTime reduced_at_ = MonotonicTime::min();
};

}  // namespace firmdb::client
