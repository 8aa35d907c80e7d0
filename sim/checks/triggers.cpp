#include <algorithm>

#include "sim/checks/checks.h"
#include "sim/model/schema.h"
#include "state/firing.h"
#include "state/firing_id.h"

namespace firmdb::sim {
namespace {

bool is_committed(const Outcome* outcome) { return outcome->decision.status == Status::kCommitted; }

void check_family(const Audit& audit, const TransactionRecord& parent) {
  Findings& findings = audit.findings;
  for (const Outcome* child : parent.children) {
    if (is_committed(child) && audit.is_history_complete()) {
      findings.expect(parent.commit != nullptr, "P4.parent_committed",
                      "{} committed without its parent", child->info);
    }
    if (is_committed(child) && parent.commit != nullptr) {
      findings.expect(parent.commit->timestamp < child->decision.timestamp, "P4.parent_is_first",
                      "{} is not serialized after its parent at {}", *child,
                      parent.commit->timestamp);
    }
  }
  if (parent.streamed != nullptr &&
      parent.streamed->record.info.procedure == "trigger_contingency") {
    findings.expect(std::ranges::count_if(parent.children, is_committed) <= 1,
                    "P4.contingency_is_exclusive", "both children of {} committed", parent.id);
  }
}

/// Only the restart of a site's majority, or a clock step, may expire a firing's reading early.
void check_interruption(const Audit& audit, const TransactionRecord& record) {
  if (record.streamed == nullptr ||
      !record.streamed->record.decision.error.message.ends_with(state::kInterruptionMessage)) {
    return;
  }
  const TimeWindow window{record.streamed->record.info.event_time, record.streamed->received_at};
  const auto is_restart = [&](const FaultRecord* fault) {
    constexpr std::array<std::string_view, 5> kRestarts{"kill", "power_loss", "empty_disk",
                                                        "old_disk", "failed_disk"};
    return std::ranges::count(kRestarts, fault->name) > 0 &&
           std::ranges::any_of(fault->nodes, [&](NodeId node) {
             return (node.site == record.id.get_home() ||
                     node.site == get_site(state::get_firing_source(record.id))) &&
                    !audit.faults.is_site_available(node.site, window);
           });
  };
  audit.findings.expect(!audit.are_clocks_correct(window.end) ||
                            std::ranges::any_of(audit.faults.list_faults(window), is_restart),
                        "P4.interruption_needs_restart", "{} reports a restart", record.id);
}

Refiring get_refiring(AlarmPolicy policy) {
  if (policy == AlarmPolicy::kInterval) {
    return Refiring::kNever;
  }
  return policy == AlarmPolicy::kOnce ? Refiring::kInterruptedWithoutWrite : Refiring::kInterrupted;
}

/// True if the site cannot have seen the condition end between the two firings.
bool is_same_episode(const SensorHistory& samples, const SensorFirings::value_type& earlier,
                     const SensorFirings::value_type& later) {
  constexpr Duration kMaxClockError = 60ms;
  const bool may_have_expired =
      later.second->streamed->received_at + kMaxClockError >= earlier.first + kSensorValidity;
  return !may_have_expired &&
         std::all_of(samples.lower_bound(earlier.first), samples.upper_bound(later.first),
                     [](const auto& sample) { return sample.second.level >= kAlarmLevel; });
}

void check_repeats(const Audit& audit, RowKey sensor, const SensorHistory& samples,
                   const SensorFirings& firings) {
  const auto policy = static_cast<AlarmPolicy>(sensor.id);
  const SensorFirings::value_type* previous = nullptr;
  std::set<std::uint32_t> committed_positions;
  for (const auto& firing : firings) {
    const TransactionRecord& record = *firing.second;
    const bool is_repeat =
        previous != nullptr && (previous->first == firing.first ||
                                (is_same_episode(samples, *previous, firing) &&
                                 audit.are_clocks_correct(record.streamed->received_at)));
    if (policy == AlarmPolicy::kOnce) {
      audit.findings.expect(
          !is_repeat || is_interrupted(audit, *previous->second) ||
              (previous->first < firing.first && may_stay_due(audit, *previous->second)),
          "P4.repeat_once", "{} repeats in an episode", record.id);
    } else if (policy == AlarmPolicy::kInterval && is_repeat) {
      audit.findings.expect(firing.first - previous->first >= kRepeatInterval, "P4.repeat_interval",
                            "{} repeats after {}", record.id, firing.first - previous->first);
    }
    if (!is_repeat) {
      committed_positions.clear();
    }
    for (const Outcome* child : record.children) {
      if (policy == AlarmPolicy::kUntilCommitted && is_committed(child)) {
        audit.findings.expect(committed_positions.insert(child->info.position).second,
                              "P4.repeat_until_committed", "{} committed twice in an episode",
                              child->info);
      }
    }
    previous = &firing;
  }
}

/// When the last outcome of `record` and its descendants arrived. It is nullopt if a result was
/// unknown, which counts as a write.
std::optional<WallTime> find_settlement_time(const Audit& audit, const TransactionRecord& record) {
  if (record.unknown_notice != nullptr || record.handoff_notice != nullptr) {
    return std::nullopt;
  }
  WallTime last = record.streamed->received_at;
  for (const Outcome* child : record.children) {
    const auto time = find_settlement_time(audit, audit.transactions.at(child->info.id));
    if (!time) {
      return std::nullopt;
    }
    last = std::max(last, *time);
  }
  return last;
}

/// After a firing that was interrupted or had a known transient failure, the first alarm sample
/// that follows its outcomes fires at the latest.
void check_resumptions(const Audit& audit, const SensorHistory& samples,
                       const SensorFirings& firings) {
  for (const auto& [fired_at, record] : firings) {
    const bool has_fired_again = std::prev(firings.upper_bound(fired_at))->second != record;
    const bool was_interrupted = record->commit == nullptr && is_interrupted(audit, *record);
    std::optional<WallTime> failed_at;
    if (was_interrupted) {
      failed_at = record->streamed->received_at;
    } else if (may_stay_due(audit, *record)) {
      failed_at = find_settlement_time(audit, *record);
    }
    if (has_fired_again || !failed_at) {
      continue;
    }
    const auto due =
        std::find_if(samples.upper_bound(*failed_at), samples.end(), [](const auto& sample) {
          return sample.second.level >= kAlarmLevel && sample.second.get_acceptance_time();
        });
    if (due != samples.end() && audit.are_clocks_correct(due->first)) {
      audit.findings.expect(firings.upper_bound(fired_at) != firings.upper_bound(due->first),
                            was_interrupted ? "P4.once_resumes" : "P4.once_repeats",
                            "no firing has replaced {} by {}", record->id, due->first);
    }
  }
}

/// An accepted alarm sample that follows an accepted normal one fires, and no normal sample does.
void check_edges(const Audit& audit, RowKey sensor, const SensorHistory& samples,
                 const SensorFirings& firings) {
  bool is_armed = true;
  for (const auto& [sampled_at, sample] : samples) {
    const bool is_alarm = sample.level >= kAlarmLevel;
    const bool is_accepted = sample.get_acceptance_time().has_value();
    if (!is_alarm || (is_armed && is_accepted && audit.is_history_complete())) {
      audit.findings.expect(firings.contains(sampled_at) == is_alarm, "P4.rule_fires_on_edge",
                            "{}: wrong firing count for level {} at {}", sensor, sample.level,
                            sampled_at);
    }
    is_armed = !is_alarm && (is_armed || is_accepted);
  }
}

/// The latest commit of `record` and its descendants.
Timestamp find_last_commit(const Audit& audit, const TransactionRecord& record) {
  Timestamp last = record.commit != nullptr ? record.commit->timestamp : Timestamp{};
  for (const Outcome* child : record.children) {
    last = std::max(last, find_last_commit(audit, audit.transactions.at(child->info.id)));
  }
  return last;
}

/// A firing follows those of earlier samples and their descendants, unless its outcome says not.
void check_order(const Audit& audit, const SensorFirings& firings) {
  Timestamp last_commit{};
  for (const auto& [sampled_at, record] : firings) {
    if (record->commit != nullptr && record->streamed->record.decision.error.message.empty()) {
      audit.findings.expect(last_commit < record->commit->timestamp, "P4.sensor_order",
                            "{} precedes a commit of an earlier sample at {}", record->id,
                            last_commit);
    }
    last_commit = std::max(last_commit, find_last_commit(audit, *record));
  }
}

}  // namespace

void check_triggers(const Audit& audit) {
  for (const auto& [id, record] : audit.transactions) {
    check_family(audit, record);
    check_interruption(audit, record);
  }
  for (const auto& [sensor, samples] : audit.history.sensors) {
    if (sensor.id >= kSensorsPerSite) {
      continue;
    }
    const auto policy = static_cast<AlarmPolicy>(sensor.id);
    const SensorFirings firings =
        collect_firings(audit, get_alarm_rule(policy), sensor, get_refiring(policy));
    check_edges(audit, sensor, samples, firings);
    check_repeats(audit, sensor, samples, firings);
    check_order(audit, firings);
    if (policy != AlarmPolicy::kOnce) {
      continue;
    }
    if (audit.is_history_complete()) {
      check_resumptions(audit, samples, firings);
    }
    for (const auto& [sampled_at, record] :
         collect_firings(audit, kExpiryRule, sensor, Refiring::kStaysDue)) {
      const WallTime received_at = record->streamed->received_at;
      const Duration tolerance = 2 * audit.options.engine.max_clock_error;
      audit.findings.expect(received_at + tolerance >= sampled_at + kSensorValidity ||
                                !audit.are_clocks_correct(received_at),
                            "P4.expiry_is_not_early", "{} fired before the reading expired",
                            record->id);
    }
  }
}

}  // namespace firmdb::sim
