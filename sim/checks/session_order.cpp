#include <algorithm>

#include "sim/checks/checks.h"
#include "sim/faults/fault_injector.h"

namespace firmdb::sim {
namespace {

/// The time from which every new transaction must follow a commit that was answered at
/// `answered_at`.
WallTime find_ordering_time(const Audit& audit, WallTime answered_at) {
  constexpr Duration kMaxFailoverLead = 100ms;
  const bool may_follow_failover =
      std::ranges::any_of(audit.faults.list_faults({answered_at - kMaxFailoverLead, answered_at}),
                          [](const FaultRecord* fault) {
                            // A leader hands over if its clock is wrong, or if it is cut from a
                            // neighbor.
                            return !fault->leader_sites.empty() || fault->has_deposed_leader ||
                                   fault->name == kClockStepFault || !fault->cut_pairs.empty();
                          });
  return answered_at + (2 * audit.options.max_clock_offset) +
         (may_follow_failover ? kMaxFailoverLead : Duration{});
}

}  // namespace

void check_session_order(const Audit& audit) {
  for (const auto& [id, record] : audit.transactions) {
    if (record.client == nullptr || record.commit == nullptr) {
      continue;
    }
    const Timestamp timestamp = record.commit->timestamp;
    const Timestamp previous = record.client->session_timestamp;
    // A reader follows all writers with its timestamp.
    audit.findings.expect(
        record.changes.empty() ? timestamp >= previous : timestamp > previous, "P3.session_order",
        "{} committed at {}, but its client had committed at {}", id, timestamp, previous);
  }
}

void check_real_time_order(const Audit& audit) {
  std::map<WallTime, Timestamp> min_timestamps{{kStartTime, Timestamp{}}};
  std::vector<const TransactionRecord*> commits;
  for (const auto& [id, record] : audit.transactions) {
    if (record.client != nullptr && record.commit != nullptr &&
        record.client->answer.value.value_or(Decision{}).status == Status::kCommitted &&
        audit.are_clocks_correct(record.client->answer.completed_at)) {
      commits.push_back(&record);
      Timestamp& timestamp =
          min_timestamps[find_ordering_time(audit, record.client->answer.completed_at)];
      timestamp = std::max(timestamp, record.commit->timestamp);
    }
  }
  for (Timestamp latest{}; auto& [time, timestamp] : min_timestamps) {
    timestamp = latest = std::max(latest, timestamp);
  }
  for (const TransactionRecord* record : commits) {
    const Timestamp min_timestamp =
        std::prev(min_timestamps.upper_bound(record->client->submitted_at))->second;
    audit.findings.expect(record->commit->timestamp >= min_timestamp, "P3.real_time_order",
                          "{} committed at {}, but started after the answer of a commit at {}",
                          record->id, record->commit->timestamp, min_timestamp);
  }
}

}  // namespace firmdb::sim
