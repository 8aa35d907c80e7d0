// The steps of generate_trace(), each of which needs the results of the ones before it.
#pragma once

#include <absl/algorithm/container.h>

#include "bench/workload/trace.h"

namespace firmdb::bench {

/// Fills `sites` (except check_times) and `sensors`.
void generate_sites(Trace& trace);
/// Fills `rules` and `actions`.
void generate_rules(Trace& trace);
/// Fills `events`, `background` and the check times.
void generate_schedule(Trace& trace);
/// Fills `initial_used`.
void generate_initial_values(Trace& trace);

/// Returns `origin` followed by distinct sites among its `actions.neighbors` nearest.
SiteList draw_sites(const Trace& trace, SiteId origin, Range<std::uint32_t> site_count,
                    Random& random);

/// Draws a check's readings. `firing_sensor` becomes the first unless it is kNoIndex.
SensorList draw_readings(const Trace& trace, SiteId origin, SensorIndex firing_sensor,
                         Random& random);

/// Returns an item from `draw_item` for which `is_taken` is false. A steep distribution may keep
/// returning taken items, so after a bounded number of draws the next free index is used. Returns a
/// taken item only if all of [0, item_count) are.
template <typename Draw, typename Predicate>
std::uint32_t draw_distinct_item(std::uint32_t item_count, Draw draw_item, Predicate is_taken) {
  constexpr int kMaxDrawCount = 32;
  std::uint32_t item = draw_item();
  for (int draw_count = 1; draw_count < kMaxDrawCount && is_taken(item); ++draw_count) {
    item = draw_item();
  }
  for (std::uint32_t step = 0; step < item_count && is_taken(item); ++step) {
    item = (item + 1) % item_count;
  }
  return item;
}

/// Draws `keys_per_site` distinct keys at each of `sites`, with `draw_key(site)`.
template <typename Draw>
KeyList draw_keys(const Trace& trace, const SiteList& sites, Range<std::uint32_t> keys_per_site,
                  Random& random, Draw draw_key) {
  KeyList keys;
  for (const SiteId site : sites) {
    for (std::uint32_t remaining = random.draw_uniform(keys_per_site); remaining > 0; --remaining) {
      const std::uint32_t index = draw_distinct_item(
          trace.workload.keys.per_site, [&] { return draw_key(site); },
          [&](std::uint32_t item) { return absl::c_linear_search(keys, KeyId{site, item}); });
      keys.push_back({site, index});
    }
  }
  return keys;
}

}  // namespace firmdb::bench
