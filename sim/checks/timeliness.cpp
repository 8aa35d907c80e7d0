#include "sim/checks/checks.h"
#include "sim/model/schema.h"
#include "state/firing_id.h"

namespace firmdb::sim {
namespace {

/// True if `home` can reach a deciding quorum throughout `window`, whichever witnesses it chose.
bool can_decide(const Audit& audit, ShardId home, TimeWindow window) {
  std::set<SiteId> unavailable_sites;
  for (const ShardId shard : audit.faults.get_shards()) {
    if (!is_same_site(shard, home) && !audit.faults.has_path(home, shard, window)) {
      unavailable_sites.insert(get_site(shard));
    }
  }
  const int max_unavailable_count = audit.options.site_count >= 3 ? 1 : 0;
  return audit.faults.is_shard_available(home, window) &&
         std::ssize(unavailable_sites) <= max_unavailable_count &&
         audit.is_timing_bounded(window.end);
}

void check_answer_time(const Audit& audit, const ClientTransaction& transaction) {
  const WallTime limit = transaction.deadline + kAnswerGrace;
  const auto& [answer, answered_at] = transaction.answer;
  if (!audit.findings.expect(answer && answered_at <= limit, "P2.answer_in_time",
                             "{} with deadline {} was answered at {}", transaction.id,
                             transaction.deadline, answered_at)) {
    return;
  }
  const ShardId home = get_home_shard(transaction.id);
  if (const TimeWindow window{transaction.submitted_at, limit}; can_decide(audit, home, window)) {
    audit.expect_in_time(answer->status != Status::kOutcomeUnknown, window, "P2.answer_is_known",
                         "{} with deadline {} was answered outcome_unknown", transaction.id,
                         transaction.deadline);
  }
}

/// True if the child's home is another site than its parent's, and has voted on that parent.
bool is_announced(const TransactionRecord& parent, const TransactionInfo& child) {
  const SiteId home = child.id.get_home();
  return home != parent.id.get_home() && has_change_at(parent, home);
}

/// A late reading or a parent with a later deadline can fire a child whose deadline has passed.
WallTime find_firing_time(const Audit& audit, const Outcome& outcome) {
  const TransactionInfo& info = outcome.info;
  const TransactionRecord* parent = info.parent ? &audit.transactions.at(*info.parent) : nullptr;
  if (parent == nullptr || parent->commit == nullptr) {
    return outcome.decision.timeline.started_at;
  }
  WallTime fired_at = parent->commit->decided_at;
  // A witness can accept a commit that its home learns only after a repair.
  if (parent->streamed != nullptr && !is_announced(*parent, info) &&
      !can_decide(audit, get_home_shard(parent->id), {fired_at, parent->streamed->received_at})) {
    fired_at = std::max(fired_at, parent->streamed->received_at);
  }
  // A contingency has the position of its primary, and is fired by that one's outcome.
  for (const Outcome* sibling : parent->children) {
    const TransactionRecord& primary = audit.transactions.at(sibling->info.id);
    if (sibling != &outcome && sibling->info.position == info.position &&
        primary.unknown_notice != nullptr) {
      fired_at = std::max(fired_at, primary.streamed->received_at);
    }
  }
  return fired_at;
}

void check_outcome_time(const Audit& audit, const TransactionRecord& record) {
  const StreamHistory<Outcome>::Entry& entry = *record.streamed;
  const TransactionInfo& info = entry.record.info;
  const WallTime fired_at = find_firing_time(audit, entry.record);
  const TimeWindow window{info.event_time, std::max(info.deadline, fired_at) + kAnswerGrace +
                                               audit.options.max_clock_offset};
  const ShardId home = get_home_shard(info.id);
  const ShardId source = state::get_firing_source(info.id);
  const bool is_known_at_home =
      source == home || (info.parent && is_announced(audit.transactions.at(*info.parent), info)) ||
      (can_decide(audit, source, window) && audit.faults.has_path(source, home, window));
  if (!audit.is_timing_bounded(std::max(window.end, entry.received_at))) {
    return;
  }
  if (const auto* notice = record.handoff_notice) {
    audit.findings.expect(!audit.faults.list_faults({window.begin, notice->received_at}).empty(),
                          "P2.notice_needs_fault", "the handoff of {} is reported as unknown",
                          info.id);
    if (can_decide(audit, source, window)) {
      audit.expect_in_time(notice->received_at <= window.end, window, "P2.notice_in_time",
                           "the handoff of {} with deadline {} was reported at {}", info.id,
                           info.deadline, notice->received_at);
    }
  }
  if (!is_known_at_home || !audit.faults.is_shard_available(home, window)) {
    return;
  }
  const bool may_be_unknown = record.unknown_notice != nullptr && !can_decide(audit, home, window);
  const WallTime answered_at = (may_be_unknown ? *record.unknown_notice : entry).received_at;
  audit.expect_in_time(answered_at <= window.end, window,
                       may_be_unknown ? "P2.unknown_in_time" : "P2.outcome_in_time",
                       "{} with deadline {} was recorded at {}", info.id, info.deadline,
                       answered_at);
}

}  // namespace

void check_timeliness(const Audit& audit) {
  for (const auto& [id, record] : audit.transactions) {
    if (record.client != nullptr) {
      check_answer_time(audit, *record.client);
    } else if (record.streamed != nullptr) {
      check_outcome_time(audit, record);
    }
    if ((record.unknown_notice != nullptr || record.handoff_notice != nullptr) &&
        audit.is_history_complete()) {
      audit.findings.expect(record.streamed != nullptr, "P2.resolved_after_repair",
                            "no outcome follows the unknown outcome of {}", id);
    }
    if (record.streamed != nullptr && record.commit != nullptr) {
      const Outcome& outcome = record.streamed->record;
      audit.findings.expect(outcome.decision.decided_at <= outcome.info.deadline,
                            "P2.no_commit_after_deadline", "{} committed late", outcome);
    }
  }
}

}  // namespace firmdb::sim
