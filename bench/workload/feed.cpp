#include "bench/workload/feed.h"

#include <algorithm>
#include <cmath>

namespace firmdb::bench {
namespace {

Duration get_sample_time(const Trace& trace, SensorIndex sensor, std::int64_t number) {
  const double offset_us =
      static_cast<double>(number) * 1e6 / get_sensor_group(trace, sensor).rate_hz;
  return trace.sensors[sensor].phase - trace.workload.warmup + Duration(std::llround(offset_us));
}

/// A stalled feed replays its queue oldest first, so a stall compresses the arrival times after
/// its start by `replay_multiplier` until they meet the undelayed ones.
Delivery make_delivery(const Trace& trace, SensorIndex sensor, Duration sampled_at,
                       Duration extra_delay = {}) {
  Duration time = sampled_at + trace.sensors[sensor].ingest_delay + extra_delay;
  for (const Fault& fault : trace.workload.faults) {
    if (fault.kind == FaultKind::kFeedStall && time >= fault.start &&
        fault.has_site(trace.sensors[sensor].site)) {
      const auto replay_time =
          std::chrono::duration_cast<Duration>((time - fault.start) / fault.replay_multiplier);
      time = std::max(time, fault.end + replay_time);
    }
  }
  return {.delivered_at = time, .sampled_at = sampled_at, .sensor = sensor};
}

Delivery make_event_start(const Trace& trace, const Event& event) {
  return make_delivery(trace, event.sensor, event.t0);
}

/// Visits the zero, one or two deliveries of a periodic sample.
template <typename Visitor>
void for_each_copy(const Trace& trace, SensorIndex sensor, Duration sampled_at, Visitor visit) {
  const FeedSpec& feed = trace.workload.feed;
  Random random(trace.seed, Stream::kFeedFaults, sensor, sampled_at.count());
  if (random.draw_boolean(feed.drop_ratio)) {
    return;
  }
  const bool is_reordered = random.draw_boolean(feed.reorder_ratio);
  visit(make_delivery(trace, sensor, sampled_at, is_reordered ? feed.reorder_delay : Duration{}));
  if (random.draw_boolean(feed.duplicate_ratio)) {
    visit(make_delivery(trace, sensor, sampled_at, feed.reorder_delay));
  }
}

}  // namespace

std::uint32_t get_sample_value(const Trace& trace, SensorIndex sensor, Duration sampled_at) {
  if (const EventIndex event = find_event(trace, sensor, sampled_at); event != kNoIndex) {
    return trace.events[event].value;
  }
  return Random(trace.seed, Stream::kSamples, sensor, sampled_at.count())
      .draw_uniform(kNormalValues);
}

Duration get_feed_end(const Trace& trace) {
  const CheckSpec& checks = trace.workload.checks;
  Duration timeout =
      (checks.deadline + kAnswerGrace + checks.retry_delay) * (checks.max_retries + 1);
  for (const ClassSpec& spec : trace.workload.classes) {
    timeout = std::max(timeout, spec.max_deadline);
  }
  return trace.workload.duration + timeout;
}

void list_deliveries(const Trace& trace, SensorIndex sensor, Duration begin, Duration end,
                     std::vector<Delivery>& deliveries) {
  const auto append = [&](const Delivery& delivery) {
    if (delivery.sampled_at >= begin && delivery.sampled_at < end) {
      deliveries.push_back(delivery);
    }
  };
  const std::chrono::duration<double> elapsed = begin - get_sample_time(trace, sensor, 0);
  auto number = static_cast<std::int64_t>(
      std::max(0.0, elapsed.count() * get_sensor_group(trace, sensor).rate_hz));
  for (; get_sample_time(trace, sensor, number) < end; ++number) {
    for_each_copy(trace, sensor, get_sample_time(trace, sensor, number), append);
  }
  const std::vector<EventIndex>& events = trace.sensors[sensor].events;
  auto event = std::ranges::lower_bound(
      events, begin, {}, [&](EventIndex index) { return trace.events[index].cleared_at; });
  for (; event != events.end() && trace.events[*event].t0 < end; ++event) {
    append(make_event_start(trace, trace.events[*event]));
    append(make_delivery(trace, sensor, trace.events[*event].cleared_at));
  }
}

FeedCursor::FeedCursor(const Trace& trace, SiteId site,
                       const std::function<bool(SensorIndex)>& is_included)
    : trace_(trace), end_(get_feed_end(trace)), cycles_(trace.workload.sensors.size()) {
  for (std::uint32_t offset = 0; offset < trace.sites[site].sensor_count; ++offset) {
    const SensorIndex sensor = trace.sites[site].first_sensor + offset;
    if (is_included && !is_included(sensor)) {
      continue;
    }
    cycles_[trace.sensors[sensor].group].sensors.push_back(sensor);
    for (const EventIndex event : trace.sensors[sensor].events) {
      event_starts_.push_back(make_event_start(trace, trace.events[event]));
      event_ends_.push_back(make_delivery(trace, sensor, trace.events[event].cleared_at));
    }
  }
  std::erase_if(cycles_, [](const SampleCycle& cycle) { return cycle.sensors.empty(); });
  for (SampleCycle& cycle : cycles_) {
    std::ranges::stable_sort(cycle.sensors, {},
                             [&](SensorIndex sensor) { return trace.sensors[sensor].phase; });
    cycle.sampled_at = get_sample_time(trace, cycle.sensors.front(), 0);
  }
  std::ranges::sort(event_starts_, std::greater{});
  std::ranges::sort(event_ends_, std::greater{});
}

bool FeedCursor::generate_sample(Duration time) {
  constexpr std::size_t kPrefetchDistance = 8;
  const auto cycle = std::ranges::min_element(cycles_, {}, &SampleCycle::sampled_at);
  if (cycle == cycles_.end() || cycle->sampled_at > time || cycle->sampled_at >= end_) {
    return false;
  }
  const std::vector<SensorIndex>& sensors = cycle->sensors;
  for_each_copy(trace_, sensors[cycle->index], cycle->sampled_at,
                [&](const Delivery& delivery) { in_transit_.push(delivery); });
  if (++cycle->index == sensors.size()) {
    cycle->index = 0;
    ++cycle->number;
  }
  __builtin_prefetch(
      &trace_.sensors[sensors[std::min(cycle->index + kPrefetchDistance, sensors.size() - 1)]]);
  cycle->sampled_at = get_sample_time(trace_, sensors[cycle->index], cycle->number);
  return true;
}

void FeedCursor::take_deliveries(Duration time, std::vector<Delivery>& deliveries) {
  while (generate_sample(time)) {
  }
  const auto first_index = static_cast<std::ptrdiff_t>(deliveries.size());
  for (; !in_transit_.empty() && in_transit_.top().delivered_at <= time; in_transit_.pop()) {
    deliveries.push_back(in_transit_.top());
  }
  for (std::vector<Delivery>* extras : {&event_starts_, &event_ends_}) {
    for (; !extras->empty() && extras->back().delivered_at <= time; extras->pop_back()) {
      deliveries.push_back(extras->back());
    }
  }
  std::sort(deliveries.begin() + first_index, deliveries.end());
}

Duration FeedCursor::get_next_event_time() const {
  return event_starts_.empty() ? Duration::max() : event_starts_.back().delivered_at;
}

}  // namespace firmdb::bench
