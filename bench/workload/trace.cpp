#include "bench/workload/trace.h"

#include <algorithm>

#include "bench/workload/generation.h"

namespace firmdb::bench {
namespace {

Duration get_deadline(const Trace& trace, const Event& event, std::uint32_t quantile,
                      std::uint8_t depth) {
  const Workload& workload = trace.workload;
  const Duration timeout = workload.classes[event.class_index].get_deadline(quantile) +
                           depth * workload.cascade.deadline_extension;
  return event.t0 + std::min(timeout, get_sensor_group(trace, event.sensor).ttl);
}

}  // namespace

void add_site(SiteList& sites, SiteId site) {
  if (!absl::c_linear_search(sites, site)) {
    sites.push_back(site);
  }
}

Trace generate_trace(const Workload& workload, std::uint64_t seed) {
  Trace trace{.workload = workload, .seed = seed};
  generate_sites(trace);
  generate_rules(trace);
  generate_schedule(trace);
  generate_initial_values(trace);
  return trace;
}

SensorList draw_check_readings(const Trace& trace, SiteId origin, std::size_t check_index) {
  Random random(trace.seed, Stream::kCheckReadings, origin, check_index);
  return draw_readings(trace, origin, kNoIndex, random);
}

Duration get_check_deadline(const Trace& trace, const Event& event) {
  return get_deadline(trace, event, trace.rules[event.rule].quantile, 0);
}

Duration get_action_deadline(const Trace& trace, const Event& event, const Action& action) {
  const Action* direct = &action;
  while (direct->parent != kNoIndex) {
    direct = &trace.actions[direct->parent];
  }
  return get_deadline(trace, event, direct->quantile, action.depth);
}

std::uint8_t get_action_class(const Trace& trace, const Event& event, const Action& action) {
  std::uint8_t class_index = event.class_index;
  for (const Action* current = &action; current->parent != kNoIndex && class_index > 0;
       current = &trace.actions[current->parent]) {
    class_index -= current->is_escalated ? 1 : 0;
  }
  return class_index;
}

EventIndex find_event(const Trace& trace, SensorIndex sensor, Duration sampled_at) {
  const std::vector<EventIndex>& events = trace.sensors[sensor].events;
  const auto next = std::ranges::upper_bound(
      events, sampled_at, {}, [&](EventIndex event) { return trace.events[event].t0; });
  const bool is_held = next != events.begin() && sampled_at < trace.events[next[-1]].cleared_at;
  return is_held ? next[-1] : kNoIndex;
}

std::vector<SiteId> get_replica_locations(const Trace& trace, SiteId site) {
  std::vector<SiteId> locations(trace.workload.cluster.replica_count, site);
  if (trace.workload.cluster.spans_sites) {
    std::copy_n(trace.sites[site].nearest_sites.begin(), locations.size() - 1,
                locations.begin() + 1);
  }
  return locations;
}

}  // namespace firmdb::bench
