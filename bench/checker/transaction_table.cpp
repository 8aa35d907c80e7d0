#include "bench/checker/transaction_table.h"

#include "bench/record/firing_index.h"
#include "bench/record/parallel.h"

namespace firmdb::checker {
namespace {

void adopt_decision(Transaction& transaction, const bench::AnswerRecord& answer) {
  if (transaction.decision == nullptr && answer.status != Status::kOutcomeUnknown) {
    transaction.decision = &answer;
    transaction.timestamp = answer.timestamp;
    transaction.is_committed = answer.status == Status::kCommitted;
    transaction.is_unproposed |= answer.status == Status::kRefused;
  }
}

/// A later leader does not know whether its predecessor proposed, so the timeline counts only where
/// no fault can replace the leader.
bool was_aborted_before_proposal(const bench::Workload& workload, const bench::FiredRecord& fired) {
  const auto affects_leader = [&](const bench::Fault& fault) {
    return fault.kind != bench::FaultKind::kPartition && fault.has_site(fired.answer.id.get_home());
  };
  return fired.answer.status == Status::kAborted && fired.attempt_count > 0 &&
         fired.stages.proposed_us == 0 && !workload.cluster.spans_sites &&
         std::ranges::none_of(workload.faults, affects_leader);
}

}  // namespace

std::string describe_transaction(const Transaction& transaction) {
  constexpr std::array kRoleNames{"firing check of sensor", "action", "check",
                                  "background transaction", "probe"};
  return fmt::format("{} {} (id {}, origin {}, start {} us, timestamp {})",
                     kRoleNames[static_cast<std::size_t>(transaction.role)], transaction.subject,
                     to_string(transaction.id), transaction.origin, transaction.start.count(),
                     fmt::underlying(transaction.timestamp));
}

TransactionTable::TransactionTable(const bench::Trace& trace, const History& history,
                                   ViolationLog& violations)
    : trace_(trace), history_(history), violations_(violations), sites_(history.sites.size()) {
  bench::run_in_parallel(sites_.size(),
                         [&](std::size_t site) { add_answers(history.sites[site]); });
  std::vector<std::vector<const bench::ChangeRecord*>> unmatched(sites_.size());
  bench::run_in_parallel(sites_.size(), [&](std::size_t site) {
    unmatched[site] = match_changes(history.sites[site]);
  });
  for (const auto& changes : unmatched) {
    for (const bench::ChangeRecord* change : changes) {
      infer_commit(*change);
    }
  }
}

void TransactionTable::visit_transactions(
    const std::function<void(const Transaction&)>& visit) const {
  // Each slice takes a part of every site, because a storm loads the sites unevenly.
  constexpr std::size_t kSliceCount = 64;
  bench::run_in_parallel(kSliceCount, [&](std::size_t slice) {
    for (const Site& site : sites_) {
      const std::size_t count = site.transactions.size();
      std::for_each(site.transactions.begin() + count * slice / kSliceCount,
                    site.transactions.begin() + count * (slice + 1) / kSliceCount,
                    std::cref(visit));
    }
  });
}

Transaction* TransactionTable::find_mutable(TransactionId id) const {
  if (id.get_home() >= sites_.size()) {
    return nullptr;
  }
  const auto& by_id = sites_[id.get_home()].by_id;
  const auto entry = by_id.find(id);
  return entry == by_id.end() ? nullptr : entry->second;
}

Transaction& TransactionTable::add_transaction(const Transaction& transaction) {
  if (transaction.id.get_home() != transaction.origin) {
    violations_.add_violation(ViolationKind::kCausality, "{} has an id of site {}", transaction,
                              transaction.id.get_home());
  }
  Site& site = sites_[transaction.origin];
  const auto [entry, is_new] = site.by_id.try_emplace(transaction.id);
  if (is_new) {
    entry->second = &site.transactions.emplace_back(transaction);
  } else {
    violations_.add_violation(ViolationKind::kCausality, "{} has two outcomes", transaction);
  }
  return *entry->second;
}

void TransactionTable::add_answers(const bench::SiteRecord& record) {
  const auto add_answer = [&](const bench::AnswerRecord& answer, Role role, std::uint32_t subject,
                              Duration start, TransactionId parent = {}) -> Transaction& {
    Transaction transaction{.id = answer.id,
                            .parent = parent,
                            .start = start,
                            .answer = &answer,
                            .subject = subject,
                            .origin = record.site,
                            .role = role};
    adopt_decision(transaction, answer);
    return add_transaction(transaction);
  };
  sites_[record.site].by_id.reserve(record.firing_checks.size() + record.actions.size() +
                                    record.checks.size());
  const Duration skew = trace_.workload.cluster.clock_skew + history_.clock_tolerance;
  const auto add_fired = [&](const bench::FiredRecord& fired, Role role) {
    Transaction& transaction =
        add_answer(fired.answer, role, fired.subject, fired.event_time, fired.parent);
    transaction.is_unproposed |= was_aborted_before_proposal(trace_.workload, fired);
    if (fired.stages.proposed_us > 0) {
      transaction.proposed_at =
          fired.event_time + Duration(fired.stages.started_us + fired.stages.proposed_us) - skew;
    }
  };
  for (const bench::FiredRecord& check : record.firing_checks) {
    add_fired(check, Role::kFiringCheck);
  }
  for (const bench::FiredRecord& action : record.actions) {
    add_fired(action, Role::kAction);
  }
  for (const bench::SubmittedRecord& check : record.checks) {
    add_answer(check.answer, Role::kCheck, check.subject, check.start).is_unproposed = true;
  }
  for (const bench::SubmittedRecord& background : record.background) {
    const bench::BackgroundTransaction& plan = trace_.background[background.subject];
    Transaction& transaction =
        add_answer(background.answer, Role::kBackground, background.subject, background.start);
    transaction.is_unproposed |= plan.is_abandoned;
    transaction.proposed_at = background.start + plan.think_time;
  }
  for (std::uint32_t index = 0; index < record.probes.size(); ++index) {
    add_answer(record.probes[index].answer, Role::kProbe, index,
               record.probes[index].interval.begin);
  }
  for (const bench::AnswerRecord& resolution : record.resolutions) {
    const auto entry = sites_[record.site].by_id.find(resolution.id);
    if (entry != sites_[record.site].by_id.end()) {
      adopt_decision(*entry->second, resolution);
    }
  }
  for (const bench::AnswerRecord& notice : record.unknown_notices) {
    add_unknown_notice(record.site, notice);
  }
}

void TransactionTable::add_unknown_notice(SiteId site, const bench::AnswerRecord& notice) {
  const auto entry = sites_[site].by_id.find(notice.id);
  if (entry == sites_[site].by_id.end() || entry->second->decision == nullptr) {
    if (!history_.may_lack_records(site, notice.answered_at) &&
        !history_.was_destroyed(notice.id.get_home(), notice.answered_at)) {
      violations_.add_violation(
          ViolationKind::kTimeliness,
          "transaction {} was reported outcome_unknown at site {} at {} us, and never resolved",
          to_string(notice.id), site, notice.answered_at.count());
    }
    return;
  }
  Transaction& transaction = *entry->second;
  if (notice.answered_at > transaction.decision->answered_at) {
    violations_.add_violation(ViolationKind::kTimeliness,
                              "{} was reported outcome_unknown after its outcome", transaction);
  } else if (notice.answered_at < transaction.answer->answered_at) {
    transaction.answer = &notice;
  }
}

std::vector<const bench::ChangeRecord*> TransactionTable::match_changes(
    const bench::SiteRecord& record) {
  std::vector<const bench::ChangeRecord*> unmatched;
  for (const bench::ChangeRecord& change : record.changes) {
    Transaction* const transaction = find_mutable(change.transaction);
    if (transaction == nullptr || transaction->decision == nullptr) {
      unmatched.push_back(&change);
    } else {
      std::atomic_ref(transaction->has_changes).store(true, std::memory_order_relaxed);
    }
  }
  return unmatched;
}

void TransactionTable::infer_commit(const bench::ChangeRecord& change) {
  const SiteId home = change.transaction.get_home();
  const auto action = static_cast<bench::ActionIndex>(change.row.writer);
  // An outcome lost in an announced gap is reconstructed from the id that the action wrote.
  if (find_mutable(change.transaction) == nullptr && home < sites_.size() &&
      history_.may_lack_records(home, change.row.writer_time) && action < trace_.actions.size()) {
    const bool is_inline = bench::is_inline(history_.coupling);
    add_transaction(
        {.id = change.transaction,
         .start = change.row.writer_time,
         .subject = is_inline ? trace_.rules[trace_.actions[action].rule].readings[0] : action,
         .origin = home,
         .role = is_inline ? Role::kFiringCheck : Role::kAction});
  }
  if (Transaction* const transaction = find_mutable(change.transaction)) {
    transaction->timestamp = change.timestamp;
    transaction->is_committed = true;
    transaction->has_changes = true;
  }
}

}  // namespace firmdb::checker
