// Bounds a site's open transactions while finishing work is slow. Priority cannot protect critical
// work from that delay, because votes, decisions and log writes of all criticalities share one
// path.
#pragma once

#include <array>

#include "base/cpu_pressure.h"
#include "sched/run_queue.h"

namespace firmdb::sched {

class ConcurrencyLimit {
 public:
  /// How a transaction is counted.
  struct Ticket {
    Criticality criticality = 0;
    /// A rule's transaction also counts for the children that it is expected to start.
    bool is_rule_root = false;
  };

  void add_transaction(Ticket ticket) { ++get_count(ticket); }
  void remove_transaction(Ticket ticket) { --get_count(ticket); }
  void add_fan_out_sample(std::size_t child_count) {
    mean_fan_out_ += (static_cast<double>(child_count) - mean_fan_out_) / 32;
  }

  [[nodiscard]] bool expects_children() const { return mean_fan_out_ > 0.5; }
  /// `delay` is the time that a ballot took beyond the network's round trip.
  void add_delay_sample(Duration delay);
  /// A transaction of the top class ran out of time. On contended CPUs, that lowers the limit.
  void record_top_miss() { has_top_miss_ = true; }

  /// A criticality is admitted while fewer transactions than the limit are open at or above it.
  /// The limit follows the samples; the counts are the present ones.
  Admission update_admission(MonotonicTime now, CpuPressure pressure = CpuPressure::kNone);

 private:
  static constexpr std::size_t kMinLimit = 128;
  static constexpr std::size_t kMaxLimit = 32'768;

  void adjust_limits(CpuPressure pressure);
  void update_base_delay();
  [[nodiscard]] bool is_window_slow(Duration max_extra_delay) const;
  std::size_t& get_count(Ticket ticket) {
    return (ticket.is_rule_root ? root_counts_ : open_counts_)[ticket.criticality];
  }
  [[nodiscard]] std::size_t get_weight(Criticality criticality) const {
    return open_counts_[criticality] +
           static_cast<std::size_t>(static_cast<double>(root_counts_[criticality]) *
                                    (1 + mean_fan_out_));
  }

  std::array<std::size_t, kMaxCriticality + 1> open_counts_{};
  std::array<std::size_t, kMaxCriticality + 1> root_counts_{};
  double mean_fan_out_ = 0;
  std::size_t limit_ = kMaxLimit;
  /// Applies to the top class, which only contended CPUs limit.
  std::size_t top_limit_ = kMaxLimit;
  MonotonicTime shedding_until_;
  MonotonicTime window_end_;
  Duration window_delay_{};
  int window_sample_count_ = 0;
  int slow_window_count_ = 0;
  bool has_top_miss_ = false;
  /// A running mean over the windows that had samples.
  Duration smoothed_delay_{};
  int smoothed_window_count_ = 0;
  /// The delay without congestion: a minimum of `smoothed_delay_` that rises slowly.
  std::optional<Duration> base_delay_;
};

}  // namespace firmdb::sched
