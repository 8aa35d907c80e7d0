// The sensor feed of a trace. Samples are recomputed from the seed, so the feed takes no memory.
#pragma once

#include <functional>
#include <queue>
#include <vector>

#include "bench/workload/trace.h"

namespace firmdb::bench {

/// The value of the sample of `sensor` stamped `sampled_at`.
std::uint32_t get_sample_value(const Trace& trace, SensorIndex sensor, Duration sampled_at);

/// The feed continues after the last event for as long as any transaction may read it.
Duration get_feed_end(const Trace& trace);

/// The arrival of one copy of a sample at its site.
struct Delivery {
  Duration delivered_at{};
  Duration sampled_at{};
  SensorIndex sensor = 0;

  auto operator<=>(const Delivery&) const = default;
};

/// Appends, in no particular order, the deliveries of the samples of `sensor` that are stamped in
/// [begin, end), with drops, duplicates, reordering and feed stalls applied.
void list_deliveries(const Trace& trace, SensorIndex sensor, Duration begin, Duration end,
                     std::vector<Delivery>& deliveries);

/// Iterates over one site's deliveries in time order. Not thread-safe; `trace` must outlive it.
class FeedCursor {
 public:
  /// Unless `is_included` is empty, it selects among the sensors of `site`.
  FeedCursor(const Trace& trace, SiteId site,
             const std::function<bool(SensorIndex)>& is_included = nullptr);

  /// Does one step of the work of take_deliveries(`time`) in advance. Returns false if every sample
  /// up to `time` is already generated.
  bool generate_sample(Duration time);
  /// Appends the deliveries up to and including `time` that no earlier call returned.
  void take_deliveries(Duration time, std::vector<Delivery>& deliveries);
  /// Delivery time of the next reading that starts an event, or Duration::max().
  [[nodiscard]] Duration get_next_event_time() const;

 private:
  /// The sensors of a group share a period, so their samples repeat in one order.
  struct SampleCycle {
    /// Ordered by phase.
    std::vector<SensorIndex> sensors;
    /// The next sample: its sensor's index in `sensors`, its number and its time.
    std::size_t index = 0;
    std::int64_t number = 0;
    Duration sampled_at{};
  };
  template <typename T>
  using MinHeap = std::priority_queue<T, std::vector<T>, std::greater<>>;

  const Trace& trace_;
  Duration end_;
  /// One for each group with a sensor.
  std::vector<SampleCycle> cycles_;
  MinHeap<Delivery> in_transit_;
  /// The extra readings of all events, latest first.
  std::vector<Delivery> event_starts_;
  std::vector<Delivery> event_ends_;
};

}  // namespace firmdb::bench
