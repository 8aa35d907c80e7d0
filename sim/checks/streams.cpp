#include <algorithm>

#include "sim/checks/checks.h"

namespace firmdb::sim {
namespace {

template <typename Record>
void compare_streams(Findings& findings, const StreamHistory<Record>& reference,
                     const StreamHistory<Record>& stream) {
  using Entry = typename StreamHistory<Record>::Entry;
  if (reference.origin && stream.origin) {
    findings.expect(*reference.origin == *stream.origin, "stream.agreement",
                    "the stream starts at both {} and {}", *reference.origin, *stream.origin);
  }
  for (const Entry& entry : stream.entries) {
    const auto other =
        std::ranges::lower_bound(reference.entries, entry.sequence, {}, &Entry::sequence);
    if (other != reference.entries.end() && other->sequence == entry.sequence) {
      findings.expect(encode_bytes(other->record) == encode_bytes(entry.record), "stream.agreement",
                      "record {} is both {} and {}", entry.sequence, other->record, entry.record);
    }
  }
}

void check_order(Findings& findings, const Subscription& subscription) {
  findings.expect(!subscription.outcomes.is_broken && !subscription.changes.is_broken,
                  "stream.continuity", "a stream of site {} skipped or repeated a sequence number",
                  subscription.site);
  std::map<TableKey, std::pair<Timestamp, TransactionId>> last_positions;
  for (const auto& entry : subscription.changes.entries) {
    const Change& change = entry.record;
    const std::pair position(change.timestamp, change.transaction);
    auto& last_position = last_positions[{change.table, get_row_key(change.row)}];
    findings.expect(std::exchange(last_position, position) < position, "stream.row_order",
                    "{} is out of serial order", change);
  }
}

template <typename Record>
void check_cursor(const Audit& audit, const CursorHistory<Record>& cursor,
                  const StreamHistory<Record>& reference) {
  Findings& findings = audit.findings;
  const bool is_retention_small =
      audit.options.engine.cursor_retention_bytes < EngineOptions{}.cursor_retention_bytes;
  findings.expect(!cursor.has_error, "cursor.continuity", "a cursor's subscription failed");
  findings.expect(is_retention_small || cursor.unacknowledged_gap_count == 0, "cursor.retention",
                  "a cursor had {} gaps below its limit", cursor.unacknowledged_gap_count);
  for (const auto& entry : reference.entries) {
    const auto received = cursor.records.find(entry.sequence);
    const bool is_followed = audit.history.actuator->is_followed(entry.record);
    if (received != cursor.records.end()) {
      findings.expect(is_followed && encode_bytes(received->second) == encode_bytes(entry.record),
                      "cursor.agreement", "a cursor delivered {} as record {}, which is {}",
                      received->second, entry.sequence, entry.record);
    } else if (is_followed && entry.sequence >= cursor.start_sequence &&
               entry.sequence < cursor.end_sequence) {
      const bool is_in_gap = std::ranges::any_of(cursor.gaps, [&](const auto& gap) {
        return gap.first <= entry.sequence && entry.sequence < gap.second;
      });
      findings.expect(is_retention_small && is_in_gap, "cursor.completeness",
                      "a cursor did not deliver record {}, {}", entry.sequence, entry.record);
    }
  }
}

}  // namespace

void check_streams(const Audit& audit) {
  for (const Subscription& subscription : audit.history.subscriptions) {
    check_order(audit.findings, subscription);
  }
  for (const Subscription& subscription : audit.history.lagging_subscriptions) {
    const Subscription& reference = audit.history.subscriptions.at(subscription.site);
    check_order(audit.findings, subscription);
    compare_streams(audit.findings, reference.outcomes, subscription.outcomes);
    compare_streams(audit.findings, reference.changes, subscription.changes);
  }
  if (const auto& actuator = audit.history.actuator;
      actuator && actuator->site < audit.history.subscriptions.size()) {
    const Subscription& reference = audit.history.subscriptions.at(actuator->site);
    check_cursor(audit, actuator->outcomes, reference.outcomes);
    check_cursor(audit, actuator->changes, reference.changes);
  }
}

}  // namespace firmdb::sim
