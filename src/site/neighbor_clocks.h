// The site times that the neighbors' leaders have reported, as witnesses of this site's clock.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "site/step_tracker.h"

namespace firmdb::site {

class NeighborClocks {
 public:
  /// `site_time` is the estimated time of `shard` at `now`.
  void observe_time(ShardId shard, WallTime site_time, MonotonicTime now) {
    Report& report = reports_[get_site(shard)];
    report.site_time = site_time;
    report.received_at = now;
  }
  void observe_step(ShardId shard, const std::optional<ForwardStep>& step) {
    reports_[get_site(shard)].step = step;
  }

  /// How far most of the recently heard neighbors are ahead of this site at least. With fewer than
  /// two, this site's clock before its `backward_step` is a witness too, unless the neighbors' last
  /// reports have shown that step to be a correction.
  [[nodiscard]] Duration measure_lead(Instant now, Duration backward_step) const {
    const auto get_lead = [](const Report&, Duration lead) { return lead; };
    if (!reports_.empty()) {
      backward_step = std::clamp(find_lower_median(now, backward_step, get_lead, Duration::max()),
                                 Duration(), backward_step);
    }
    return find_lower_median(now, backward_step, get_lead);
  }
  /// The present time of `shard`, if it has recently been heard.
  [[nodiscard]] std::optional<WallTime> estimate_time(ShardId shard, MonotonicTime now) const {
    const auto report = reports_.find(get_site(shard));
    if (report == reports_.end() || now - report->second.received_at >= kReportLifetime) {
      return std::nullopt;
    }
    return report->second.site_time + (now - report->second.received_at);
  }
  [[nodiscard]] bool has_recent_report(MonotonicTime now) const {
    return std::ranges::any_of(reports_, [&](const auto& entry) {
      return now - entry.second.received_at < kReportLifetime;
    });
  }
  /// How far they show that this site's clock has stepped forward since it read `since`, if it
  /// agreed with theirs then.
  [[nodiscard]] Duration measure_unseen_step(Instant now, WallTime since) const {
    return find_lower_median(now, Duration(), [since](const Report& report, Duration lead) {
      return (report.step && report.step->stepped_at >= since ? report.step->size : Duration()) -
             lead;
    });
  }

 private:
  static constexpr Duration kReportLifetime = std::chrono::seconds(1);

  struct Report {
    WallTime site_time;
    MonotonicTime received_at;
    std::optional<ForwardStep> step;
  };

  template <typename Function>
  [[nodiscard]] Duration find_lower_median(Instant now, Duration own_value, Function get_value,
                                           Duration max_age = kReportLifetime) const {
    absl::InlinedVector<Duration, 16> values;
    for (const auto& [site, report] : reports_) {
      if (const Duration age = now.monotonic - report.received_at; age < max_age) {
        values.push_back(get_value(report, report.site_time + age - now.wall));
      }
    }
    // One neighbor's clock is as likely to be wrong as this site's.
    if (values.size() < 2) {
      values.push_back(own_value);
    }
    std::ranges::sort(values);
    return values[(values.size() - 1) / 2];
  }

  /// A site with several shards is only one witness.
  absl::btree_map<SiteId, Report> reports_;
};

}  // namespace firmdb::site
