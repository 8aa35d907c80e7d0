// Raises the events of rules that no request causes: timers and the expiry of readings.
#pragma once

#include <map>

#include "rules/episode_tracker.h"
#include "rules/event_throttle.h"

namespace firmdb::rules {

class TimeRules {
 public:
  TimeRules(site::LeaderContext& context, EpisodeTracker& episodes)
      : context_(context), episodes_(episodes) {}

  void adopt_catalog(txn::CatalogPointer catalog);
  void handle_clock_step();
  /// `expires_at` is that of the stored row.
  void watch_reading(const program::Table& table, ByteView key, WallTime expires_at);
  /// Raises the expiry event for a stored sample without data. `sampled_at` is a steady time.
  void expire_reading(const program::Table& table, ByteView key, WallTime sampled_at);
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  /// A reading has one timer that counts, however many samples arrive.
  struct Watch {
    MonotonicTime event_at;
    /// Not after `event_at`.
    MonotonicTime timer_at = MonotonicTime::max();
    /// Set if the event recurs: the highest criticality of the rules that the last one matched.
    std::optional<Criticality> recurring_criticality;
    /// The key is in `throttled_keys_`.
    bool is_throttled = false;
  };
  using Watches = state::StableMap<program::Key, Watch, ByteView>;
  /// Recurring events take turns by table, by Watch::recurring_criticality, and by whether they
  /// retry a failure. So many silent sensors delay only the events that are like theirs.
  using Lane = std::tuple<program::TableId, Criticality, bool>;

  struct ExpiryIntervals {
    Duration valid_for{};
    /// How often an expired reading raises its event again.
    Duration repeat_interval{};

    bool operator==(const ExpiryIntervals&) const = default;
  };

  void request_timer_event();
  void raise_timer_event();
  void schedule_event(ByteView key, MonotonicTime event_at,
                      std::optional<Criticality> recurring_criticality = std::nullopt);
  void handle_timer(const program::Key& key);
  void raise_expiry_event(const program::Key& key, WallTime event_time);
  void watch_stored_readings();
  void raise_recurring_event();
  [[nodiscard]] bool is_throttled(program::TableId table) const;
  /// Returns false if all of `throttled_keys_` must wait.
  bool try_raise_throttled_event();

  site::LeaderContext& context_;
  EpisodeTracker& episodes_;
  txn::CatalogPointer catalog_;
  MonotonicTime next_timer_event_at_ = MonotonicTime::max();
  /// For each table with expiry rules.
  absl::flat_hash_map<program::TableId, ExpiryIntervals> expiry_intervals_;
  /// The key ranges of stored readings that are not watched yet.
  std::vector<program::KeyRange> unwatched_ranges_;
  /// It grows in steps, because a rehash would stall the leader.
  std::unique_ptr<Watches> watches_ = std::make_unique<Watches>();
  sched::TimerQueue<program::Key> expiries_;
  /// The keys of `expiries_` that are due, and wait for a poll with time for their firings.
  std::deque<program::Key> due_keys_;
  EventThrottle throttle_{context_, episodes_.get_limiter(), EventThrottle::kMinExpiriesPerSecond};
  /// The first events that wait for `throttle_`, at most one of each sensor. No queue is empty.
  std::map<program::TableId, std::deque<program::Key>> throttled_keys_;
  /// The recurring events that are due. No lane is empty.
  std::map<Lane, std::deque<program::Key>> recurring_keys_;
  Lane last_lane_;
  /// When the recurring events so far are within their share of the site's credits.
  MonotonicTime next_recurrence_at_;
};

}  // namespace firmdb::rules
