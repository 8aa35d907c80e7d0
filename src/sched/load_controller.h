// Turns measured queue, log and ballot delays into a LoadPolicy: journal/load-policy.md. Priority
// cannot protect critical work from the last two, because votes, decisions and log writes of all
// criticalities share one path. So while they are long, it bounds the site's open transactions.
#pragma once

#include <array>

#include "sched/run_queue.h"

namespace firmdb::sched {

class LoadController {
 public:
  /// How a transaction is counted.
  struct Ticket {
    Criticality criticality = 0;
    /// A rule's transaction also counts for the children that it is expected to start.
    bool is_rule_root = false;
  };

  /// What the leader observes outside this class.
  struct Observation {
    Admission queue;
    Criticality top_criticality = 0;
    /// The highest criticality of a held firing.
    AdmissionLevel held_level = 0;
    /// The highest level that another site has announced.
    AdmissionLevel contact_level = 0;
    /// See Network::get_cpu_shortage().
    double cpu_shortage = 0;
    /// See RunQueue::get_recent_criticality().
    Criticality recent_criticality = top_criticality;
  };

  /// With `shares_cpus`, the leaders of other sites compete for this one's CPUs.
  explicit LoadController(bool shares_cpus = false) : shares_cpus_(shares_cpus) {}

  void add_transaction(Ticket ticket) {
    ++get_count(ticket);
    ++start_counts_[ticket.criticality];
  }
  void remove_transaction(Ticket ticket) { --get_count(ticket); }
  void add_fan_out_sample(std::size_t child_count) {
    mean_fan_out_ += (static_cast<double>(child_count) - mean_fan_out_) / 32;
  }
  [[nodiscard]] bool expects_children() const { return mean_fan_out_ > 0.5; }

  /// `delay` is the time that a decision took beyond the network's round trip. Recurring
  /// stalls, which shedding cannot shorten, may explain `stall_time` of it.
  void add_delay_sample(Duration delay, Duration stall_time = {});
  /// Less critical work then stays shed until the next refusal is due.
  void record_refused_firing(Criticality criticality, MonotonicTime now) {
    refused_level_.update_level(criticality, now);
  }

  LoadPolicy update_policy(MonotonicTime now, const Observation& observation);

 private:
  static constexpr std::size_t kMinLimit = 128;
  static constexpr std::size_t kMaxLimit = 32'768;
  static constexpr Duration kHoldTime = std::chrono::milliseconds(100);

  [[nodiscard]] bool is_slow_delay(Duration delay) const;
  void end_window();
  void update_base_delay();
  void limit_by_cpu_shortage(double shortage);
  /// A criticality is admitted while fewer transactions than the limit are open at or above it.
  /// Against the lower classes, those of the top class count `top_weight` times, up to as many as
  /// have started recently.
  [[nodiscard]] Admission limit_open_transactions(Criticality top_criticality,
                                                  std::size_t top_weight) const;
  [[nodiscard]] std::size_t count_open_transactions(Criticality min_criticality) const;
  std::size_t& get_count(Ticket ticket) {
    return (ticket.is_rule_root ? root_counts_ : open_counts_)[ticket.criticality];
  }
  [[nodiscard]] std::size_t get_weight(Criticality criticality) const {
    const auto root_count = static_cast<std::int64_t>(root_counts_[criticality]);
    return open_counts_[criticality] +
           (root_count == 0
                ? 0
                : static_cast<std::int64_t>(static_cast<double>(root_count) * (1 + mean_fan_out_)));
  }

  bool shares_cpus_;
  std::array<std::size_t, kMaxCriticality + 1> open_counts_{};
  std::array<std::size_t, kMaxCriticality + 1> root_counts_{};
  /// By criticality, the transactions that started in the present and the previous start window.
  std::array<std::size_t, kMaxCriticality + 1> start_counts_{};
  std::array<std::size_t, kMaxCriticality + 1> previous_start_counts_{};
  MonotonicTime start_window_end_;
  double mean_fan_out_ = 0;
  std::size_t limit_ = kMaxLimit;
  PeakLevel refused_level_{kHoldTime};
  PeakLevel shedding_level_{kHoldTime};
  PeakLevel peak_admission_level_{std::chrono::seconds(1)};

  MonotonicTime window_end_;
  Duration window_delay_{};
  int window_sample_count_ = 0;
  int fast_sample_count_ = 0;
  int slow_window_count_ = 0;
  /// A running mean over the windows that had samples.
  Duration smoothed_delay_{};
  int smoothed_window_count_ = 0;
  /// The delay without congestion: a minimum of `smoothed_delay_` that rises slowly.
  std::optional<Duration> base_delay_;
};

}  // namespace firmdb::sched
