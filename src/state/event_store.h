// A site's two event logs: the firings that its policy selects, and the changes of rules.
// journal/event-log.md explains the design.
#pragma once

#include "state/event_ring.h"
#include "state/records.h"

namespace firmdb::state {

enum class EventLogKind : std::uint8_t { kFirings, kRuleChanges, kMaxValue = kRuleChanges };
inline constexpr EventLogKind kEventLogKinds[] = {EventLogKind::kFirings,
                                                  EventLogKind::kRuleChanges};

/// Classifies a firing by its encoded Outcome alone, which does not show whether it has children.
EventClass classify_outcome(ByteView outcome);

struct EventStore {
  using Batches = std::deque<std::shared_ptr<const RuleChangeBatch>>;

  /// Adds an event if `policy` selects the firing. `outcome` is its encoded Outcome, and
  /// `has_written` is true if it has committed a write, also in shadow mode.
  void add_firing(const Firing& firing, ByteView outcome, WallTime time,
                  const Completion& completion = {}, bool has_written = false) {
    if (policy.min_criticality) [[unlikely]] {
      add_if_selected(firing, {time, outcome, firing.sample, completion.samples}, completion,
                      has_written);
    }
  }
  /// Adds an event of any criticality, unless `policy` records no firings.
  void add_report(ByteView outcome, ByteView sample, WallTime time) {
    if (policy.min_criticality) {
      firings.append_event(encode_temporary(FiringEvent{time, outcome, sample}, scratch_),
                           classify_outcome(outcome), policy);
    }
  }
  /// Returns the outcome in the event of the firing `id`.
  [[nodiscard]] std::optional<Outcome> find_outcome(const TransactionId& id) const;
  void add_rule_change(const RuleChangeEvent& event);
  void stage_batch(RuleChangeBatch batch);
  /// Commits the staged batches if they belong to the version that `head` ends, or drops them.
  void settle_batches(const CatalogHead& head);

  /// Ends each log entry: adds the events of one committed batch, and evicts a bounded number.
  void run_maintenance(WallTime horizon);
  [[nodiscard]] bool needs_maintenance(WallTime horizon) const {
    return !committed_batches.empty() || firings.has_excess(policy, horizon) ||
           rule_changes.has_excess(policy, horizon);
  }

  EventRing& get_ring(EventLogKind kind) {
    return kind == EventLogKind::kFirings ? firings : rule_changes;
  }
  [[nodiscard]] const EventRing& get_ring(EventLogKind kind) const {
    return kind == EventLogKind::kFirings ? firings : rule_changes;
  }

  EventPolicy policy;
  /// Encoded FiringEvent values.
  EventRing firings;
  /// Encoded RuleChangeEvent values.
  EventRing rule_changes;
  Batches staged_batches;
  Batches committed_batches;

 private:
  void add_if_selected(const Firing& firing, const FiringEvent& event, const Completion& completion,
                       bool has_written);

  ByteWriter scratch_;
};

}  // namespace firmdb::state
