// The schedule of the variant wide-shed, whose transactions each update half of all keys.
#pragma once

#include "bench/record/site_record.h"

namespace firmdb::bench {

inline constexpr std::string_view kShedStatement = "UPDATE item SET shed = $1 WHERE stage <= 2";
/// From a shed's start: its deadline, and the time by which all its changes are due.
inline constexpr Duration kShedTimeout = std::chrono::milliseconds(150);

/// The `stage` column, from 1 to 4.
inline std::int64_t get_key_stage(std::uint32_t key_index) { return 1 + (key_index % 4); }
inline bool is_shed_key(std::uint32_t key_index) { return get_key_stage(key_index) <= 2; }

/// The number of keys that a shed changes at each site.
inline std::uint32_t count_shed_keys(const Workload& workload) {
  return (workload.keys.per_site / 4 * 2) + std::min(workload.keys.per_site % 4, 2U);
}

/// The start of each shed. Shed `index` has the number `index + 1`, and the sites take turns.
inline std::vector<Duration> list_shed_times(const Workload& workload) {
  constexpr Duration kInterval = std::chrono::milliseconds(250);
  std::vector<Duration> times;
  const Interval peak = find_peak(workload);
  for (Duration time = peak.begin; workload.keys.has_sheds && time < peak.end; time += kInterval) {
    times.push_back(time);
  }
  return times;
}

}  // namespace firmdb::bench
