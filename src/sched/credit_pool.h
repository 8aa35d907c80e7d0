// Bounds the work that a site has started and not finished: docs/scheduling.md. Priority cannot
// protect critical work in the log, on the links or among the votes, because all share them.
#pragma once

#include <array>

#include "base/actor.h"

namespace firmdb::sched {

/// The credits that one transaction holds.
struct Credits {
  std::uint32_t epoch = 0;
  std::uint16_t count = 0;
  Criticality criticality = 0;
};

class CreditPool {
 public:
  /// Credits return this long after they were taken, give or take an epoch. A transaction that is
  /// still open by then waits for a lock, a client or a stalled site, which costs this site
  /// nothing.
  static constexpr Duration kEpochLength = std::chrono::milliseconds(4);
  static constexpr std::uint32_t kLifetimeEpochs = 8;
  static constexpr Duration kLifetime = kLifetimeEpochs * kEpochLength;
  /// A low estimate of a typical transaction's NodeContext::work_count, so that credits never idle
  /// a CPU.
  static constexpr std::size_t kWorkPerCredit = 12;

  struct Load {
    /// See PollBudget for these two.
    std::chrono::nanoseconds work_cost{};
    double slack = 0;
    /// See Network::get_cpu_shortage().
    double cpu_shortage = 0;
  };

  void update_limits(MonotonicTime now, const Load& load);

  Credits take_credits(Criticality criticality, std::size_t count);
  /// Does nothing if they have returned by themselves.
  void release_credits(Credits& credits);
  [[nodiscard]] bool is_held(const Credits& credits) const {
    return credits.count > 0 && epoch_ - credits.epoch < kLifetimeEpochs;
  }

  /// Less critical work does not count. `task_count` is that of the run queue at or above
  /// `criticality`, including the tasks of other sites.
  [[nodiscard]] bool has_free_credit(Criticality criticality, bool is_top,
                                     std::size_t task_count) const;
  [[nodiscard]] std::size_t count_held_credits(Criticality min_criticality) const;
  /// Below the top class.
  [[nodiscard]] std::size_t get_limit() const { return lower_limit_; }
  /// The time of the work that one credit stands for.
  [[nodiscard]] std::chrono::nanoseconds get_credit_time() const { return credit_time_; }
  /// When the oldest credits return.
  [[nodiscard]] MonotonicTime get_epoch_end() const { return epoch_end_; }

 private:
  using Counts = std::array<std::size_t, kMaxCriticality + 1>;

  std::size_t top_limit_ = UINT16_MAX;
  std::size_t lower_limit_ = UINT16_MAX;
  std::chrono::nanoseconds credit_time_{};
  /// `lower_limit_` before rounding.
  double window_ = 0;
  MonotonicTime slow_start_end_;
  MonotonicTime updated_at_;
  std::uint32_t epoch_ = 0;
  MonotonicTime epoch_end_;
  /// The sum of `epoch_counts_`.
  Counts held_counts_{};
  /// Indexed by epoch modulo kLifetimeEpochs.
  std::array<Counts, kLifetimeEpochs> epoch_counts_{};
};

}  // namespace firmdb::sched
