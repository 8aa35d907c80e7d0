// One event log: events that are numbered from 1. It evicts the oldest by age, and those of the
// lowest rank by size.
#pragma once

#include "state/event_records.h"
#include "state/grouped_records.h"

namespace firmdb::state {

/// An event's rank is its criticality plus one of these.
enum class EventTier : std::uint8_t {
  /// A check that found nothing, or an action that was not needed.
  kRoutine = 0,
  /// A firing in shadow mode, or a commit that is not known to have had an effect.
  kUnconfirmed = kMaxCriticality + 1,
  /// A commit with an effect, a failure, or a rule change.
  kFinding = 2 * kUnconfirmed,
};

/// Of the events of one rank, those of the `name` with the most bytes are evicted first.
struct EventClass {
  EventTier tier = EventTier::kFinding;
  Criticality criticality = 0;
  Bytes name;
  /// See GroupBlock::tags.
  char tag = 0;
};

/// A recovered shard starts EventTotals::evicted_by_age_count at its generation times this.
inline constexpr std::uint64_t kEventGenerationStep = 1'000'000'000'000;

/// The field order is part of the snapshot format.
struct EventTotals {
  std::uint64_t evicted_by_age_count = 0;
  std::uint64_t evicted_by_size_count = 0;
  /// No event with a later time has been evicted.
  std::optional<WallTime> evicted_until;
  /// The events of EventTier::kFinding among `evicted_by_size_count`.
  std::uint64_t evicted_finding_count = 0;
  /// Like `evicted_until`, for EventTier::kFinding.
  std::optional<WallTime> findings_evicted_until;
};

class EventRing {
 public:
  /// `event` starts with its encoded time.
  void append_event(ByteView event, const EventClass& event_class, const EventPolicy& policy);
  /// Evicts at most `max_count` events that `policy` does not retain at `time`.
  void evict_events(const EventPolicy& policy, WallTime time, std::size_t max_count);
  [[nodiscard]] bool has_excess(const EventPolicy& policy, WallTime time) const {
    return get_byte_count() > policy.max_bytes || has_expired_event(policy, time);
  }

  [[nodiscard]] std::uint64_t get_first_sequence() const;
  [[nodiscard]] std::uint64_t get_end_sequence() const {
    return 1 + totals_.evicted_by_age_count + totals_.evicted_by_size_count + get_event_count();
  }
  [[nodiscard]] std::uint64_t get_event_count() const { return records_.get_totals().record_count; }
  [[nodiscard]] std::uint64_t get_byte_count() const { return records_.get_totals().byte_count; }
  [[nodiscard]] const EventTotals& get_totals() const { return totals_; }
  [[nodiscard]] const GroupedRecords& get_records() const { return records_; }
  /// Returns the retained events from `sequence` on. Any change of the log invalidates it.
  [[nodiscard]] RecordMerger read_events(std::uint64_t sequence) const;

  void restore_totals(const EventTotals& totals) { totals_ = totals; }
  void restore_head(const GroupHead& head) { records_.restore_head(head); }
  [[nodiscard]] bool restore_block(GroupBlock block);

 private:
  [[nodiscard]] bool has_expired_event(const EventPolicy& policy, WallTime time) const {
    return oldest_time_ && *oldest_time_ + policy.max_age < time;
  }
  void update_oldest_time();

  GroupedRecords records_;
  EventTotals totals_;
  /// The time of the first retained event.
  std::optional<WallTime> oldest_time_;
};

}  // namespace firmdb::state
