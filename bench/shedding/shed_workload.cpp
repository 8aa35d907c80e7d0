#include "bench/shedding/shed_workload.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "bench/workload/random.h"

namespace firmdb::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFiringTimeout = 300ms;
constexpr Duration kMinValidity = 500ms;

// A breaker counts as open for the firing after the one that has opened it.
constexpr std::string_view kDefinitions = R"(
CREATE TABLE feeder_load (
  site integer, id integer, load_kw bigint, sampled_at timestamptz, PRIMARY KEY (site, id)
) WITH (site_column = site, time_column = sampled_at, valid_for = '{validity_ms}ms');
CREATE TABLE shed_request (
  site integer, firing integer, limit_kw bigint, sampled_at timestamptz, PRIMARY KEY (site, firing)
) WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE breaker (
  site integer, id integer, cost bigint NOT NULL, opened_by bigint NOT NULL, PRIMARY KEY (site, id)
) WITH (site_column = site);
CREATE TABLE tariff (site integer, id integer, cost bigint NOT NULL, PRIMARY KEY (site, id))
  WITH (site_column = site);

CREATE PROCEDURE shed_cheapest(p_firing integer, p_limit_kw bigint) LANGUAGE plpgsql AS $$
DECLARE excess_kw bigint; feeder record;
BEGIN
  SELECT sum(load_kw) - p_limit_kw INTO excess_kw FROM feeder_load;
  FOR feeder IN SELECT l.site, l.id, l.load_kw FROM {candidates} c
                JOIN feeder_load l ON l.site = c.site AND l.id = c.id {filter} ORDER BY c.cost LOOP
    EXIT WHEN excess_kw <= 0;
    UPDATE breaker SET opened_by = p_firing WHERE site = feeder.site AND id = feeder.id;
    excess_kw := excess_kw - feeder.load_kw;
  END LOOP;
END $$;

CREATE RULE shed AS ON UPDATE TO shed_request WHERE NEW.limit_kw > 0
DO ALSO SELECT trigger_transaction(shed_cheapest(NEW.firing, NEW.limit_kw),
  criticality => 15, deadline => '{timeout_ms}ms', repeat => 'once');
)";

Duration to_period(double rate_hz) { return std::chrono::duration_cast<Duration>(1s / rate_hz); }

/// Returns true if `time` is due, and then advances it past `now`.
bool try_advance(WallTime& time, double rate_hz, WallTime now) {
  if (time > now) {
    return false;
  }
  const Duration period = to_period(rate_hz);
  time += period * (((now - time) / period) + 1);
  return true;
}

}  // namespace

NetworkModel make_shed_network() {
  return {.rtt_ms = {{0, 9.8, 15}, {9.8, 0, 7.2}, {15, 7.2, 0}},
          .local_rtt_ms = 0.2,
          .jitter_mean_ms = 0.2,
          .jitter_max_ms = 2,
          .loss_ratio = 0.0001};
}

std::string make_shed_definitions(const ShedOptions& options) {
  using namespace fmt::literals;
  return fmt::format(
      kDefinitions,
      "validity_ms"_a = std::max(kMinValidity, 3 * to_period(options.sensor_hz)) / 1ms,
      "candidates"_a = options.has_blind_writes ? "tariff" : "breaker",
      "filter"_a = options.has_blind_writes ? "" : "WHERE c.opened_by <> p_firing - 1",
      "timeout_ms"_a = kFiringTimeout / 1ms);
}

std::vector<std::string> list_shed_inserts() {
  std::vector<std::string> rows;
  rows.reserve(kFeederCount);
  for (std::int64_t feeder = 0; feeder < kFeederCount; ++feeder) {
    rows.push_back(fmt::format("{}, {}, {}", feeder / kFeedersPerSite, feeder % kFeedersPerSite,
                               get_feeder_cost(feeder)));
  }
  return {fmt::format("INSERT INTO tariff VALUES ({})", fmt::join(rows, "), (")),
          fmt::format("INSERT INTO breaker VALUES ({}, -1)", fmt::join(rows, ", -1), ("))};
}

// The factor has no divisor in common with kFeederCount.
std::int64_t get_feeder_cost(std::int64_t feeder) { return feeder * 37 % kFeederCount; }

std::int64_t compute_load_kw(const ShedOptions& options, std::int64_t feeder, WallTime sampled_at) {
  return Random(options.seed, Stream::kSamples, feeder, sampled_at.time_since_epoch().count())
      .draw_uniform(Range<std::uint32_t>{50, 150});
}

Row make_load_row(const ShedOptions& options, std::int64_t feeder, WallTime sampled_at) {
  return {feeder / kFeedersPerSite, feeder % kFeedersPerSite,
          compute_load_kw(options, feeder, sampled_at), sampled_at};
}

ShedSchedule::ShedSchedule(const ShedOptions& options, WallTime start_time) : options_(options) {
  Random random(options.seed, Stream::kSensors);
  const auto draw_time = [&](WallTime time, double rate_hz) {
    return time + random.draw_uniform(Range<Duration>{{}, to_period(rate_hz)});
  };
  std::ranges::generate(sample_times_, [&] { return draw_time(start_time, options.sensor_hz); });
  // By then every sensor has reported twice.
  const WallTime ready_at = start_time + (2 * to_period(options.sensor_hz)) + 100ms;
  std::ranges::generate(check_times_, [&] { return draw_time(ready_at, options.check_hz); });
  firing_time_ = ready_at + 100ms;
}

std::array<ShedActions, kShedSiteCount> ShedSchedule::take_actions(WallTime now) {
  std::array<ShedActions, kShedSiteCount> actions;
  for (std::int64_t feeder = 0; feeder < kFeederCount; ++feeder) {
    if (try_advance(sample_times_.at(feeder), options_.sensor_hz, now)) {
      actions.at(feeder / kFeedersPerSite).loads.push_back(make_load_row(options_, feeder, now));
    }
  }
  for (SiteId site = 0; site < kShedSiteCount; ++site) {
    actions.at(site).runs_check = try_advance(check_times_.at(site), options_.check_hz, now);
  }
  if (firing_count_ < options_.firing_count && firing_time_ <= now) {
    Random random(options_.seed, Stream::kEvents, ++firing_count_);
    const std::int64_t site = random.draw_index(kShedSiteCount);
    actions.at(site).requests.push_back({site, firing_count_, kLimitKw, now});
    // The variation makes a firing meet the samples and the checks in every phase.
    const Duration period = to_period(options_.firing_hz);
    firing_time_ += random.draw_uniform(Range<Duration>{period * 9 / 10, period * 11 / 10});
    if (firing_count_ == options_.firing_count) {
      end_time_ = now + kFiringTimeout + (5 * kAnswerGrace);
    }
  }
  return actions;
}

}  // namespace firmdb::bench
