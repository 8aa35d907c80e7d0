// When a home shard last failed a transaction that another home might have committed, or reported
// that it would.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "base/actor.h"
#include "protocol/home_report.h"

namespace firmdb::client {

/// Shards whose latest refusals are at most this far apart count as equal. Clients would otherwise
/// overload them alternately.
inline constexpr Duration kRefusalTolerance = std::chrono::seconds(1);

/// One thread writes it, and any thread may read it.
class RefusalHistory {
 public:
  /// Ignores a `decision` that does not show an overload of the shard or a failed link of it.
  void record_decision(const Decision& decision, Criticality criticality, MonotonicTime now) {
    if (decision.error.reason == Reason::kSiteUnreachable) {
      record_refusal(kMaxCriticality + 1, now);
    } else if (decision.error.reason == Reason::kOverload && decision.timeline.attempt_count == 0) {
      // After an attempt, the overloaded shard may be a participant.
      record_refusal(criticality + 1, now);
    }
  }

  /// `level` is that of protocol::make_home_report().
  void record_report(std::uint32_t level, MonotonicTime now) {
    // It outranks the refusals of the healthy siblings, for transactions that need its rows.
    record_refusal(level, level == protocol::kIsolatedLevel ? now + kIsolationLead : now);
  }

  /// Returns MonotonicTime::min() without a refusal of `criticality`.
  [[nodiscard]] MonotonicTime get_refusal_time(Criticality criticality) const {
    return refused_at_[std::min(criticality, kMaxCriticality)].time.load(std::memory_order_relaxed);
  }

 private:
  static constexpr Duration kIsolationLead = protocol::kMaxHelloInterval + (2 * kRefusalTolerance);

  struct Refusal {
    std::atomic<MonotonicTime> time = MonotonicTime::min();
  };

  /// For the criticalities below `level`.
  void record_refusal(std::size_t level, MonotonicTime time) {
    for (Refusal& refusal : std::span(refused_at_).first(std::min(level, refused_at_.size()))) {
      refusal.time.store(std::max(time, refusal.time.load(std::memory_order_relaxed)),
                         std::memory_order_relaxed);
    }
  }

  /// By criticality.
  std::array<Refusal, kMaxCriticality + 1> refused_at_;
};

}  // namespace firmdb::client
