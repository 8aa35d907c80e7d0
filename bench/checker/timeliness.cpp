#include "bench/checker/outages.h"
#include "bench/checker/passes.h"

namespace firmdb::checker {
namespace {

/// The generator does not ask for the outcome of a probe, which changes no recorded column.
bool is_resolved_by(const Transaction& transaction, Duration time) {
  return transaction.role == Role::kProbe ||
         (transaction.decision != nullptr && transaction.decision->answered_at <= time);
}

class TimelinessChecker {
 public:
  explicit TimelinessChecker(const Context& context) : context_(context), trace_(context.trace) {
    for (const bench::SiteRecord& record : context.history.sites) {
      outages_.push_back(list_outages(trace_, context.history, record.site));
    }
  }

  /// Thread-safe. Requires transaction.answer.
  void check_answer(const Transaction& transaction) {
    const Duration answered_at = transaction.answer->answered_at;
    const bool is_decided = transaction.answer == transaction.decision;
    const Duration deadline = get_deadline(transaction);
    if (is_decided && answered_at <= deadline + kAnswerGrace) {
      return;
    }
    const Duration limit = std::max(deadline, get_release_time(transaction)) + kAnswerGrace;
    if (is_decided && answered_at <= limit) {
      ++late_parent_count_;
      return;
    }
    // A fired transaction has no client call that could report outcome_unknown: its stream is
    // silent.
    const std::optional<Duration> repaired_at = find_repair_time(transaction, limit);
    if (!repaired_at || (!transaction.is_fired() && answered_at > limit)) {
      context_.violations.add_violation(
          ViolationKind::kTimeliness, "{} was answered {} ({}) {} us after its deadline",
          transaction, to_string(transaction.answer->status), to_string(transaction.answer->reason),
          (answered_at - deadline).count());
    } else if (!is_resolved_by(transaction, std::max(*repaired_at, limit) + kResolutionTimeout)) {
      context_.violations.add_violation(
          ViolationKind::kTimeliness, "{} was not resolved within {} us of the repair at {} us",
          transaction, kResolutionTimeout.count(), repaired_at->count());
    } else {
      ++unknown_outcome_count_;
    }
  }

  void copy_counts(CheckResult& result) const {
    result.unknown_outcome_count = unknown_outcome_count_;
    result.late_parent_count = late_parent_count_;
  }

 private:
  [[nodiscard]] Duration get_deadline(const Transaction& transaction) const {
    switch (transaction.role) {
      case Role::kCheck:
        return transaction.start + trace_.workload.checks.deadline;
      case Role::kBackground:
        return transaction.start + trace_.workload.background.deadline;
      case Role::kProbe:
        return context_.history.sites[transaction.origin].probes[transaction.subject].interval.end;
      case Role::kFiringCheck:
      case Role::kAction:
        break;
    }
    const bench::Event* const event = find_root_event(trace_, transaction);
    if (event == nullptr) {
      return transaction.start +
             bench::get_sensor_group(trace_, get_firing_sensor(trace_, transaction)).ttl;
    }
    return transaction.start - event->t0 +
           (transaction.role == Role::kAction
                ? bench::get_action_deadline(trace_, *event, trace_.actions[transaction.subject])
                : bench::get_check_deadline(trace_, *event));
  }

  [[nodiscard]] const Transaction* find_answered_parent(const Transaction& transaction) const {
    const Transaction* const parent = transaction.role == Role::kAction
                                          ? context_.table.find_transaction(transaction.parent)
                                          : nullptr;
    return parent != nullptr && parent->answer != nullptr ? parent : nullptr;
  }

  /// When the transaction's cause was complete: its parent's answer or its reading's delivery.
  [[nodiscard]] Duration get_release_time(const Transaction& transaction) const {
    if (transaction.role == Role::kFiringCheck) {
      return find_delivery_time(trace_, transaction.subject, transaction.start)
          .value_or(transaction.start);
    }
    const Transaction* const parent = find_answered_parent(transaction);
    if (parent == nullptr) {
      return transaction.start;
    }
    return parent->answer->answered_at +
           (parent->origin == transaction.origin ? Duration{} : context_.history.clock_tolerance);
  }

  [[nodiscard]] std::optional<Duration> find_site_repair_time(SiteId site,
                                                              bench::Interval interval) const {
    std::optional<Duration> repaired_at;
    for (const Outage& outage : outages_[site]) {
      if (outage.interval.overlaps(interval)) {
        repaired_at = outage.repaired_at;
      }
    }
    return repaired_at;
  }

  /// The end of the outage that permits an unknown outcome at `limit`. A child also depends on its
  /// parent's site, which alone holds the firing until it has handed it over.
  [[nodiscard]] std::optional<Duration> find_repair_time(const Transaction& transaction,
                                                         Duration limit) const {
    std::optional<Duration> repaired_at =
        find_site_repair_time(transaction.origin, {transaction.start, limit});
    if (const Transaction* const parent = find_answered_parent(transaction)) {
      repaired_at = std::max(
          repaired_at, find_site_repair_time(parent->origin, {parent->answer->answered_at, limit}));
    }
    return repaired_at;
  }

  const Context& context_;
  const bench::Trace& trace_;
  /// Indexed by SiteId.
  std::vector<std::vector<Outage>> outages_;
  std::atomic<std::uint64_t> unknown_outcome_count_ = 0;
  std::atomic<std::uint64_t> late_parent_count_ = 0;
};

}  // namespace

void check_timeliness(const Context& context, CheckResult& result) {
  TimelinessChecker checker(context);
  context.table.visit_transactions([&](const Transaction& transaction) {
    if (transaction.answer != nullptr) {
      checker.check_answer(transaction);
    }
  });
  checker.copy_counts(result);
}

}  // namespace firmdb::checker
