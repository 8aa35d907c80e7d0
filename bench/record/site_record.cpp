#include "bench/record/site_record.h"

#include <algorithm>

namespace firmdb::bench {
namespace {

/// Bounds the memory set aside for retries, of which a healthy run has none.
constexpr std::uint32_t kMaxAllocatedRetries = 3;

template <typename T>
void allocate_list(std::vector<T>& list, std::size_t expected_count, std::size_t spare_count = 0) {
  list.reserve(expected_count + spare_count);
  list.resize(expected_count);
  list.clear();
}

}  // namespace

SiteRecord allocate_record(const Trace& trace, SiteId site) {
  constexpr std::size_t kProbeChangeCount = 1'000'000;
  std::size_t event_count = 0;
  std::size_t action_count = 0;
  std::size_t change_count = trace.workload.keys.per_site;
  for (const Sensor& sensor : trace.sensors) {
    event_count += sensor.site == site ? sensor.events.size() : 0;
  }
  for (const Action& action : trace.actions) {
    const std::size_t count =
        trace.sensors[trace.rules[action.rule].readings.front()].events.size();
    action_count += action.origin == site ? count : 0;
    change_count += count * std::ranges::count(action.keys, site, &KeyId::site);
  }
  for (const BackgroundTransaction& transaction : trace.background) {
    change_count += std::ranges::count(transaction.keys, site, &KeyId::site);
  }
  const CheckSpec& checks = trace.workload.checks;
  const std::size_t check_count = trace.sites[site].check_times.size();
  const std::size_t reading_count =
      (check_count + event_count) * (checks.readings.min + checks.readings.max) / 2;
  SiteRecord record{.site = site};
  allocate_list(record.firing_checks, event_count);
  allocate_list(record.actions, action_count);
  allocate_list(record.changes, change_count, kProbeChangeCount);
  allocate_list(record.checks,
                check_count * (1 + std::min(checks.max_retries, kMaxAllocatedRetries)));
  allocate_list(record.readings, reading_count, reading_count);
  return record;
}

StageTimes to_stage_times(const Timeline& timeline, WallTime event_time) {
  const auto to_microseconds = [](Duration time) {
    return static_cast<std::int32_t>(time.count());
  };
  return {to_microseconds(timeline.started_at - event_time), to_microseconds(timeline.executed),
          to_microseconds(timeline.voted), to_microseconds(timeline.proposed)};
}

Interval find_peak(const Workload& workload) {
  const Phase peak = std::ranges::max(workload.phases, {}, [](const Phase& phase) {
    return (phase.start_rate_per_s + phase.end_rate_per_s) * (phase.end - phase.start);
  });
  const auto round_down = [](Duration time) { return time / kSampleInterval * kSampleInterval; };
  return {round_down(peak.start),
          round_down(std::min(peak.end + kSampleInterval - Duration(1), workload.duration))};
}

std::optional<double> find_metric(const NodeStatus& status, std::string_view name) {
  const auto metric = std::ranges::find(status.metrics, name, &NodeStatus::Metric::name);
  return metric == status.metrics.end() ? std::nullopt : std::optional(metric->value);
}

}  // namespace firmdb::bench
