#include <algorithm>

#include "sim/checks/checks.h"

namespace firmdb::sim {
namespace {

Bytes encode_record(const Outcome& outcome) { return encode_bytes(outcome); }

/// Omits the definition, which is that of the receiver's catalog version.
Bytes encode_record(const Change& change) {
  return encode_bytes(protocol::ChangeRecord{0, change.transaction, change.timestamp,
                                             change.deadline + change.backward_step,
                                             change.is_delete, encode_bytes(change.row)}) +
         encode_bytes(change.criticality) + change.table;
}

template <typename Record>
void compare_streams(Findings& findings, const StreamHistory<Record>& reference,
                     const StreamHistory<Record>& stream) {
  using Entry = typename StreamHistory<Record>::Entry;
  if (reference.origin && stream.origin) {
    findings.expect(*reference.origin == *stream.origin, "stream.agreement",
                    "the stream starts at both {} and {}", *reference.origin, *stream.origin);
  }
  std::map<ShardSequence, const Record*> records;
  for (const Entry& entry : reference.entries) {
    records[entry.source] = &entry.record;
  }
  for (const Entry& entry : stream.entries) {
    if (const auto other = records.find(entry.source); other != records.end()) {
      findings.expect(encode_record(*other->second) == encode_record(entry.record),
                      "stream.agreement", "record {} is both {} and {}", entry.source,
                      *other->second, entry.record);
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
void check_cursor(const Audit& audit, const std::vector<CursorHistory<Record>>& shards,
                  const StreamHistory<Record>& reference) {
  Findings& findings = audit.findings;
  const bool is_retention_small =
      audit.options.engine.cursor_retention_bytes < EngineOptions{}.cursor_retention_bytes;
  for (const CursorHistory<Record>& cursor : shards) {
    findings.expect(is_retention_small || cursor.unacknowledged_gap_count == 0, "cursor.retention",
                    "a cursor had {} gaps below its limit", cursor.unacknowledged_gap_count);
  }
  for (const auto& entry : reference.entries) {
    const CursorHistory<Record>& cursor = shards.at(entry.source.shard_index);
    const std::uint64_t sequence = entry.source.sequence;
    const auto received = cursor.records.find(sequence);
    const bool is_followed = audit.history.actuator->is_followed(entry.record);
    if (received != cursor.records.end()) {
      findings.expect(is_followed && encode_record(received->second) == encode_record(entry.record),
                      "cursor.agreement", "a cursor delivered {} as record {}, which is {}",
                      received->second, entry.source, entry.record);
    } else if (is_followed && sequence >= cursor.start_sequence && sequence < cursor.end_sequence) {
      const bool is_in_gap = std::ranges::any_of(cursor.gaps, [&](const auto& gap) {
        return gap.first <= sequence && sequence < gap.second;
      });
      findings.expect(is_retention_small && is_in_gap, "cursor.completeness",
                      "a cursor did not deliver record {}, {}", entry.source, entry.record);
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
    audit.findings.expect(!actuator->has_error, "cursor.continuity",
                          "a cursor's subscription failed");
    audit.findings.expect(actuator->misnumbered_count == 0, "cursor.numbering",
                          "{} callbacks of a cursor had a wrong sequence number",
                          actuator->misnumbered_count);
    check_cursor(audit, actuator->outcomes, reference.outcomes);
    check_cursor(audit, actuator->changes, reference.changes);
  }
}

}  // namespace firmdb::sim
