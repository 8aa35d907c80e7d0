#include <fmt/format.h>

#include <algorithm>
#include <queue>

#include "bench/workload/generation.h"

namespace firmdb::bench {
namespace {

constexpr Duration kRearmDelay = std::chrono::milliseconds(50);
constexpr std::uint32_t kTopClassValueCount = 300;
constexpr double kMaxArrivalCount = 1e9;

/// The phases, preceded by the warm-up at the first phase's initial load.
std::vector<Phase> list_periods(const Workload& workload) {
  std::vector<Phase> periods = workload.phases;
  Phase warmup = periods.front();
  warmup.start = -workload.warmup;
  warmup.end = Duration{};
  warmup.end_rate_per_s = warmup.start_rate_per_s;
  periods.insert(periods.begin(), warmup);
  return periods;
}

/// Visits the arrivals of a Poisson process over `period` whose rate ramps linearly, by thinning.
template <typename Visitor>
void for_each_arrival(const Phase& period, double start_rate_per_s, double end_rate_per_s,
                      Random& random, Visitor visit) {
  const double peak_rate_per_s = std::max(start_rate_per_s, end_rate_per_s);
  const auto length_us = static_cast<double>((period.end - period.start).count());
  if (peak_rate_per_s * length_us / 1e6 > kMaxArrivalCount) {
    throw WorkloadError(fmt::format("the phase at {} ms has more than {} arrivals",
                                    period.start.count() / 1000, kMaxArrivalCount));
  }
  for (double elapsed_us = 0; peak_rate_per_s > 0;) {
    elapsed_us += random.draw_exponential() * 1e6 / peak_rate_per_s;
    if (elapsed_us >= length_us) {
      return;
    }
    const double rate_per_s = std::lerp(start_rate_per_s, end_rate_per_s, elapsed_us / length_us);
    if (random.draw_boolean(rate_per_s / peak_rate_per_s)) {
      visit(period.start + Duration(static_cast<std::int64_t>(elapsed_us)));
    }
  }
}

/// Each site's share of the events of `phase`.
std::vector<double> get_event_weights(const ClusterSpec& cluster, const Phase& phase) {
  std::vector<double> weights = cluster.site_weights;
  if (phase.hot_sites.empty() || phase.hot_sites.size() == weights.size()) {
    return weights;
  }
  double hot_weight = 0;
  for (const SiteId site : phase.hot_sites) {
    hot_weight += weights[site];
  }
  const double cold_weight = absl::c_accumulate(weights, 0.0) - hot_weight;
  for (SiteId site = 0; site < cluster.site_count; ++site) {
    weights[site] *= absl::c_linear_search(phase.hot_sites, site)
                         ? phase.hot_ratio / hot_weight
                         : (1 - phase.hot_ratio) / cold_weight;
  }
  return weights;
}

class EventGenerator {
 public:
  explicit EventGenerator(Trace& trace)
      : trace_(trace),
        workload_(trace.workload),
        random_(trace.seed, Stream::kEvents),
        idle_sensors_(trace.sites.size()) {
    for (const Rule& rule : trace.rules) {
      release_sensor(rule.readings.front());
    }
  }

  void add_events(const Phase& period) {
    const WeightedIndex sites(get_event_weights(workload_.cluster, period));
    const WeightedIndex classes(period.class_weights);
    const double mean_fanout =
        (workload_.triggers.fanout.min + workload_.triggers.fanout.max) / 2.0;
    for_each_arrival(period, period.start_rate_per_s / mean_fanout,
                     period.end_rate_per_s / mean_fanout, random_, [&](Duration t0) {
                       if (period.batch_interval > Duration{}) {
                         t0 -= (t0 - period.start) % period.batch_interval;
                       }
                       const SensorIndex sensor = take_idle_sensor(sites, t0);
                       add_event(t0, sensor, classes.draw_index(random_));
                     });
  }

 private:
  using BusySensor = std::pair<Duration, SensorIndex>;

  void release_sensor(SensorIndex sensor) {
    idle_sensors_[trace_.sensors[sensor].site].push_back(sensor);
  }

  /// Redraws from `sites` a few times, then among all sites that have an idle sensor.
  SiteId draw_idle_site(const WeightedIndex& sites, Duration t0) {
    constexpr int kMaxDrawCount = 64;
    for (int draw_count = 0; draw_count < kMaxDrawCount; ++draw_count) {
      if (const std::uint32_t site = sites.draw_index(random_); !idle_sensors_[site].empty()) {
        return static_cast<SiteId>(site);
      }
    }
    std::vector<double> weights = workload_.cluster.site_weights;
    for (std::size_t site = 0; site < weights.size(); ++site) {
      weights[site] = idle_sensors_[site].empty() ? 0 : weights[site];
    }
    const WeightedIndex idle_sites(weights);
    if (idle_sites.get_total_weight() == 0) {
      throw WorkloadError(fmt::format(
          "all {} firing sensors are busy at {} ms: raise sensors.count, or lower rate_per_s or "
          "triggers.hold_ms",
          trace_.rules.size(), t0.count() / 1000));
    }
    return static_cast<SiteId>(idle_sites.draw_index(random_));
  }

  SensorIndex take_idle_sensor(const WeightedIndex& sites, Duration t0) {
    for (; !busy_sensors_.empty() && busy_sensors_.top().first <= t0; busy_sensors_.pop()) {
      release_sensor(busy_sensors_.top().second);
    }
    std::vector<SensorIndex>& idle = idle_sensors_[draw_idle_site(sites, t0)];
    std::swap(idle[random_.draw_index(idle.size())], idle.back());
    const SensorIndex sensor = idle.back();
    idle.pop_back();
    return sensor;
  }

  void add_event(Duration t0, SensorIndex sensor, std::uint32_t class_index) {
    const std::uint32_t min_value = workload_.classes[class_index].min_value;
    const std::uint32_t value_count =
        class_index == 0 ? kTopClassValueCount
                         : workload_.classes[class_index - 1].min_value - min_value;
    const Event event{.t0 = t0,
                      .cleared_at = t0 + random_.draw_uniform(workload_.triggers.hold),
                      .first_instance = trace_.instance_count,
                      .sensor = sensor,
                      .rule = trace_.sensors[sensor].rule,
                      .value = min_value + random_.draw_index(value_count),
                      .class_index = static_cast<std::uint8_t>(class_index)};
    trace_.sensors[sensor].events.push_back(static_cast<EventIndex>(trace_.events.size()));
    trace_.events.push_back(event);
    trace_.instance_count += trace_.rules[event.rule].action_count;
    busy_sensors_.emplace(event.cleared_at + kRearmDelay, sensor);
  }

  Trace& trace_;
  const Workload& workload_;
  Random random_;
  /// Indexed by SiteId.
  std::vector<std::vector<SensorIndex>> idle_sensors_;
  std::priority_queue<BusySensor, std::vector<BusySensor>, std::greater<>> busy_sensors_;
};

void add_check_times(Trace& trace, SiteId site, const std::vector<Phase>& periods) {
  const std::vector<double>& weights = trace.workload.cluster.site_weights;
  const double base_rate_per_s =
      trace.workload.checks.rate_per_s * weights[site] / absl::c_accumulate(weights, 0.0);
  Random random(trace.seed, Stream::kCheckTimes, site);
  for (const Phase& period : periods) {
    const double rate_per_s = base_rate_per_s * period.check_rate_multiplier;
    for_each_arrival(period, rate_per_s, rate_per_s, random,
                     [&](Duration time) { trace.sites[site].check_times.push_back(time); });
  }
}

BackgroundTransaction draw_background(const Trace& trace, Duration start, SiteId origin,
                                      Random& random) {
  const BackgroundSpec& spec = trace.workload.background;
  const SiteList sites = draw_sites(trace, origin, spec.sites, random);
  KeyList keys = draw_keys(trace, sites, spec.keys_per_site, random, [&](SiteId site) {
    const bool is_hot = random.draw_boolean(spec.hot_key_ratio);
    return trace.sites[site].key_popularity.get_item(
        random.draw_index(is_hot ? spec.hot_keys : trace.workload.keys.per_site));
  });
  for (std::size_t index = 1; index < keys.size(); ++index) {
    std::swap(keys[index], keys[random.draw_index(index + 1)]);
  }
  return {.start = start,
          .think_time = random.draw_uniform(spec.think_time),
          .origin = origin,
          .is_abandoned = random.draw_boolean(spec.abandon_ratio),
          .keys = std::move(keys)};
}

}  // namespace

void generate_schedule(Trace& trace) {
  const Workload& workload = trace.workload;
  const std::vector<Phase> periods = list_periods(workload);
  EventGenerator events(trace);
  const WeightedIndex origins(workload.cluster.site_weights);
  Random random(trace.seed, Stream::kBackground);
  for (const Phase& period : periods) {
    events.add_events(period);
    const double rate_per_s = workload.background.rate_per_s;
    for_each_arrival(period, rate_per_s, rate_per_s, random, [&](Duration start) {
      const auto origin = static_cast<SiteId>(origins.draw_index(random));
      trace.background.push_back(draw_background(trace, start, origin, random));
    });
  }
  for (SiteId site = 0; site < workload.cluster.site_count; ++site) {
    add_check_times(trace, site, periods);
  }
}

}  // namespace firmdb::bench
