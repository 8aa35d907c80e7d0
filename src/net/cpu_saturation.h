// Tells a lack of CPU time from slow wake-ups. A thread's wait for a CPU includes both, but on a
// virtual machine with idle CPUs, less work does not shorten it: journal/load-policy.md.
#pragma once

#include <istream>
#include <vector>

#include "base/actor.h"

namespace firmdb::net {

/// How long the calling thread has waited for a CPU. 0 if the kernel does not report it.
Duration read_cpu_wait_time();

class CpuSaturation {
 public:
  [[nodiscard]] bool is_sample_due(MonotonicTime now) const {
    return now >= sampled_at_ + kSampleInterval;
  }
  /// `statistics` has the format of /proc/stat, and `cpus` is sorted.
  void add_sample(std::istream& statistics, const std::vector<int>& cpus, MonotonicTime now);

  /// 0 while the CPUs are at most 70% busy, and 1 from 90% or without statistics.
  [[nodiscard]] double get_ratio() const;

 private:
  /// Several ticks of /proc/stat.
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(48);

  MonotonicTime sampled_at_;
  std::vector<int> cpus_;
  std::int64_t idle_tick_count_ = 0;
  std::int64_t tick_count_ = 0;
  double busy_share_ = 1;
};

}  // namespace firmdb::net
