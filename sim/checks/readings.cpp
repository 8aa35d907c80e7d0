#include "sim/checks/checks.h"
#include "sim/faults/fault_injector.h"
#include "sim/model/schema.h"

namespace firmdb::sim {
namespace {

/// The first version of each sample that any transaction reported, by sensor and sample time.
using SampleVersions = std::map<RowKey, std::map<WallTime, Timestamp>>;

void add_version(const Audit& audit, const ReadingUse& reading, SampleVersions& versions) {
  const RowKey sensor = get_row_key(reading.key);
  const auto samples = audit.history.sensors.find(sensor);
  // A backward step of site time moves the expiry with it.
  const WallTime expires_at = reading.sampled_at + kSensorValidity;
  const bool is_expiry_valid = audit.are_clocks_correct(expires_at + kSensorValidity)
                                   ? reading.expires_at == expires_at
                                   : reading.expires_at <= expires_at;
  audit.findings.expect(samples != audit.history.sensors.end() &&
                            samples->second.contains(reading.sampled_at) && is_expiry_valid,
                        "P3.reading_was_published", "no sample matches {}", reading);
  Timestamp& version =
      versions[sensor].try_emplace(reading.sampled_at, reading.version).first->second;
  // A copy of a sample is stored again if a restart has made that stale, as a clock step can too.
  const auto can_expire_readings = [&](const FaultRecord* fault) {
    constexpr std::array<std::string_view, 6> kNames{"kill",     "power_loss",  "empty_disk",
                                                     "old_disk", "failed_disk", kClockStepFault};
    return std::ranges::count(kNames, fault->name) > 0 &&
           std::ranges::count(fault->nodes, sensor.site, &NodeId::site) > 0;
  };
  const TimeWindow window{reading.sampled_at, expires_at};
  const bool may_be_renewed =
      !audit.faults.is_site_available(sensor.site, window) &&
      std::ranges::any_of(audit.faults.list_faults(window), can_expire_readings);
  audit.findings.expect(version == reading.version || may_be_renewed, "P3.one_reading_version",
                        "{} also has version {}", reading, version);
  version = std::min(version, reading.version);
}

void check_currency(const Audit& audit, const TransactionRecord& record, const ReadingUse& reading,
                    const SampleVersions& versions) {
  const RowKey sensor = get_row_key(reading.key);
  const Timestamp timestamp = record.commit->timestamp;
  const auto next = versions.at(sensor).upper_bound(reading.sampled_at);
  const bool is_superseded = next != versions.at(sensor).end() && next->second <= timestamp;
  audit.findings.expect(reading.version <= timestamp && !is_superseded, "P3.reading_is_current",
                        "{} at {} used {}", record.id, timestamp, reading);

  // A transaction at the sensor's own site sees every sample acknowledged before its submission.
  const auto samples = audit.history.sensors.find(sensor);
  if (record.client == nullptr || record.id.get_home() != sensor.site ||
      samples == audit.history.sensors.end()) {
    return;
  }
  for (auto sample = samples->second.upper_bound(reading.sampled_at);
       sample != samples->second.end(); ++sample) {
    const WallTime accepted_at = sample->second.get_acceptance_time().value_or(WallTime::max());
    audit.findings.expect(accepted_at > record.client->submitted_at, "P1.reading_survives",
                          "{} used {} although the sample of {} was acknowledged", record.id,
                          reading, sample->first);
  }
}

void check_freshness(const Audit& audit, const TransactionRecord& record,
                     const ReadingUse& reading) {
  if (!audit.are_clocks_correct(reading.sampled_at + (2 * kSensorValidity))) {
    return;
  }
  // The site reports the decision time by its own clock. The submission bounds it independently.
  WallTime decided_at = record.commit->decided_at - audit.options.max_clock_offset;
  if (record.client != nullptr) {
    decided_at = std::max(decided_at, record.client->submitted_at);
  }
  audit.findings.expect(decided_at <= reading.expires_at, "P3.reading_is_fresh",
                        "{} was decided at {} and used {}", record.id, decided_at, reading);
}

}  // namespace

void check_readings(const Audit& audit) {
  SampleVersions versions;
  std::vector<std::pair<const TransactionRecord*, const ReadingUse*>> uses;
  for (const auto& [id, record] : audit.transactions) {
    if (record.streamed != nullptr && record.streamed->record.firing_reading) {
      add_version(audit, *record.streamed->record.firing_reading, versions);
    }
    if (record.commit != nullptr) {
      for (const ReadingUse& reading : record.commit->readings) {
        add_version(audit, reading, versions);
        uses.emplace_back(&record, &reading);
      }
    }
  }
  for (const auto& [sensor, sensor_versions] : versions) {
    Timestamp previous{};
    for (const auto& [sampled_at, version] : sensor_versions) {
      audit.findings.expect(std::exchange(previous, version) <= version, "P3.reading_order",
                            "{}: an older sample replaced that of {}", sensor, sampled_at);
    }
  }
  for (const auto& [record, reading] : uses) {
    check_currency(audit, *record, *reading, versions);
    check_freshness(audit, *record, *reading);
  }
}

}  // namespace firmdb::sim
