// Makes a table's events wait before they have cost anything, while their firings would only be
// skipped: docs/overload.md#storms-of-firings. It is not replicated.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "rules/firing_limiter.h"

namespace firmdb::rules {

class EventThrottle {
 public:
  /// The least rates of each table, so a smaller one never waits. A reading that waits becomes
  /// stale, while an expiry event is only reported later.
  static constexpr int kMinReadingsPerSecond = 20'000;
  static constexpr int kMinExpiriesPerSecond = 2000;
  /// While events wait, their owner polls at least this often.
  static constexpr Duration kPollInterval = std::chrono::milliseconds(1);

  EventThrottle(const site::LeaderContext& context, const FiringLimiter& limiter,
                int min_events_per_second)
      : context_(context),
        limiter_(limiter),
        event_interval_(Duration(std::chrono::seconds(1)) / min_events_per_second) {}

  /// Counts an event of `table` that matches a rule.
  void count_event(program::TableId table);
  /// A transaction needs the events of `table`, and may be more critical than its rank.
  void exempt_table(program::TableId table);
  /// Whether the next event of `table` must wait.
  /// `queued_count` of its counted events have not made their firings yet.
  [[nodiscard]] bool is_throttled(program::TableId table, Criticality rank,
                                  std::size_t queued_count) const;

 private:
  struct TableTimes {
    /// When the counted events are within the minimum rate.
    MonotonicTime ready_at;
    MonotonicTime exempt_until;
  };

  const site::LeaderContext& context_;
  const FiringLimiter& limiter_;
  Duration event_interval_;
  absl::flat_hash_map<program::TableId, TableTimes> tables_;
};

}  // namespace firmdb::rules
