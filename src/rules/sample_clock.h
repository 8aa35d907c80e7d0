// Decides which clock a sample's time column follows while this site's clock is provably behind:
// docs/clocks.md#a-site-whose-clock-is-behind.
#pragma once

#include "protocol/client_messages.h"
#include "site/node_context.h"

namespace firmdb::rules {

class SampleClock {
 public:
  struct SampleTime {
    /// The value of the time column.
    WallTime stamp;
    WallTime steady_time;
  };

  explicit SampleClock(const site::NodeContext& node) : node_(node) {}

  /// Returns how far site time is behind the clock of the publisher of `request`, if a second
  /// witness confirms that, and otherwise 0. `step_offset` converts its times to steady time.
  [[nodiscard]] Duration measure_lag(const program::Table& table, const protocol::Publish& request,
                                     Duration step_offset) const {
    const Duration min_lag = get_tolerance() + std::chrono::milliseconds(10);
    // The request's delay only reduces this.
    const Duration publisher_lead =
        std::clamp(request.published_at, WallTime(), WallTime(Duration::max() / 4)) + step_offset -
        node_.get_steady_time();
    if (publisher_lead <= min_lag / 2) [[likely]] {
      return {};
    }
    // Neighbors that have stepped too show that the step was a correction.
    const Duration lead = node_.neighbor_clocks.measure_lead(node_.now, get_recent_step(table));
    const Duration lag = lead - (node_.steps.get_offset() - step_offset);
    const bool is_confirmed = lag > min_lag && publisher_lead > lag / 2 &&
                              publisher_lead < lag + std::min(lag / 2, kMaxDisagreement);
    return is_confirmed ? lag : Duration();
  }

  /// Requires a `lag` above 0. `sample` is converted by the site's clock, and `previous` is its
  /// sensor's latest one.
  bool follows_site_clock(const program::Table& table, const SampleTime& sample,
                          const std::optional<SampleTime>& previous, Duration lag) {
    const WallTime now = node_.get_steady_time();
    if (sample.steady_time > now + get_tolerance()) {
      return false;
    }
    // If only the site's earlier clock confirms the publisher's, the step may be a correction that
    // the publisher has missed. That is likelier by now than a sample which is late by just `lag`.
    if (now > node_.steps.get_last_step_time() + kMaxSensorDelay &&
        !node_.neighbor_clocks.has_recent_report(node_.now.monotonic)) {
      return true;
    }
    if (previous && previous->steady_time > now - (2 * table.valid_for)) {
      const Duration offset_change =
          (sample.steady_time - sample.stamp) - (previous->steady_time - previous->stamp);
      const bool has_stepped = sample.stamp < previous->stamp && previous->stamp > node_.now.wall &&
                               now < node_.steps.get_last_step_time() + kMaxSensorDelay;
      if (offset_change < lag / 2 || has_stepped) {
        followed_until_ = node_.now.monotonic + kMaxSensorDelay;
      }
    }
    return node_.now.monotonic < followed_until_;
  }

 private:
  /// Between the publisher's clock and the second witness.
  static constexpr Duration kMaxDisagreement = std::chrono::milliseconds(100);
  /// A sensor with the site's time source steps within this time of the site.
  static constexpr Duration kMaxSensorDelay = std::chrono::seconds(5);

  [[nodiscard]] Duration get_tolerance() const { return 2 * node_.options.max_clock_error; }

  /// The last backward step, while a sample from before it can look fresh. A sole site has no
  /// better witness afterwards.
  [[nodiscard]] Duration get_recent_step(const program::Table& table) const {
    const Duration step = node_.steps.get_last_backward_step();
    const bool is_recent =
        node_.get_steady_time() < node_.steps.get_last_step_time() + step + table.valid_for;
    return is_recent || node_.get_site_count() == 1 ? step : Duration();
  }

  const site::NodeContext& node_;
  /// Until then, some sensor's successive samples have shown that it shares the site's clock.
  MonotonicTime followed_until_ = MonotonicTime::min();
};

}  // namespace firmdb::rules
