#include "sim/checks/checks.h"
#include "sim/workloads/frame_workload.h"

namespace firmdb::sim {
namespace {

/// The levels of the samples with data, by sensor and time.
using Levels = std::map<RowKey, std::map<WallTime, std::int64_t>>;

const Decision& get_decision(const FrameQuery& query) { return query.answer->value->decision; }

Levels collect_returned_levels(const Audit& audit, const FrameQuery& query) {
  Levels levels;
  std::pair<std::int64_t, WallTime> previous;
  for (const Row& row : get_decision(query).result.rows) {
    const std::pair key(std::get<std::int64_t>(row[0]), std::get<WallTime>(row[1]));
    const SensorHistory& published = audit.history.frames.at({query.site, key.first});
    const auto sample = published.find(key.second);
    audit.findings.expect(std::exchange(previous, key) < key && key.second >= query.first_time &&
                              key.second <= query.last_time && sample != published.end() &&
                              row[2] == Value(sample->second.level),
                          "P3.history_was_published", "{} returned {}", query.answer->value->id,
                          row);
    levels[{query.site, key.first}][key.second] =
        sample != published.end() ? sample->second.level : 0;
  }
  return levels;
}

/// The model: each sample that was acknowledged, or that any query has returned.
Levels collect_stored_levels(const Audit& audit) {
  Levels stored;
  for (const auto& [sensor, samples] : audit.history.frames) {
    auto& levels = stored[sensor];
    for (const auto& [sampled_at, sample] : samples) {
      if (sample.get_acceptance_time() && sample.level != kMissingLevel) {
        levels[sampled_at] = sample.level;
      }
    }
  }
  for (const FrameQuery& query : audit.history.frame_queries) {
    for (auto& [sensor, levels] : collect_returned_levels(audit, query)) {
      stored[sensor].merge(levels);
    }
  }
  return stored;
}

/// The result has every stored sample of its range, up to the latest one that it has used.
void check_commit(const Audit& audit, const FrameQuery& query, const Levels& stored) {
  const Decision& decision = get_decision(query);
  const TransactionId& id = query.answer->value->id;
  Levels returned = collect_returned_levels(audit, query);
  for (const ReadingUse& reading : decision.readings) {
    const RowKey sensor = get_row_key(reading.key);
    const auto& levels = stored.at(sensor);
    const WallTime end_time = std::min(query.last_time, reading.sampled_at);
    const std::map expected(levels.lower_bound(query.first_time),
                            end_time < query.first_time ? levels.lower_bound(query.first_time)
                                                        : levels.upper_bound(end_time));
    audit.findings.expect(returned[sensor] == expected && (!query.is_frame || !expected.empty()),
                          "P3.history_is_complete", "{} returned {} of {} samples of {}", id,
                          returned[sensor].size(), expected.size(), sensor);
    returned.erase(sensor);
    const bool is_fresh =
        !audit.are_clocks_correct(query.answer->completed_at) ||
        decision.decided_at - audit.options.max_clock_offset <= reading.sampled_at + kFrameValidity;
    audit.findings.expect(reading.is_last_known() ? query.has_last_known : is_fresh,
                          "P3.history_sensor_is_fresh", "{} used {}", id, reading);
  }
  audit.findings.expect(returned.empty(), "P3.history_sensor_is_fresh",
                        "{} does not list a sensor that it used", id);
}

/// No fault loses history, or a frame of it.
void check_abort(const Audit& audit, const FrameQuery& query, const Levels& stored) {
  const std::string& message = get_decision(query).error.message;
  const WallTime answered_at = query.answer->completed_at;
  if (message.find("does not reach back") != std::string::npos) {
    audit.findings.expect(
        query.first_time < answered_at - kFrameHistory || !audit.are_clocks_correct(answered_at),
        "P1.history_survives", "{} at {}: {}", query.answer->value->id, answered_at, message);
  }
  for (const auto& [sensor, levels] : stored) {
    if (!query.has_last_known &&
        message.starts_with(fmt::format("sensor (site, id)=({}, {}) of frame has no data",
                                        sensor.site, sensor.id))) {
      audit.findings.expect(!levels.contains(query.first_time), "P1.frame_survives", "{}: {}",
                            query.answer->value->id, message);
    }
  }
}

}  // namespace

void check_frames(const Audit& audit) {
  const Levels stored = collect_stored_levels(audit);
  for (const FrameQuery& query : audit.history.frame_queries) {
    if (get_decision(query).status == Status::kCommitted) {
      check_commit(audit, query, stored);
    } else {
      check_abort(audit, query, stored);
    }
  }
}

}  // namespace firmdb::sim
