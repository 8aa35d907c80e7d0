// Spaces the iterations of a loop that is woken often, so that each one serves a batch and senders
// rarely pay for a wake-up: journal/loop-pacing.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/actor.h"

namespace firmdb::net {

class IterationPacer {
 public:
  static constexpr Duration kMinInterval = std::chrono::microseconds(400);

  /// The time from the start of one iteration to the next. While the thread waits for a CPU, larger
  /// batches cost less than waiting more often.
  [[nodiscard]] Duration get_interval() const {
    return std::clamp(mean_wait_, kMinInterval, kMaxInterval);
  }

  /// See Network::get_cpu_shortage(). The square keeps a quiet machine's short waits insignificant.
  [[nodiscard]] double get_cpu_shortage() const {
    const double ratio = std::min(wait_share_ / kFullShortageWaitShare, 1.0);
    return ratio * ratio;
  }

  /// The shortage of a thread that shares its CPUs with other nodes, where some waiting is normal.
  /// A burst shows here 100 ms sooner than in get_cpu_shortage(), but so does a single stall.
  [[nodiscard]] double get_shared_cpu_shortage() const {
    return std::clamp((peak_share_ / kNormalSharedWaitShare) - 1, 0.0, 1.0);
  }

  /// True once after each sample that suggests another busy thread on the same CPU.
  bool take_migration_request() { return std::exchange(is_migration_due_, false); }

  [[nodiscard]] bool is_sample_due(MonotonicTime now) const {
    return now >= sampled_at_ + kSampleInterval;
  }

  /// `total_wait_time` is how long the thread has waited for a CPU since it started.
  void add_sample(Duration total_wait_time, MonotonicTime now) {
    const Duration wait = (total_wait_time - std::exchange(total_wait_time_, total_wait_time)) *
                          kSampleInterval.count() / (now - std::exchange(sampled_at_, now)).count();
    const double share = std::clamp(1.0 * wait / kSampleInterval, 0.0, 1.0);
    is_migration_due_ = share > kMigrationWaitShare;
    mean_wait_ += (std::max(wait, Duration()) - mean_wait_) / 8;
    wait_share_ += (share - wait_share_) / 32;
    peak_share_ = std::max({1.0 * std::min(mean_wait_, kSampleInterval) / kSampleInterval,
                            kSampleWeight * share, kPeakDecay * peak_share_});
  }

 private:
  static constexpr double kFullShortageWaitShare = 0.125;
  static constexpr Duration kMaxInterval = std::chrono::microseconds(2000);
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(8);
  /// Twice this is a full shortage: journal/cpu-placement.md.
  static constexpr double kNormalSharedWaitShare = 0.1;
  /// One sample that is half spent waiting shows a full shortage.
  static constexpr double kSampleWeight = 0.4;
  static constexpr double kMigrationWaitShare = 0.25;
  /// The peak halves in 130 ms.
  static constexpr double kPeakDecay = 23.0 / 24;

  MonotonicTime sampled_at_;
  Duration total_wait_time_{};
  /// In each kSampleInterval.
  Duration mean_wait_{};
  /// A mean over about 250 ms, so that one stall barely moves it.
  double wait_share_ = 0;
  double peak_share_ = 0;
  bool is_migration_due_ = false;
};

}  // namespace firmdb::net
