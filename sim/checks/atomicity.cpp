#include "sim/checks/checks.h"

namespace firmdb::sim {
namespace {

bool has_effect(const TransactionRecord& record) {
  return !record.changes.empty() || (record.streamed != nullptr && record.commit != nullptr);
}

void check_reason(Findings& findings, TransactionId id, const Decision& decision) {
  const Reason reason = decision.error.reason;
  findings.expect(reason != Reason::kInvalidRequest && reason != Reason::kPermissionDenied &&
                      reason != Reason::kDataError &&
                      (reason == Reason::kNone || reason == Reason::kResultUnavailable) ==
                          (decision.status == Status::kCommitted),
                  "answer.reason", "{} is valid, but ended with {}", id, decision);
}

void check_result_awaited(const Audit& audit, TransactionId id, const Decision& decision,
                          WallTime reported_at, WallTime deadline) {
  if (decision.error.reason == Reason::kResultUnavailable &&
      audit.are_clocks_correct(reported_at)) {
    audit.findings.expect(reported_at >= deadline - (2 * audit.options.max_clock_offset),
                          "P2.result_awaited", "{} had no result at {}, before its deadline {}", id,
                          reported_at, deadline);
  }
}

void check_answer(const Audit& audit, const TransactionRecord& record, const Decision& answer) {
  Findings& findings = audit.findings;
  if (answer.status == Status::kOutcomeUnknown) {
    return;
  }
  check_reason(findings, record.id, answer);
  if (answer.status == Status::kCommitted) {
    findings.expect(answer.timestamp == record.commit->timestamp, "P1.one_commit",
                    "{} was answered with {}, but recorded with {}", record.id, answer.timestamp,
                    record.commit->timestamp);
  } else {
    findings.expect(!has_effect(record), "P1.abort_is_final", "{} committed, but was answered {}",
                    record.id, answer);
  }
}

void check_resolution(const Audit& audit, const TransactionRecord& record,
                      const Decision& resolution) {
  const bool is_retention_small =
      audit.options.engine.outcome_retention_bytes < EngineOptions{}.outcome_retention_bytes;
  if (resolution.error.reason == Reason::kNotRetained && is_retention_small) {
    return;
  }
  audit.findings.expect(resolution.status != Status::kOutcomeUnknown, "P2.resolved_after_repair",
                        "get_outcome({}) returned {}", record.id, resolution);
  audit.findings.expect(resolution.error.reason != Reason::kResultUnavailable || is_retention_small,
                        "P2.result_after_repair", "get_outcome({}) returned {}", record.id,
                        resolution);
  if (has_effect(record)) {
    audit.findings.expect(
        resolution.status == Status::kCommitted && resolution.timestamp == record.commit->timestamp,
        "P1.commit_is_final", "{} committed, but get_outcome returned {}", record.id, resolution);
  }
}

}  // namespace

void check_atomicity(const Audit& audit) {
  Findings& findings = audit.findings;
  for (const auto& [id, record] : audit.transactions) {
    if (record.commit != nullptr || audit.is_history_complete()) {
      for (const Change* change : record.changes) {
        findings.expect(record.commit != nullptr && record.commit->timestamp == change->timestamp,
                        "P1.change_is_committed", "no commit matches {}", *change);
      }
    }
    if (record.streamed != nullptr) {
      const Outcome& outcome = record.streamed->record;
      check_reason(findings, id, outcome.decision);
      check_result_awaited(audit, id, outcome.decision, record.streamed->received_at,
                           outcome.info.deadline);
    }
    if (id.is_from_client() && record.commit != nullptr) {
      findings.expect(record.client != nullptr && record.client->is_commit_requested,
                      "P1.commit_was_requested", "{} committed without a request", id);
    }
    if (record.client != nullptr && record.client->answer.value) {
      const Completion<Decision>& answer = record.client->answer;
      check_answer(audit, record, *answer.value);
      check_result_awaited(audit, id, *answer.value, answer.completed_at, record.client->deadline);
    }
    if (record.client != nullptr && record.client->resolution) {
      check_resolution(audit, record, *record.client->resolution);
    }
  }
}

}  // namespace firmdb::sim
