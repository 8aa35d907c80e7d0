#include <span>

#include "bench/checker/passes.h"
#include "bench/checker/shuffle.h"
#include "bench/record/parallel.h"
#include "bench/workload/feed.h"

namespace firmdb::checker {
namespace {

using bench::ReadingRecord;

/// Sites are checked in batches of about this many observations, which bounds their memory.
constexpr std::size_t kBatchObservationCount = 30'000'000;
/// Above 1, so that a small history takes the same path as a large one.
constexpr std::size_t kMinBatchCount = 2;

/// One committed transaction's use of one sample.
struct Observation {
  Timestamp version{};
  Duration sampled_at{};
  const Transaction* reader = nullptr;
};

std::span<const ReadingRecord> get_readings(const Context& context, const Transaction& reader) {
  return std::span(context.history.sites[reader.origin].readings)
      .subspan(reader.decision->first_reading, reader.decision->reading_count);
}

/// No decision precedes the transaction's start, or the delivery of one of its readings.
Duration find_earliest_decision_time(const Context& context, const Transaction& reader) {
  Duration time = reader.start;
  for (const ReadingRecord& reading : get_readings(context, reader)) {
    time = std::max(
        time, find_delivery_time(context.trace, reading.sensor, reading.sampled_at).value_or(time));
  }
  return time;
}

/// The answer's arrival bounds the decision by the generator's own clock. Only if that is too late
/// does the check depend on the server's `decided_at`.
void check_freshness(const Context& context, const Transaction& reader,
                     const ReadingRecord& reading) {
  const Duration expires_at =
      reading.sampled_at + bench::get_sensor_group(context.trace, reading.sensor).ttl;
  const Duration skew = context.trace.workload.cluster.clock_skew + context.history.clock_tolerance;
  const Duration decided_at = reader.decision->decided_at;
  if (reader.decision->answered_at > expires_at &&
      (decided_at > expires_at + skew ||
       decided_at < find_earliest_decision_time(context, reader) - skew)) {
    context.violations.add_violation(ViolationKind::kFreshness,
                                     "{} was decided at {} us and answered at {} us, but its "
                                     "reading of sensor {} expired at {} us",
                                     reader, decided_at.count(),
                                     reader.decision->answered_at.count(), reading.sensor,
                                     expires_at.count());
  }
}

/// Returns the sum of the values that `reader` saw for `sensors`, and reports any that it omits.
std::int64_t sum_readings(const Context& context, const Transaction& reader,
                          const bench::SensorList& sensors) {
  const std::span<const ReadingRecord> readings = get_readings(context, reader);
  std::int64_t total = 0;
  for (const bench::SensorIndex sensor : sensors) {
    const auto reading = std::ranges::find(readings, sensor, &ReadingRecord::sensor);
    if (reading == readings.end()) {
      context.violations.add_violation(
          ViolationKind::kFreshness, "{} committed without a reading of sensor {}", reader, sensor);
    } else {
      total += bench::get_sample_value(context.trace, sensor, reading->sampled_at);
    }
  }
  return total;
}

void check_totals(const Context& context, const bench::SiteRecord& record) {
  for (const bench::SubmittedRecord& check : record.checks) {
    const Transaction* const reader = context.table.find_transaction(check.answer.id);
    if (reader == nullptr || !reader->is_committed || reader->decision != &check.answer) {
      continue;
    }
    const std::int64_t expected = sum_readings(
        context, *reader, bench::draw_check_readings(context.trace, record.site, check.subject));
    if (check.total != expected) {
      context.violations.add_violation(ViolationKind::kSerializability,
                                       "{} returned {} but its readings sum to {}", *reader,
                                       check.total, expected);
    }
  }
}

void check_reader(const Context& context, const Transaction& reader) {
  const bench::Trace& trace = context.trace;
  for (const ReadingRecord& reading : get_readings(context, reader)) {
    check_freshness(context, reader, reading);
  }
  if (reader.role == Role::kFiringCheck && trace.sensors[reader.subject].rule != bench::kNoIndex) {
    sum_readings(context, reader, trace.rules[trace.sensors[reader.subject].rule].readings);
  }
}

/// Every reader must have seen the newest version at or below its timestamp.
void check_versions(const Context& context, bench::SensorIndex sensor,
                    std::vector<Observation>& observations) {
  std::ranges::sort(observations, std::greater{}, [](const Observation& observation) {
    return std::pair(observation.version, observation.sampled_at);
  });
  const Observation* previous = nullptr;
  // The earliest later version that holds another sample.
  const Observation* successor = nullptr;
  for (const Observation& observation : observations) {
    const auto report_problem = [&](std::string_view problem) {
      context.violations.add_violation(
          ViolationKind::kSerializability,
          "{} read the sample of sensor {} stamped {} us with version {}, {}", *observation.reader,
          sensor, observation.sampled_at.count(), fmt::underlying(observation.version), problem);
    };
    if (previous == nullptr || previous->sampled_at != observation.sampled_at) {
      successor = previous;
      if (!find_delivery_time(context.trace, sensor, observation.sampled_at)) {
        report_problem("which was never published");
      } else if (successor != nullptr && successor->sampled_at < observation.sampled_at) {
        report_problem("which an older sample then replaced");
      }
    }
    if (observation.version > observation.reader->timestamp) {
      report_problem("which is above its timestamp");
    } else if (successor != nullptr && successor->version <= observation.reader->timestamp) {
      report_problem(
          fmt::format("which version {} had replaced", fmt::underlying(successor->version)));
    }
    previous = &observation;
  }
}

/// Visits the committed transactions whose readings are known, on one thread for each origin.
void visit_readers(const Context& context, const std::function<void(const Transaction&)>& visit) {
  bench::run_in_parallel(context.trace.sites.size(), [&](std::size_t origin) {
    for (const Transaction& transaction : context.table.get_transactions(origin)) {
      if (transaction.is_committed && transaction.decision != nullptr) {
        visit(transaction);
      }
    }
  });
}

/// Checks the sensors of the sites [first_site, end_site).
void check_site_versions(const Context& context, std::size_t first_site, std::size_t end_site) {
  const bench::Trace& trace = context.trace;
  Shuffle<Observation> observations(trace.sites.size());
  visit_readers(context, [&](const Transaction& reader) {
    for (const ReadingRecord& reading : get_readings(context, reader)) {
      const SiteId site = trace.sensors[reading.sensor].site;
      if (site >= first_site && site < end_site) {
        observations.add_item(reader.origin, site, reading.sensor - trace.sites[site].first_sensor,
                              {reading.version, reading.sampled_at, &reader});
      }
    }
  });
  bench::run_in_parallel(end_site - first_site, [&](std::size_t offset) {
    const bench::SiteTrace& site = trace.sites[first_site + offset];
    bench::SensorIndex sensor = site.first_sensor;
    for (auto& group : observations.take_groups(first_site + offset, site.sensor_count)) {
      check_versions(context, sensor++, group);
    }
  });
}

}  // namespace

std::optional<Duration> find_delivery_time(const bench::Trace& trace, bench::SensorIndex sensor,
                                           Duration sampled_at) {
  std::vector<bench::Delivery> deliveries;
  bench::list_deliveries(trace, sensor, sampled_at, sampled_at + Duration(1), deliveries);
  if (deliveries.empty()) {
    return std::nullopt;
  }
  return std::ranges::min(deliveries).delivered_at;
}

void check_readings(const Context& context) {
  const std::size_t site_count = context.trace.sites.size();
  bench::run_in_parallel(site_count, [&](std::size_t origin) {
    check_totals(context, context.history.sites[origin]);
  });
  visit_readers(context, [&](const Transaction& reader) { check_reader(context, reader); });

  std::size_t observation_count = 0;
  for (const bench::SiteRecord& record : context.history.sites) {
    observation_count += record.readings.size();
  }
  const std::size_t batch_count =
      std::min(site_count, kMinBatchCount + (observation_count / kBatchObservationCount));
  for (std::size_t batch = 0; batch < batch_count; ++batch) {
    check_site_versions(context, site_count * batch / batch_count,
                        site_count * (batch + 1) / batch_count);
  }
}

}  // namespace firmdb::checker
