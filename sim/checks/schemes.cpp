#include "sim/checks/checks.h"
#include "sim/faults/fault_injector.h"
#include "sim/model/scheme_rules.h"

namespace firmdb::sim {
namespace {

/// A sample that the site is known to have stored, after one of which that is known too.
struct StoredSample {
  WallTime sampled_at;
  std::int64_t level = 0;
  WallTime accepted_at;

  [[nodiscard]] bool is_alarm() const { return level >= kAlarmLevel; }
};
using StoredRun = std::vector<StoredSample>;

/// Splits `samples` at each one that may have been ignored. A rule's state at the start of a run is
/// unknown.
std::vector<StoredRun> list_stored_runs(const SensorHistory& samples) {
  std::vector<StoredRun> runs(1);
  for (const auto& [sampled_at, sample] : samples) {
    if (const std::optional<WallTime> accepted_at = sample.get_acceptance_time()) {
      runs.back().push_back({sampled_at, sample.level, *accepted_at});
    } else {
      runs.emplace_back();
    }
  }
  return runs;
}

void expect_firing(const Audit& audit, std::string_view check, const SensorFirings& firings,
                   const StoredSample& sample, bool is_expected) {
  audit.findings.expect(firings.contains(sample.sampled_at) == is_expected, check,
                        "level {} at {}: expected {} firings", sample.level, sample.sampled_at,
                        is_expected ? 1 : 0);
}

/// True if `sample` has fired in place of the previous firing, which has failed without a write.
bool is_resumption(const Audit& audit, const SensorFirings& firings, const StoredSample& sample) {
  const auto firing = firings.lower_bound(sample.sampled_at);
  return sample.is_alarm() && firings.contains(sample.sampled_at) && firing != firings.begin() &&
         (is_interrupted(audit, *std::prev(firing)->second) ||
          may_stay_due(audit, *std::prev(firing)->second));
}

void check_pickup(const Audit& audit, const StoredRun& run, const SensorFirings& firings) {
  bool is_known = false;
  bool has_fired = false;
  std::optional<WallTime> started_at;
  WallTime expires_at;
  for (const StoredSample& sample : run) {
    if (!sample.is_alarm()) {
      is_known = true;
      has_fired = false;
      started_at.reset();
    } else if (!started_at || sample.sampled_at >= expires_at) {
      started_at = sample.sampled_at;
    } else if (sample.accepted_at + audit.options.max_clock_offset >= expires_at ||
               !audit.are_clocks_correct(sample.accepted_at)) {
      // The previous sample may have expired before this one was stored.
      is_known = is_known && has_fired;
    }
    const bool is_due = !has_fired && started_at && sample.sampled_at - *started_at >= kPickupDelay;
    if (is_known) {
      expect_firing(audit, "P4.pickup_delay", firings, sample,
                    is_due || (has_fired && is_resumption(audit, firings, sample)));
    }
    has_fired = has_fired || is_due;
    expires_at = sample.sampled_at + kSensorValidity;
  }
}

void check_hysteresis(const Audit& audit, const StoredRun& run, const SensorFirings& firings) {
  std::optional<bool> is_armed;
  for (const StoredSample& sample : run) {
    if (is_armed) {
      expect_firing(audit, "P4.hysteresis", firings, sample,
                    *is_armed ? sample.is_alarm() : is_resumption(audit, firings, sample));
    }
    if (sample.is_alarm() || sample.level % kResetDivisor == 0) {
      is_armed = !sample.is_alarm();
    }
  }
}

void check_previous_samples(const Audit& audit, const StoredRun& run,
                            const SensorFirings& firings) {
  for (std::size_t index = 1; index < run.size(); ++index) {
    expect_firing(audit, "P4.previous_sample", firings, run[index], run[index].is_alarm());
    if (const auto firing = firings.find(run[index].sampled_at); firing != firings.end()) {
      const TransactionInfo& info = firing->second->streamed->record.info;
      audit.findings.expect(Arguments::from_row(info.arguments).tag == run[index - 1].level,
                            "P4.previous_sample", "{} expected OLD.level {}", info,
                            run[index - 1].level);
    }
  }
}

/// True if no replica of `shard` can measure a clock step at `time`.
bool is_shard_down(const Audit& audit, ShardId shard, WallTime time) {
  // A restarted replica has no site time until its peers have answered its first probes.
  constexpr Duration kStartupTime = 20ms;
  std::set<NodeId> stopped_nodes;
  for (const FaultRecord* fault : audit.faults.list_faults({time, time})) {
    if ((fault->name == "power_loss" || fault->name == "kill") &&
        time <= fault->end - kRecoveryAllowance + kStartupTime) {
      stopped_nodes.insert(fault->nodes.begin(), fault->nodes.end());
    }
  }
  return std::ranges::count(stopped_nodes, shard, &NodeId::get_shard) ==
         audit.options.replica_count;
}

/// The sum of the forward steps in `window` that a majority of shard 0, which stores the hold-offs,
/// made while the shard was down. It cannot distinguish them from a downtime.
Duration sum_unobserved_steps(const Audit& audit, TimeWindow window) {
  Duration sum{};
  for (const FaultRecord* step : audit.faults.list_faults(window)) {
    const WallTime time = step->forward_step_at.value_or(WallTime());
    if (time >= window.begin && time <= window.end &&
        2 * std::ranges::count(step->nodes, ShardId{}, &NodeId::get_shard) >
            audit.options.replica_count &&
        is_shard_down(audit, ShardId{}, time)) {
      sum += step->forward_step;
    }
  }
  return sum;
}

void check_spacing(const Audit& audit, const std::multiset<WallTime>& event_times) {
  WallTime previous_time;
  for (const WallTime time : event_times) {
    // A firing decides before its sample expires.
    const Duration step = sum_unobserved_steps(audit, {previous_time, time + kSensorValidity});
    audit.findings.expect(previous_time + kHoldOffTime <= time + step, "P4.hold_off",
                          "the firing of {} wrote within a hold-off", time);
    previous_time = time;
  }
}

void check_shadow_family(const Audit& audit, const TransactionRecord& record) {
  audit.findings.expect(record.commit == nullptr && record.changes.empty(),
                        "P4.shadow_writes_nothing", "{} committed", record.id);
  for (const Outcome* child : record.children) {
    check_shadow_family(audit, audit.transactions.at(child->info.id));
  }
}

void check_families(const Audit& audit) {
  std::multiset<WallTime> live_times;
  std::multiset<WallTime> shadow_times;
  for (const auto& [id, record] : audit.transactions) {
    const Outcome* outcome = record.streamed != nullptr ? &record.streamed->record : nullptr;
    if (outcome != nullptr && outcome->info.rule == kShadowRule) {
      check_shadow_family(audit, record);
      if (const Error& error = outcome->decision.error;
          error.reason == Reason::kShadow && !error.message.empty()) {
        shadow_times.insert(outcome->info.event_time);
      }
    } else if (outcome != nullptr && outcome->info.rule == get_scheme_rule(Scheme::kHoldOff) &&
               std::ranges::any_of(record.children, [](const Outcome* child) {
                 return child->decision.status == Status::kCommitted;
               })) {
      live_times.insert(outcome->info.event_time);
    }
  }
  check_spacing(audit, live_times);
  check_spacing(audit, shadow_times);
}

}  // namespace

void check_schemes(const Audit& audit) {
  check_families(audit);
  if (!audit.is_history_complete()) {
    return;
  }
  for (const auto& [sensor, samples] : audit.history.sensors) {
    const auto scheme = static_cast<Scheme>(sensor.id);
    if (scheme < Scheme::kPickup || scheme >= Scheme::kHoldOff) {
      continue;
    }
    const SensorFirings firings = collect_firings(
        audit, get_scheme_rule(scheme), sensor,
        scheme == Scheme::kPrevious ? Refiring::kNever : Refiring::kInterruptedWithoutWrite);
    for (const StoredRun& run : list_stored_runs(samples)) {
      if (scheme == Scheme::kPickup) {
        check_pickup(audit, run, firings);
      } else if (scheme == Scheme::kHysteresis) {
        check_hysteresis(audit, run, firings);
      } else {
        check_previous_samples(audit, run, firings);
      }
    }
  }
}

}  // namespace firmdb::sim
