#include "sim/checks/checks.h"
#include "sim/model/signal_rules.h"
#include "state/firing_id.h"

namespace firmdb::sim {
namespace {

using OutcomeEntry = StreamHistory<Outcome>::Entry;

/// `event_time` is that of its cause.
void check_time(const Audit& audit, const OutcomeEntry& entry, WallTime event_time) {
  const Outcome& step = entry.record;
  if (!audit.are_clocks_correct(entry.received_at)) {
    return;
  }
  const WallTime scheduled_at = event_time + kStepDelay;
  const Duration lateness = step.decision.timeline.started_at - scheduled_at;
  audit.findings.expect(step.info.event_time == scheduled_at &&
                            (step.decision.status != Status::kCommitted || lateness >= Duration()),
                        "step.not_early", "{} is scheduled at {}", step, scheduled_at);
  if (step.decision.error.reason != Reason::kCanceled &&
      audit.is_timing_bounded(entry.received_at) &&
      audit.faults.list_faults({event_time, entry.received_at}).empty() &&
      get_home_shard(step.info.id) == state::get_firing_source(step.info.id)) {
    // A step that writes can lose a conflict.
    const bool has_run = step.info.procedure == kSignalProcedure
                             ? step.decision.status == Status::kCommitted
                             : step.decision.timeline.attempt_count > 0;
    audit.findings.expect(has_run && lateness < 20ms, "step.on_time", "{} is scheduled at {}", step,
                          scheduled_at);
  }
}

void check_cancellation(const Audit& audit, const OutcomeEntry& plan, const OutcomeEntry& step) {
  const Decision& decision = step.record.decision;
  bool may_be_canceled = false;
  for (const auto& [submitted_at, answer, rearmed_at] : audit.history.disarmings) {
    may_be_canceled = may_be_canceled || submitted_at <= step.received_at;
    // Two concurrent calls can take effect together.
    if (!answer->value || answer->completed_at > rearmed_at) {
      continue;
    }
    const ShardId shard = get_home_shard(answer->value->id);
    if (answer->value->decision.status == Status::kCommitted && plan.received_at <= submitted_at &&
        get_home_shard(plan.record.info.id) == shard &&
        get_home_shard(step.record.info.id) == shard &&
        answer->completed_at + audit.options.max_clock_offset < step.record.info.event_time &&
        audit.are_clocks_correct(step.received_at)) {
      audit.findings.expect(decision.error.reason == Reason::kCanceled, "step.canceled",
                            "{} outlasted the disarming at {}", step.record, submitted_at);
    }
  }
  audit.findings.expect(may_be_canceled || decision.error.reason != Reason::kCanceled,
                        "step.cancellation_has_cause", "{} is canceled", step.record);
}

/// A step that has failed satisfies no episode. `reports` are the messages of the
/// `retry_abandoned` outcomes.
void check_failure(const Audit& audit, const Outcome& plan, const Outcome& step,
                   std::span<const OutcomeEntry* const> plans,
                   std::span<const std::string> reports) {
  const std::string failure = "; " + to_string(step.info.id) + " failed";
  const auto report_count = std::ranges::count_if(reports, [&](const std::string& report) {
    return report.find(failure) != std::string::npos;
  });
  const bool has_failed =
      step.decision.status != Status::kCommitted && step.decision.error.reason != Reason::kCanceled;
  audit.findings.expect(report_count <= (has_failed ? 1 : 0), "step.report_is_true",
                        "{} has {} reports", step, report_count);
  if (!has_failed) {
    return;
  }
  const ReadingUse& sample = *plan.firing_reading;
  const bool is_retried = std::ranges::any_of(plans, [&](const OutcomeEntry* other) {
    const ReadingUse& other_sample = *other->record.firing_reading;
    return other_sample.key == sample.key && other_sample.sampled_at > sample.sampled_at;
  });
  const SensorHistory& samples = audit.history.signals.at(get_row_key(sample.key));
  const bool has_ended =
      std::any_of(samples.upper_bound(sample.sampled_at), samples.end(), [](const auto& later) {
        return later.second.level % 3 != 0 && later.second.get_acceptance_time();
      });
  audit.findings.expect(report_count > 0 || is_retried || !has_ended, "step.failure_is_reported",
                        "{} has failed without a retry or a report", step);
}

void check_planned_steps(const Audit& audit) {
  std::vector<const OutcomeEntry*> plans;
  std::multimap<TransactionId, const OutcomeEntry*> steps;
  std::vector<std::string> reports;
  for (const Subscription& subscription : audit.history.subscriptions) {
    for (const OutcomeEntry& entry : subscription.outcomes.entries) {
      const TransactionInfo& info = entry.record.info;
      if (entry.record.decision.error.reason == Reason::kRetryAbandoned) {
        reports.push_back(entry.record.decision.error.message);
        continue;
      }
      if (entry.record.decision.status == Status::kOutcomeUnknown) {
        continue;
      }
      if (info.procedure == kStepPlanProcedure) {
        plans.push_back(&entry);
      } else if (info.procedure == kSignalProcedure && info.parent) {
        steps.emplace(*info.parent, &entry);
      }
    }
  }
  std::set<std::pair<Row, WallTime>> samples;
  for (const OutcomeEntry* entry : plans) {
    const Outcome& plan = entry->record;
    const bool is_committed = plan.decision.status == Status::kCommitted;
    if (audit.findings.expect(steps.count(plan.info.id) == (is_committed ? 1 : 0), "step.runs_once",
                              "{} has {} steps", plan, steps.count(plan.info.id)) &&
        is_committed) {
      const OutcomeEntry& step = *steps.find(plan.info.id)->second;
      audit.findings.expect(
          samples.emplace(plan.firing_reading->key, plan.firing_reading->sampled_at).second,
          "step.runs_once", "the sample of {} has scheduled a step before", plan);
      check_time(audit, step, plan.info.event_time);
      check_cancellation(audit, *entry, step);
      check_failure(audit, plan, step.record, plans, reports);
    }
  }
}

// A rule's step is scheduled in each episode of the `once` rule on the same sensor.
void check_delayed_alarms(const Audit& audit, RowKey sensor, const SensorHistory& samples) {
  const SensorFirings steps = collect_firings(audit, kDelayedAlarmRule, sensor, Refiring::kNever);
  for (const auto& [sampled_at, record] : steps) {
    const Outcome& step = record->streamed->record;
    audit.findings.expect(step.decision.error.reason != Reason::kCanceled,
                          "step.cancellation_has_cause",
                          "{} is canceled, but its rule is never disarmed", step);
    check_time(audit, *record->streamed, sampled_at);
  }
  bool is_armed = true;
  for (const auto& [sampled_at, sample] : samples) {
    const bool is_alarm = sample.level >= kAlarmLevel;
    const bool is_accepted = sample.get_acceptance_time().has_value();
    if (!is_alarm || (is_armed && is_accepted)) {
      audit.findings.expect(steps.contains(sampled_at) == is_alarm, "step.runs_once",
                            "{}: wrong step count for the sample at {}", sensor, sampled_at);
    }
    is_armed = !is_alarm && (is_armed || is_accepted);
  }
}

}  // namespace

void check_steps(const Audit& audit) {
  if (audit.history.signals.empty() || !audit.is_history_complete()) {
    return;
  }
  check_planned_steps(audit);
  for (const auto& [sensor, samples] : audit.history.sensors) {
    if (sensor.id == static_cast<int>(AlarmPolicy::kOnce)) {
      check_delayed_alarms(audit, sensor, samples);
    }
  }
}

}  // namespace firmdb::sim
