// Applies a CpuPlacement as the node's role changes, and measures how long the shard's
// thread waits for a CPU. That thread makes all calls.
#pragma once

#include "server/cpu_placement.h"

namespace firmdb::server {

class CpuGovernor {
 public:
  explicit CpuGovernor(CpuPlacement placement) : placement_(std::move(placement)) {}

  void set_leader(bool is_leader, MonotonicTime now);
  /// Returns true if it took a sample.
  bool poll(MonotonicTime now);

  [[nodiscard]] bool is_contended() const { return sampled_at_ < contended_until_; }

 private:
  const CpuPlacement placement_;

  MonotonicTime pin_time_ = MonotonicTime::max();

  MonotonicTime sampled_at_;
  Duration wait_time_{};
  /// The recent share of time that the thread was runnable and not running.
  double wait_share_ = 0;
  MonotonicTime contended_until_;
};

}  // namespace firmdb::server
