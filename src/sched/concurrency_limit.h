// Bounds a site's open transactions while finishing work is slow. Priority cannot protect critical
// work from that delay, because votes, decisions and log writes of all criticalities share one
// path.
#pragma once

#include <array>

#include "sched/run_queue.h"

namespace firmdb::sched {

class ConcurrencyLimit {
 public:
  void add_transaction(Criticality criticality) { ++open_counts_[criticality]; }
  void remove_transaction(Criticality criticality) { --open_counts_[criticality]; }

  /// `delay` is the time that a ballot took beyond the network's round trip.
  void add_delay_sample(Duration delay);

  /// A criticality is admitted while fewer transactions than the limit are open at or above it.
  /// The limit follows the samples; the counts are the present ones.
  AdmissionLevel update_admission_level(MonotonicTime now);

 private:
  static constexpr std::size_t kMinLimit = 128;
  static constexpr std::size_t kMaxLimit = 32'768;

  void adjust_limit();

  std::array<std::size_t, kMaxCriticality + 1> open_counts_{};
  std::size_t limit_ = kMaxLimit;
  MonotonicTime window_end_;
  Duration window_delay_{};
  int window_sample_count_ = 0;
  int slow_window_count_ = 0;
  /// The delay without congestion: a minimum that rises slowly.
  std::optional<Duration> base_delay_;
};

}  // namespace firmdb::sched
