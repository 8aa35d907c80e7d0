#include "bench/checker/passes.h"
#include "bench/record/firing_index.h"

namespace firmdb::checker {
namespace {

class TimelinessChecker {
 public:
  explicit TimelinessChecker(const Context& context) : context_(context), trace_(context.trace) {}

  /// Thread-safe. Requires transaction.answer.
  void check_answer(const Transaction& transaction) {
    const Duration deadline = get_deadline(context_, transaction);
    check_answering_site(transaction);
    if (is_decided_by(transaction, deadline + kAnswerGrace)) {
      return;
    }
    const Duration due_at = std::max(deadline, get_cause_time(transaction)) + kAnswerGrace;
    if (is_decided_by(transaction, due_at)) {
      ++late_parent_count_;
      return;
    }
    const bench::DecisionScope scope = get_decision_scope(context_, transaction, due_at);
    const bool is_stopped = context_.connectivity.is_stopped(scope.origin, scope.interval);
    const std::optional<Duration> repaired_at =
        context_.connectivity.find_repair_time(scope.origin, scope);
    const std::string_view problem = !repaired_at ? "its origin had a path to a deciding quorum"
                                     : is_stopped
                                         ? check_stopped_origin(transaction, due_at)
                                         : check_lost_quorum(transaction, scope, *repaired_at);
    if (!problem.empty()) {
      const bench::AnswerRecord& answer = *transaction.answer;
      context_.violations.add_violation(
          ViolationKind::kTimeliness, "{} was answered {} ({}) {} us after its deadline, and {}",
          transaction, to_string(answer.status), to_string(answer.reason),
          (answer.answered_at - deadline).count(), problem);
    } else if (!is_decided_by(transaction, *repaired_at + bench::kResolutionTimeout) &&
               !context_.history.was_destroyed(transaction.origin, transaction.start)) {
      context_.violations.add_violation(
          ViolationKind::kTimeliness, "{} was not resolved within {} us of the repair at {} us",
          transaction, bench::kResolutionTimeout.count(), repaired_at->count());
    } else {
      ++(is_stopped ? stopped_origin_count_ : lost_quorum_count_);
    }
  }

  void copy_counts(CheckResult& result) const {
    result.stopped_origin_count = stopped_origin_count_;
    result.lost_quorum_count = lost_quorum_count_;
    result.late_parent_count = late_parent_count_;
  }

 private:
  static bool is_decided_by(const Transaction& transaction, Duration time) {
    return transaction.decision != nullptr && transaction.decision->answered_at <= time;
  }

  /// These two return the condition of the exception that does not hold, or an empty string. They
  /// require that `transaction` is undecided when its answer is due.
  static std::string_view check_stopped_origin(const Transaction& transaction, Duration due_at) {
    return transaction.is_fired() || transaction.answer->answered_at <= due_at
               ? ""
               : "its client did not report outcome_unknown in time";
  }

  [[nodiscard]] std::string_view check_lost_quorum(const Transaction& transaction,
                                                   const bench::DecisionScope& scope,
                                                   Duration repaired_at) const {
    if (!context_.connectivity.were_deciders_reachable(scope)) {
      return "its deciders were already unreachable 100 ms before it began";
    }
    if (transaction.is_unproposed) {
      return "it never proposed commit";
    }
    if (repaired_at <= transaction.proposed_at) {
      return "the outage had ended before it proposed commit";
    }
    return transaction.answer->answered_at <= scope.interval.end
               ? ""
               : "outcome_unknown was not reported in time";
  }

  /// An action's answer is timed at its own site, so one from elsewhere needs that site stopped.
  void check_answering_site(const Transaction& transaction) const {
    if (transaction.role != Role::kAction) {
      return;
    }
    const SiteId site = trace_.actions[transaction.subject].origin;
    if (site != transaction.origin && (transaction.origin != transaction.parent.get_home() ||
                                       !may_run_at_parents_home(context_, transaction))) {
      context_.violations.add_violation(ViolationKind::kTimeliness,
                                        "{} was not answered at its site {}", transaction, site);
    }
  }

  /// When the reading was delivered and the parent answered. A parent's outcome_unknown counts for
  /// a child at another site, because that site can refuse the child without the parent's outcome.
  [[nodiscard]] Duration get_cause_time(const Transaction& transaction) const {
    if (!transaction.is_fired()) {
      return transaction.start;
    }
    const Duration delivered_at =
        find_delivery_time(trace_, get_firing_sensor(trace_, transaction), transaction.start)
            .value_or(transaction.start);
    const Transaction* const parent = transaction.role == Role::kAction
                                          ? context_.table.find_transaction(transaction.parent)
                                          : nullptr;
    if (parent == nullptr || parent->answer == nullptr) {
      return delivered_at;
    }
    if (parent->origin != transaction.origin) {
      return std::max(delivered_at, parent->answer->answered_at + context_.history.clock_tolerance);
    }
    return std::max(delivered_at,
                    (parent->decision != nullptr ? parent->decision : parent->answer)->answered_at);
  }

  const Context& context_;
  const bench::Trace& trace_;
  std::atomic<std::uint64_t> stopped_origin_count_ = 0;
  std::atomic<std::uint64_t> lost_quorum_count_ = 0;
  std::atomic<std::uint64_t> late_parent_count_ = 0;
};

}  // namespace

bool writes_key(const Context& context, const Transaction& transaction,
                absl::FunctionRef<bool(bench::KeyId)> is_selected) {
  const bench::Trace& trace = context.trace;
  const auto has_key = [&](const auto& plan) {
    return std::ranges::any_of(plan.keys, is_selected);
  };
  if (transaction.role == Role::kAction) {
    return has_key(trace.actions[transaction.subject]);
  }
  if (transaction.role == Role::kBackground) {
    return has_key(trace.background[transaction.subject]);
  }
  if (transaction.role != Role::kFiringCheck || !bench::is_inline(context.history.coupling) ||
      trace.sensors[transaction.subject].rule == bench::kNoIndex) {
    return false;
  }
  const bench::Rule& rule = trace.rules[trace.sensors[transaction.subject].rule];
  return std::ranges::any_of(std::span(trace.actions).subspan(rule.first_action, rule.action_count),
                             has_key);
}

Duration get_deadline(const Context& context, const Transaction& transaction) {
  const bench::Trace& trace = context.trace;
  switch (transaction.role) {
    case Role::kCheck:
      return transaction.start + trace.workload.checks.deadline;
    case Role::kBackground:
      return transaction.start + trace.workload.background.deadline;
    case Role::kProbe:
      return context.history.sites[transaction.origin].probes[transaction.subject].interval.end;
    case Role::kFiringCheck:
    case Role::kAction:
      break;
  }
  const bench::Event* const event = find_root_event(trace, transaction);
  if (event == nullptr) {
    return transaction.start +
           bench::get_sensor_group(trace, get_firing_sensor(trace, transaction)).ttl;
  }
  return transaction.start - event->t0 +
         (transaction.role == Role::kAction
              ? bench::get_action_deadline(trace, *event, trace.actions[transaction.subject])
              : bench::get_check_deadline(trace, *event));
}

bench::DecisionScope get_decision_scope(const Context& context, const Transaction& transaction,
                                        Duration due_at) {
  return {transaction.origin,
          {transaction.start, due_at},
          writes_key(context, transaction,
                     [&](bench::KeyId key) { return key.site != transaction.origin; })};
}

bool may_run_at_parents_home(const Context& context, const Transaction& action) {
  return context.connectivity.is_stopped(
      context.trace.actions[action.subject].origin,
      {action.start, get_deadline(context, action) + kAnswerGrace});
}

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
