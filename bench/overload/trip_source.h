// The critical work beside an overload. A trip updates a row at each site, and is on time if an
// actuator at site 0 receives that change by the deadline. A reading fires every second one, and a
// client calls the others.
#pragma once

#include "bench/overload/arrival_thread.h"

namespace firmdb::bench {

class TripSource {
 public:
  static constexpr Duration kTimeout = std::chrono::milliseconds(100);

  struct Counts {
    std::uint64_t offered_count = 0;
    std::uint64_t on_time_count = 0;
    /// As in LoadCounters, of the calls.
    std::uint64_t late_count = 0;
  };

  /// Defines the trips' tables and rule. Throws std::runtime_error.
  TripSource(const std::filesystem::path& cluster_file, std::uint64_t seed);

  void start_trips();
  /// Waits for the deadlines of the trips since start_trips(), and counts those.
  Counts stop_trips();
  /// True if all sites have the same trips, and at least those that the actuator has received.
  bool verify_rows();

 private:
  using Clock = ArrivalThread::Clock;

  void submit_trip();
  void handle_change(std::uint64_t sequence, const Change& change);

  /// By trip id.
  std::vector<Clock::time_point> deadlines_;
  std::atomic<std::uint64_t> offered_count_ = 0;
  std::atomic<std::uint64_t> on_time_count_ = 0;
  std::atomic<std::uint64_t> late_count_ = 0;
  std::atomic<std::int64_t> received_count_ = 0;
  ArrivalThread thread_;
};

}  // namespace firmdb::bench
