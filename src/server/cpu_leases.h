// Exclusive claims of a host's nodes on a few of its CPUs. Each is a lock on one byte of a shared
// file, so it needs no I/O and ends with its process.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "net/descriptor.h"

namespace firmdb::server {

class CpuLeases {
 public:
  /// Throws std::system_error if `lock_file` cannot be opened or created.
  CpuLeases(const std::filesystem::path& lock_file, std::vector<int> leasable_cpus);

  /// Does nothing if this object has a lease, or if no CPU is free.
  void try_acquire_cpu();
  void release_cpu();
  [[nodiscard]] std::optional<int> get_own_cpu() const { return own_cpu_; }
  /// Removes every leased CPU from `cpus`.
  void remove_leased_cpus(std::vector<int>& cpus) const;

 private:
  net::Descriptor file_;
  std::vector<int> leasable_cpus_;
  std::optional<int> own_cpu_;
};

}  // namespace firmdb::server
