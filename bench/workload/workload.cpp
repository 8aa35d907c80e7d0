#include "bench/workload/workload.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <cmath>

namespace firmdb::bench {

Duration ClassSpec::get_deadline(std::uint32_t quantile) const {
  const double fraction = static_cast<double>(quantile) / kQuantileScale;
  const auto width_us = static_cast<double>((max_deadline - min_deadline).count());
  const auto rise_us = static_cast<double>((mode_deadline - min_deadline).count());
  if (fraction * width_us < rise_us) {
    return min_deadline + Duration(std::llround(std::sqrt(fraction * width_us * rise_us)));
  }
  return max_deadline -
         Duration(std::llround(std::sqrt((1 - fraction) * width_us * (width_us - rise_us))));
}

bool Fault::has_site(SiteId site) const { return absl::c_linear_search(sites, site); }

bool Fault::has_directed_link(SiteId from, SiteId to) const {
  return from != to && has_site(from) && absl::c_linear_search(peers, to);
}

bool Fault::has_link(SiteId first, SiteId second) const {
  return has_directed_link(first, second) || has_directed_link(second, first);
}

std::size_t Workload::get_phase_index(Duration time) const {
  const auto next = std::ranges::upper_bound(phases, time, {}, &Phase::start);
  return next == phases.begin() ? 0 : static_cast<std::size_t>(next - phases.begin()) - 1;
}

Duration Workload::get_round_trip(SiteId first, SiteId second) const {
  const double round_trip_ms =
      first == second ? network.local_rtt_ms : network.rtt_ms[first][second];
  return Duration(std::llround(round_trip_ms * 1000));
}

void scale_storm(Workload& workload, double factor) {
  for (Phase& phase : workload.phases) {
    if (!phase.is_calm) {
      phase.start_rate_per_s *= factor;
      phase.end_rate_per_s *= factor;
    }
  }
}

}  // namespace firmdb::bench
