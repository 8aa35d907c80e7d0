// One thread's share of the load of a Scenario.
#pragma once

#include "bench/overload/arrival_thread.h"
#include "bench/overload/scenarios.h"

namespace firmdb::bench {

/// Totals of all sources. Thread-safe.
struct LoadCounters {
  std::atomic<std::uint64_t> offered_count = 0;
  /// The operations that succeeded within kLoadTimeout.
  std::atomic<std::uint64_t> success_count = 0;
  /// The transactions without a definite answer by their deadline + kAnswerGrace.
  std::atomic<std::uint64_t> late_count = 0;
  /// The latest start of an operation that overload has refused or delayed.
  std::atomic<ArrivalThread::Clock::time_point> last_failure_time;
};

class LoadSource {
 public:
  struct Share {
    std::uint32_t index = 0;
    std::uint32_t count = 1;
  };

  /// `scenario` and `counters` must outlive it. Throws std::runtime_error.
  LoadSource(const Scenario& scenario, const std::filesystem::path& cluster_file, Share share,
             std::uint64_t seed, LoadCounters& counters);

  /// `rate_per_s` is that of all sources.
  void set_rate(double rate_per_s);

 private:
  using Clock = ArrivalThread::Clock;

  void submit_transaction(Client& client);
  void publish_readings(Client& client);
  void record_decision(const Decision& decision, Clock::time_point start_time);
  void record_failure(Clock::time_point start_time);

  const Scenario& scenario_;
  Share share_;
  LoadCounters& counters_;
  Random random_;
  std::uint64_t arrival_count_ = 0;
  std::uint32_t sensor_index_ = 0;
  /// Of this source.
  std::atomic<std::uint32_t> sensor_count_ = 1;
  ArrivalThread thread_;
};

}  // namespace firmdb::bench
