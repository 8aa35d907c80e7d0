// The workload of the shedding benchmark (docs/benchmark.md): a rule reads 60 feeder loads at three
// sites, and opens the cheapest breakers that cover the excess. It does no I/O.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/network_model.h"
#include "firmdb/client_types.h"

namespace firmdb::bench {

inline constexpr SiteId kShedSiteCount = 3;
inline constexpr std::int64_t kFeedersPerSite = 20;
/// A feeder's index is its site times kFeedersPerSite, plus its id.
inline constexpr std::int64_t kFeederCount = kShedSiteCount * kFeedersPerSite;
/// The loads exceed it by that of about ten feeders.
inline constexpr std::int64_t kLimitKw = 5000;
inline constexpr TransactionOptions kCheckOptions{.timeout = std::chrono::milliseconds(200),
                                                  .criticality = kMaxCriticality};
/// Returns a row for each feeder, by index.
inline constexpr const char* kCheckQuery =
    "SELECT opened_by, (SELECT sum(load_kw) FROM feeder_load) FROM breaker ORDER BY site, id";

struct ShedOptions {
  /// Each sensor has its own phase.
  double sensor_hz = 60;
  /// Of the checks of each site, which read all breakers and loads.
  double check_hz = 60;
  std::uint32_t firing_count = 1000;
  double firing_hz = 10;
  /// The procedure reads no breaker, so it cannot skip those that the previous firing has opened.
  bool has_blind_writes = false;
  std::uint64_t seed = 1;
};

/// That of the storm, between three of its corner sites.
NetworkModel make_shed_network();
std::string make_shed_definitions(const ShedOptions& options);
std::vector<std::string> list_shed_inserts();

/// Distinct for all feeders.
std::int64_t get_feeder_cost(std::int64_t feeder);
std::int64_t compute_load_kw(const ShedOptions& options, std::int64_t feeder, WallTime sampled_at);
/// Returns a row of the table `feeder_load`.
Row make_load_row(const ShedOptions& options, std::int64_t feeder, WallTime sampled_at);

/// What the client of one site does at one time.
struct ShedActions {
  /// Of the tables `feeder_load` and `shed_request`.
  std::vector<Row> loads;
  std::vector<Row> requests;
  bool runs_check = false;
};

class ShedSchedule {
 public:
  ShedSchedule(const ShedOptions& options, WallTime start_time);

  /// Returns the actions that are due, by site. `now` must increase.
  std::array<ShedActions, kShedSiteCount> take_actions(WallTime now);
  /// The last firing's deadline has passed.
  [[nodiscard]] bool is_finished(WallTime now) const { return now >= end_time_; }

 private:
  ShedOptions options_;
  /// When each sensor, check and firing is due next.
  std::array<WallTime, kFeederCount> sample_times_;
  std::array<WallTime, kShedSiteCount> check_times_;
  WallTime firing_time_;
  std::int64_t firing_count_ = 0;
  WallTime end_time_ = WallTime::max();
};

}  // namespace firmdb::bench
