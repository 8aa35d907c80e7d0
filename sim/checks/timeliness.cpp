#include "sim/checks/checks.h"

namespace firmdb::sim {
namespace {

/// True if `home` can reach a deciding quorum throughout `window`, whichever witnesses it chose.
bool can_decide(const Audit& audit, SiteId home, TimeWindow window) {
  int unavailable_count = 0;
  for (SiteId site = 0; site < audit.options.site_count; ++site) {
    unavailable_count += audit.faults.is_site_available(site, window) ? 0 : 1;
  }
  const int max_unavailable_count = audit.options.site_count >= 3 ? 1 : 0;
  return audit.faults.is_site_available(home, window) &&
         unavailable_count <= max_unavailable_count && audit.is_timing_bounded(window.end);
}

void check_answer_time(const Audit& audit, const ClientTransaction& transaction) {
  const WallTime limit = transaction.deadline + kAnswerGrace;
  const auto& [answer, answered_at] = transaction.answer;
  if (!audit.findings.expect(answer && answered_at <= limit, "P2.answer_in_time",
                             "{} with deadline {} was answered at {}", transaction.id,
                             transaction.deadline, answered_at)) {
    return;
  }
  const SiteId home = transaction.id.get_home();
  if (const TimeWindow window{transaction.submitted_at, limit}; can_decide(audit, home, window)) {
    audit.expect_in_time(answer->status != Status::kOutcomeUnknown, window, "P2.answer_is_known",
                         "{} with deadline {} was answered outcome_unknown", transaction.id,
                         transaction.deadline);
  }
}

void check_outcome_time(const Audit& audit, const StreamHistory<Outcome>::Entry& entry) {
  const TransactionInfo& info = entry.record.info;
  // A late reading or a parent with a later deadline can fire a child whose deadline has passed.
  WallTime fired_at = entry.record.decision.timeline.started_at;
  if (info.parent) {
    const Decision* parent_commit = audit.transactions.at(*info.parent).commit;
    fired_at = parent_commit != nullptr ? parent_commit->decided_at : fired_at;
  }
  const TimeWindow window{info.event_time, std::max(info.deadline, fired_at) + kAnswerGrace +
                                               audit.options.max_clock_offset};
  // A remote child's home learns of it from the parent's home.
  const SiteId home = info.id.get_home();
  const SiteId parent_home = info.parent.value_or(info.id).get_home();
  if (can_decide(audit, home, window) && can_decide(audit, parent_home, window) &&
      audit.are_clocks_correct(entry.received_at)) {
    audit.expect_in_time(entry.received_at <= window.end, window, "P2.outcome_in_time",
                         "{} with deadline {} was recorded at {}", info.id, info.deadline,
                         entry.received_at);
  }
}

}  // namespace

void check_timeliness(const Audit& audit) {
  for (const auto& [id, record] : audit.transactions) {
    if (record.client != nullptr) {
      check_answer_time(audit, *record.client);
    } else if (record.streamed != nullptr) {
      check_outcome_time(audit, *record.streamed);
    }
    if (record.streamed != nullptr && record.commit != nullptr) {
      const Outcome& outcome = record.streamed->record;
      audit.findings.expect(outcome.decision.decided_at <= outcome.info.deadline,
                            "P2.no_commit_after_deadline", "{} committed late", outcome);
    }
  }
}

}  // namespace firmdb::sim
