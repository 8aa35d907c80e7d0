// When a home shard last refused a transaction that another home might have committed.
#pragma once

#include <array>
#include <atomic>

#include "base/actor.h"
#include "firmdb/outcome.h"

namespace firmdb::client {

/// One thread writes it, and any thread may read it.
class RefusalHistory {
 public:
  /// Ignores a `decision` that does not show an overload of the shard or a failed link of it.
  void record_decision(const Decision& decision, Criticality criticality, MonotonicTime now) {
    const bool is_cut = decision.error.reason == Reason::kSiteUnreachable;
    // After an attempt, the overloaded shard may be a participant.
    if (is_cut ||
        (decision.error.reason == Reason::kOverload && decision.timeline.attempt_count == 0)) {
      for (std::size_t index = 0; index <= (is_cut ? kMaxCriticality : criticality); ++index) {
        refused_at_[index].store(now, std::memory_order_relaxed);
      }
    }
  }

  /// Whether it would have refused `criticality` at or after `time`.
  [[nodiscard]] bool has_refused_since(Criticality criticality, MonotonicTime time) const {
    const MonotonicTime refused_at =
        refused_at_[std::min(criticality, kMaxCriticality)].load(std::memory_order_relaxed);
    return refused_at != MonotonicTime() && refused_at >= time;
  }

 private:
  /// By criticality; MonotonicTime() without a refusal.
  std::array<std::atomic<MonotonicTime>, kMaxCriticality + 1> refused_at_{};
};

}  // namespace firmdb::client
