// Samples the call stacks of the main thread, by time and by allocation. The state is global,
// because a signal handler and operator new use it.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <vector>

namespace firmdb::bench {

/// Whose event loop iteration is running. kNone is the simulator's scheduler or a client.
enum class NodeRole : std::uint8_t { kNone, kLeader, kFollower };

struct SampledStack {
  NodeRole role = NodeRole::kNone;
  /// Offsets of instructions in the program's file, innermost first, without those of libraries.
  std::vector<std::uintptr_t> addresses;

  auto operator<=>(const SampledStack&) const = default;
};

/// Estimated totals by stack. Those of NodeRole::kNone are left out.
struct StackProfile {
  std::map<SampledStack, double> cpu_us;
  std::map<SampledStack, double> allocation_counts;
};

/// Throws std::system_error. Time is sampled only if `samples_time`.
void start_sampling(bool samples_time);
StackProfile stop_sampling();
void set_running_role(NodeRole role);
/// The program's operator new calls it. It does not allocate.
void record_allocation();

}  // namespace firmdb::bench
