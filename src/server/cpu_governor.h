// Applies a CpuPlacement as the node's role and load change, and measures how long the shard's
// thread waits for a CPU. That thread makes all calls.
#pragma once

#include "server/cpu_leases.h"
#include "server/cpu_placement.h"

namespace firmdb::server {

class CpuGovernor {
 public:
  /// The nodes of one host share `data_directory`.
  CpuGovernor(CpuPlacement placement, const std::filesystem::path& data_directory);

  void set_leader(bool is_leader, MonotonicTime now);
  /// Returns true if it took a sample.
  bool poll(MonotonicTime now);

  /// The recent share of time that the thread was runnable and not running.
  [[nodiscard]] double get_wait_share() const { return wait_share_; }
  [[nodiscard]] bool is_contended() const { return is_contended_; }

 private:
  void sample_load(MonotonicTime now);
  void place_threads(MonotonicTime now);

  const CpuPlacement placement_;
  std::optional<CpuLeases> leases_;
  std::vector<int> shared_cpus_;
  std::vector<int> own_cpus_;
  MonotonicTime pin_time_ = MonotonicTime::max();

  MonotonicTime sampled_at_;
  Duration cpu_time_{};
  Duration runnable_time_{};
  double cpu_share_ = 0;
  double wait_share_ = 0;
  bool is_contended_ = false;
  MonotonicTime busy_until_;
};

}  // namespace firmdb::server
