// Estimates how often a sensor reports, so that a home can tell whether a validation would fail.
#pragma once

#include "base/timestamp.h"
#include "state/sensor_store.h"

namespace firmdb::participant {

/// In millihertz, from the interval before `version`, or from its age at `read_at` if that is
/// longer. Returns 0 if no earlier sample is readable.
inline std::uint64_t estimate_sample_rate(const state::SensorStore& sensors, ByteView key,
                                          const state::Version& version, Timestamp read_at) {
  const std::optional<state::Version> previous = sensors.find_previous(key, version);
  if (!previous || previous->row.empty()) {
    return 0;
  }
  const WallTime stored_at = to_time(version.timestamp);
  return std::chrono::seconds(1000) / std::max({stored_at - to_time(previous->timestamp),
                                                to_time(read_at) - stored_at, Duration(1)});
}

}  // namespace firmdb::participant
