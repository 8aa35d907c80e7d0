#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "bench/workload/generation.h"

namespace firmdb::bench {
namespace {

/// Rounds cumulative shares, so that the counts of all sites sum to `total`.
std::uint32_t get_site_share(const std::vector<double>& weights, SiteId site, std::uint32_t total) {
  const auto get_boundary = [&](std::size_t site_count) {
    return std::llround(total *
                        std::accumulate(weights.begin(), weights.begin() + site_count, 0.0) /
                        absl::c_accumulate(weights, 0.0));
  };
  return static_cast<std::uint32_t>(get_boundary(site + 1) - get_boundary(site));
}

void add_sensors(Trace& trace, SiteId site, std::uint16_t group_index) {
  const SensorGroup& group = trace.workload.sensors[group_index];
  Random random(trace.seed, Stream::kSensors, site, group_index);
  const std::uint32_t count =
      get_site_share(trace.workload.cluster.site_weights, site, group.count);
  for (std::uint32_t index = 0; index < count; ++index) {
    const double phase_us = group.is_aligned ? 0 : random.draw_fraction() * 1e6 / group.rate_hz;
    trace.sensors.push_back({.site = site,
                             .group = group_index,
                             .phase = Duration(static_cast<std::int64_t>(phase_us)),
                             .ingest_delay = random.draw_uniform(group.ingest_delay)});
  }
}

}  // namespace

void generate_sites(Trace& trace) {
  const Workload& workload = trace.workload;
  for (SiteId site_id = 0; site_id < workload.cluster.site_count; ++site_id) {
    SiteTrace& site = trace.sites.emplace_back();
    site.nearest_sites =
        config::sort_sites_by_round_trip(workload.network.rtt_ms[site_id], site_id);
    site.first_sensor = static_cast<SensorIndex>(trace.sensors.size());
    for (std::size_t group = 0; group < workload.sensors.size(); ++group) {
      add_sensors(trace, site_id, static_cast<std::uint16_t>(group));
    }
    site.sensor_count = static_cast<std::uint32_t>(trace.sensors.size()) - site.first_sensor;
    if (site.sensor_count == 0) {
      throw WorkloadError(fmt::format(
          "site {} has no sensor for checks to read: raise its site_weights entry or sensors.count",
          site_id));
    }
    site.sensor_popularity = Popularity(site.sensor_count, workload.checks.zipf,
                                        Random(trace.seed, Stream::kSensorRanks, site_id));
    site.key_popularity = Popularity(workload.keys.per_site, workload.keys.zipf,
                                     Random(trace.seed, Stream::kKeyRanks, site_id));
  }
}

SiteList draw_sites(const Trace& trace, SiteId origin, Range<std::uint32_t> site_count,
                    Random& random) {
  const std::vector<SiteId>& pool = trace.sites[origin].nearest_sites;
  const std::uint32_t pool_size = trace.workload.actions.neighbors;
  SiteList sites{origin};
  for (const std::uint32_t count = random.draw_uniform(site_count); sites.size() < count;) {
    sites.push_back(pool[draw_distinct_item(
        pool_size, [&] { return random.draw_index(pool_size); },
        [&](std::uint32_t index) { return absl::c_linear_search(sites, pool[index]); })]);
  }
  return sites;
}

SensorList draw_readings(const Trace& trace, SiteId origin, SensorIndex firing_sensor,
                         Random& random) {
  const SiteList sites = draw_sites(trace, origin, trace.workload.checks.sites, random);
  SensorList readings;
  if (firing_sensor != kNoIndex) {
    readings.push_back(firing_sensor);
  }
  const std::uint32_t count = random.draw_uniform(trace.workload.checks.readings);
  while (readings.size() < count) {
    const SiteTrace& site = trace.sites[sites[readings.size() % sites.size()]];
    const std::uint32_t offset = draw_distinct_item(
        site.sensor_count, [&] { return site.sensor_popularity.draw_item(random); },
        [&](std::uint32_t item) {
          return absl::c_linear_search(readings, site.first_sensor + item);
        });
    readings.push_back(site.first_sensor + offset);
  }
  return readings;
}

}  // namespace firmdb::bench
