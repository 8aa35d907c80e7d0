#include "program/time_text.h"
#include "sim/checks/checks.h"
#include "sim/workloads/meter_workload.h"
#include "state/firing.h"

namespace firmdb::sim {
namespace {

const Decision& get_decision(const MeterQuery& query) { return query.answer->value->decision; }

/// The sample time that a committed `query` has returned for `meter`, if any.
std::optional<WallTime> find_sample_time(const MeterQuery& query, RowKey meter) {
  if (query.site == meter.site && get_decision(query).status == Status::kCommitted) {
    for (const Row& row : get_decision(query).result.rows) {
      if (std::get<std::int64_t>(row[0]) == meter.id) {
        return std::get<WallTime>(row[1]);
      }
    }
  }
  return std::nullopt;
}

/// Whether the client does not know if `query` has retired `meter`.
bool is_possible_retirement(const MeterQuery& query, RowKey meter) {
  return query.is_retirement() && query.site == meter.site &&
         query.meter_id.value_or(meter.id) == meter.id &&
         get_decision(query).status == Status::kOutcomeUnknown;
}

/// A committed `query` omits `meter` only if a DELETE has retired its last accepted sample.
void check_omission(const Audit& audit, const MeterQuery& query, RowKey meter,
                    const SensorHistory& samples) {
  const auto last = std::find_if(samples.rbegin(), samples.rend(), [&](const auto& sample) {
    return sample.second.get_acceptance_time().value_or(WallTime::max()) < query.submitted_at;
  });
  if (last == samples.rend()) {
    return;
  }
  const WallTime answered_at = query.answer->completed_at;
  const bool are_clocks_correct = audit.are_clocks_correct(answered_at);
  if (query.kind == MeterQueryKind::kReadFresh &&
      (!are_clocks_correct ||
       answered_at + (kMeterValidity / 2) + 10ms >= last->first + kMeterValidity ||
       !audit.faults.is_site_available(meter.site, {last->first, answered_at}))) {
    return;
  }
  const auto has_retired = [&](const MeterQuery& other) {
    const std::optional<WallTime> retired = find_sample_time(other, meter);
    // After a backward step, a sample can replace a later one.
    return (is_possible_retirement(other, meter) && other.submitted_at < answered_at) ||
           (other.is_retirement() && retired && (*retired >= last->first || !are_clocks_correct) &&
            get_decision(other).timestamp <= get_decision(query).timestamp);
  };
  audit.findings.expect(std::ranges::any_of(audit.history.meter_queries, has_retired),
                        "P3.sensor_never_vanishes", "{} omits {}, which was sampled at {}",
                        query.answer->value->id, meter, last->first);
}

/// No later query finds the sample of `meter` that `retirement` has deleted, or fails on it.
void check_retirement(const Audit& audit, const MeterQuery& retirement, RowKey meter,
                      WallTime sampled_at) {
  const std::string name = fmt::format("=({}, {}) of meter, sampled at {},", meter.site, meter.id,
                                       program::format_timestamp(sampled_at));
  for (const MeterQuery& query : audit.history.meter_queries) {
    if (query.site != meter.site || !audit.are_clocks_correct(query.answer->completed_at)) {
      continue;
    }
    const Decision& decision = get_decision(query);
    const bool is_found = decision.timestamp > get_decision(retirement).timestamp &&
                          find_sample_time(query, meter).value_or(WallTime::max()) <= sampled_at;
    const bool is_named = query.is_local && retirement.is_local &&
                          query.submitted_at > retirement.answer->completed_at &&
                          decision.error.message.find(name) != std::string::npos;
    audit.findings.expect(!is_found && !is_named, "P3.sensor_is_retired",
                          "{} found {} after its retirement by {}", query.answer->value->id, meter,
                          retirement.answer->value->id);
  }
}

/// The registrations of `meter`, by sample time.
std::map<WallTime, const Outcome*> collect_registrations(const Audit& audit, RowKey meter) {
  std::map<WallTime, const Outcome*> firings;
  for (const auto& entry : audit.history.subscriptions.at(meter.site).outcomes.entries) {
    const Outcome& outcome = entry.record;
    if (outcome.info.rule == kMeterRegistrationRule &&
        get_row_key(outcome.firing_reading->key) == meter) {
      firings[outcome.firing_reading->sampled_at] = &outcome;
    }
  }
  return firings;
}

/// The first sample after `retirement` starts an episode, if the site has learned of the commit.
void check_new_episode(const Audit& audit, const MeterQuery& retirement, RowKey meter,
                       const SensorHistory& samples, WallTime retired_sample_time) {
  const auto next = samples.upper_bound(retired_sample_time);
  if (next == samples.end() || !next->second.get_acceptance_time() ||
      next->first <= retirement.answer->completed_at + (retirement.is_local ? 0ms : 100ms)) {
    return;
  }
  const TimeWindow window{retirement.submitted_at, retirement.answer->completed_at + 100ms};
  if (audit.is_history_complete() && audit.faults.list_faults(window).empty() &&
      audit.is_timing_bounded(*next->second.get_acceptance_time())) {
    audit.findings.expect(collect_registrations(audit, meter).contains(next->first),
                          "P4.retirement_ends_episode", "{} did not fire at {}", meter,
                          next->first);
  }
}

/// Only a DELETE or a restart lets the `once` rule fire again.
void check_registrations(const Audit& audit, RowKey meter) {
  const std::pair<const WallTime, const Outcome*>* previous = nullptr;
  for (const auto& firing : collect_registrations(audit, meter)) {
    const auto has_retired = [&](const MeterQuery& query) {
      const std::optional<WallTime> retired = find_sample_time(query, meter);
      return is_possible_retirement(query, meter) ||
             (query.is_retirement() && retired >= previous->first && retired < firing.first);
    };
    if (previous != nullptr && audit.are_clocks_correct(firing.first + kMeterValidity) &&
        previous->second->decision.status == Status::kCommitted) {
      audit.findings.expect(std::ranges::any_of(audit.history.meter_queries, has_retired),
                            "P4.repeat_once", "{} repeats in an episode", firing.second->info.id);
    }
    previous = &firing;
  }
}

}  // namespace

void check_meters(const Audit& audit) {
  for (const MeterQuery& query : audit.history.meter_queries) {
    if (const Error& error = get_decision(query).error; error.reason == Reason::kStaleReading) {
      audit.findings.expect(
          error.message.starts_with(fmt::format("reading (site, id)=({}, ", query.site)) ||
              query.kind == MeterQueryKind::kReadFresh,
          "P3.stale_sensor_is_named", "{} names no sensor", error);
    }
  }
  for (const auto& [meter, samples] : audit.history.meters) {
    check_registrations(audit, meter);
    for (const MeterQuery& query : audit.history.meter_queries) {
      if (query.site != meter.site || get_decision(query).status != Status::kCommitted) {
        continue;
      }
      const std::optional<WallTime> sampled_at = find_sample_time(query, meter);
      if (sampled_at && query.is_retirement()) {
        check_retirement(audit, query, meter, *sampled_at);
        check_new_episode(audit, query, meter, samples, *sampled_at);
      } else if (!sampled_at && query.is_local && query.kind != MeterQueryKind::kRetireOne &&
                 query.kind != MeterQueryKind::kRetireOld) {
        check_omission(audit, query, meter, samples);
      }
    }
  }
}

}  // namespace firmdb::sim
